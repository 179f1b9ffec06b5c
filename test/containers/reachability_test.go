package containers

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

func TestUnprivilegedNamespaceTakesNoAddress(t *testing.T) {
	runIsolated(t, nil, func() {
		remote, local := startTwoHosts(t)
		runCommand(t, "sh", "-ec", `mkfifo -m 666 /run/ready
			unshare --user --map-root-user --net sh -c 'seq -f "address add 10.32.0.%g dev lo" 6 | ip -batch -; echo $? >/run/ready; exec sleep 600' >/dev/null 2>&1 &
			[ "$(timeout 60 cat /run/ready)" = 0 ]`)
		for _, current := range []*host{local, remote} {
			waitForSuccess(t, remote.formatCommand("check")...)
			for index := range smallBlockCapacity {
				waitForSuccess(t, current.formatCommand("allocate", fmt.Sprint("web", index))...)
			}
			for index := range smallBlockCapacity {
				current.runRinglet("release", fmt.Sprint("web", index))
			}
		}
	})
}

func TestVirtualAddressOfAHostIsNotAllocatedByItsOwner(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.0.5"
		remote, local := startTwoHosts(t)
		waitForSuccess(t, remote.formatCommand("allocate", "earlier", "--address", address)...)
		remote.runRinglet("release", "earlier")
		runCommand(t, "ip", "address", "add", address, "dev", "lo")
		require.Contains(t, remote.failRinglet("check"), address+": configured in")
		waitUntil(t, "the host has claimed the address", func() bool { return local.getCounter("gate.addresses_claimed") > 0 })
		require.Contains(t, remote.failRinglet("allocate", "web", "--address", address), "in use")
	})
}

// The interface plugin has not yet created the interface for the address that ringlet-ipam has returned.
func TestRepeatedAddIsRefusedWhileTheFirstIsStarting(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		first, second := netnstest.Create(t, "/run", "first"), netnstest.Create(t, "/run", "second")
		call := pluginCall{command: "ADD", containerID: "web", namespacePath: first.Path}
		address := host.addContainer(call)
		call.namespacePath = second.Path
		require.Contains(t, host.callPlugin(call).Msg, "still exists")
		destroyNamespace(t, first)
		require.Equal(t, address, host.addContainer(call))
	})
}

func TestIPv6PrefixIsRefusedWhileAContainerHasOneOfItsAddresses(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, smallBlock)
		container := netnstest.Create(t, "/run", "container")
		container.AddInterface("fd00:32::5")
		require.Contains(t, host.failRinglet("block", "enable-ipv6", ipv6Prefix), "fd00:32::5")
		host.runRinglet("allocate", "other", "--address", "10.32.0.5")
		require.Contains(t, host.failRinglet("block", "enable-ipv6", ipv6Prefix), "fd00:32::5")
		container.DeleteInterface()
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
	})
}

func TestReleasedAddressOfAStartingContainerStaysGatedAcrossARestart(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startStandardHost(t, smallBlock, "--docker")
		id, address := host.requestDockerAddress(smallBlock, "")
		host.runRinglet("release", id)
		host.restartDaemon()
		require.Contains(t, host.failRinglet("allocate", "next", "--address", address), "in use")
	})
}
