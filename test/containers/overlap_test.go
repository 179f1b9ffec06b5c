package containers

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func addBridge(t *testing.T, name, address string) {
	runCommand(t, "ip", "link", "add", name, "up", "type", "bridge")
	runCommand(t, "ip", "address", "add", address, "dev", name)
}

func TestBlocksThatOverlapTheHostsNetworksAreRefused(t *testing.T) {
	runIsolated(t, nil, func() {
		addBridge(t, "docker0", "172.17.0.1/16")
		flags := []string{"--cidr", "172.16.0.0/15", "--join", "127.0.0.1:6790", "--service-cidr", "10.96.0.0/12"}
		seed := startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790")...)
		require.Contains(t, seed.failRinglet("init"), `172.17.0.1/16 on the interface "docker0" of host "a-001"`)
		runCommand(t, "ip", "link", "delete", "docker0")
		seed.runRinglet("init")

		addBridge(t, "br-1", "172.17.5.1/24")
		joiner := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791")...)
		waitUntil(t, "the joiner names the overlap", func() bool { return strings.Contains(joiner.runRinglet("status"), `on the interface "br-1"`) })
		seed.runRinglet("reserve", "172.17.5.0/24")
		joiner.waitUntilServing()

		runCommand(t, "ip", "route", "add", "10.200.0.0/16", "via", "172.17.5.9", "table", "7")
		require.Regexp(t, `(?s)the route to 10.200.0.0/16.*--allow-routed`, seed.failRinglet("block", "add", "10.200.0.0/18"))
		for cidr, expected := range map[string]string{"10.100.0.0/24": "Service CIDR", "224.0.0.0/30": "multicast", "127.16.0.0/12": "loopback"} {
			require.Contains(t, seed.failRinglet("block", "add", cidr, "--allow-routed"), expected)
		}
		arguments := []string{"block", "add", "10.200.0.0/18", "--allow-routed"}
		for index := range 1024 {
			arguments = append(arguments, fmt.Sprintf("--exclude=10.200.%d.%d", index/32, index%32*8+3))
		}
		seed.runRinglet(arguments...)
	})
}

func TestAnotherMachineWithAMembersNameDoesNotJoinOnANetworkAroundTheBlock(t *testing.T) {
	runIsolated(t, nil, func() {
		flags := []string{"--cidr", "10.32.0.0/24", "--join", "127.0.0.1:6790", "--name", "a-001"}
		startHost(t, nil, append(flags, "--machine-id", "first", "--listen", "127.0.0.1:6790", "--scan", "off")...).runRinglet("init")
		addBridge(t, "around", "10.32.1.5/23")
		joiner := startHost(t, nil, append(flags, "--machine-id", "second", "--listen", "127.0.0.1:6791")...)
		waitUntil(t, "the joiner names the network", func() bool {
			require.NotEqual(t, "serving", joiner.getState())
			return strings.Contains(joiner.runRinglet("status"), "the route to 10.32.0.0/23")
		})
	})
}
