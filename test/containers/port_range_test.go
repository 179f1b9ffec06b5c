package containers

import (
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

// formatPortRange maps 100 ports from 8000 to port 80, after those of members.
func formatPortRange(members ...string) string {
	for port := 8000; port < 8100; port++ {
		members = append(members, fmt.Sprintf(`"hostPort": %d, "containerPort": 80`, port))
	}
	return formatPortMappings(members...)
}

func TestRangeOfPortsAnswersInBothFamiliesUnlessALaterContainerHasThePort(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		router.Run("ip", "address", "add", routerIPv6Address+"/64", "dev", "lan", "nodad")
		runCommand(t, "ip", "address", "add", uplinkIPv6Address+"/64", "dev", "uplink", "nodad")
		host := startSingleHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		server, call := newVethContainer(t, "server")
		_, laterCall := newVethContainer(t, "later")
		call.fields = formatPortRange(`"hostPort": 8001, "containerPort": 81, "hostIP": "` + uplinkAddress + `"`)
		laterCall.fields = portMappings
		attached, _ := host.attachContainer(call)
		host.attachContainer(laterCall)
		serveSourceAddress(t, server)
		for _, hostAddress := range []string{uplinkAddress, uplinkIPv6Address} {
			getSourceAddress(router, net.JoinHostPort(hostAddress, "8000"))
			getSourceAddress(server, net.JoinHostPort(hostAddress, "8099"))
			require.False(t, canConnect(router, hostAddress, "8080"))
			require.False(t, canConnect(router, hostAddress, "8100"))
		}
		require.False(t, canConnect(router, uplinkAddress, "8001"), "the earlier mapping leads to a closed port")
		runCommand(t, formatSourceRequest("127.0.0.1:8001")...)
		require.Zero(t, host.runPluginCommand("CHECK", attached))
		host.deleteContainer(laterCall)
		require.True(t, canConnect(router, uplinkAddress, "8080"))
		host.deleteContainer(call)
		require.NotContains(t, runCommand(t, "nft", "list", "ruleset"), "veth")
	})
}

func TestEachReleaseDeletesTheRangeOfPortsOfTheOther(t *testing.T) {
	releasedPath := prerequisite.BuildProgram(t, binaryDirectory, prerequisite.LatestRelease, vethPlugin)
	runIsolated(t, []string{"nft"}, func() {
		router := createUplink(t)
		host := startSingleHost(t, fleetBlock)
		server, call := newVethContainer(t, "server")
		call.fields = formatPortRange()
		runReleasedPlugin := func(command string) {
			described := call
			described.command = command
			current, released := host.newPluginCommand(described), exec.Command(releasedPath)
			released.Env, released.Stdin = current.Env, current.Stdin
			output, err := released.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		runReleasedPlugin("ADD")
		serveSourceAddress(t, server)
		require.True(t, canConnect(router, uplinkAddress, "8080"))
		host.deleteContainer(call)
		require.Empty(t, listOwnMappings(t))

		host.attachContainer(call)
		require.True(t, canConnect(router, uplinkAddress, "8080"))
		require.NoError(t, host.Signal(unix.SIGSTOP))
		runReleasedPlugin("DEL")
		require.NoError(t, host.Signal(unix.SIGCONT))
		require.NotContains(t, runCommand(t, "nft", "list", "chain", "ip", "ringlet_hostports", "mappings"), "veth")
		// That DEL has left the container's chain.
		host.attachContainer(call)
		require.True(t, canConnect(router, uplinkAddress, "8080"))
	})
}
