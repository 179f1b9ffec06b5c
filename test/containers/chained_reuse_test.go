package containers

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/portrecord"
	"ringlet/internal/testing/knownbug"
)

func TestChainedPortMappingEndsBeforeTheReuseOfAReleasedAddress(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		// The daemon's periodic removal can precede one reuse, but not all.
		for _, hostPort := range []string{"8081", "8082", "8083"} {
			namespace, _ := publishThroughChain(t, host, vethPlugin, hostPort)
			namespace.Run("ip", "link", "delete", "eth0")
			id := "cni/pods/" + hostPort + "/eth0"
			_, next := newVethContainer(t, "next"+hostPort)
			next.arguments = "IP=" + host.listAllocations()[id]
			host.runRinglet("release", id)
			// The address of a container that was added under 3 s ago stays gated for that time.
			waitUntil(t, "the next holder starts", func() bool { return host.runPluginCommand("ADD", next).Code == 0 })
			require.NotContains(t, listNATRules(t), "--to-destination")
		}
	})
}

func TestPortMappingEndsWithoutARecord(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, _ := publishThroughChain(t, host, "ptp", "8080")
		// An older plugin writes no record.
		require.NoError(t, os.RemoveAll(host.runtimeDirectory+"/pending-deletes"))
		namespace.Run("ip", "link", "delete", "eth0")
		next := pluginCall{command: "ADD", containerID: "next", arguments: "IP=" + host.listAllocations()["cni/pods/8080/eth0"]}
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		waitUntil(t, "the next holder starts", func() bool { return host.callPlugin(next).Code == 0 })
		var violation error
		if strings.Contains(listNATRules(t), "--to-destination") {
			violation = errors.New("the published port leads to the address's next holder")
		}
		knownbug.ExpectFailure(t, "N39", violation)
	})
}

func TestPortMappingOfAnOlderPluginEndsBesideANewerAttachment(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		gone, _ := publishThroughChain(t, host, "ptp", "8080")
		publishThroughChain(t, host, "ptp", "9091")
		// An older plugin writes no record.
		require.NoError(t, os.RemoveAll(host.runtimeDirectory+"/pending-deletes"))
		publishThroughChain(t, host, "ptp", "9092")
		waitUntil(t, "every attachment has a record", func() bool { return len(portrecord.ListPendingDeletes(host.runtimeDirectory)) == 3 })
		gone.Run("ip", "link", "delete", "eth0")
		host.runRinglet("release", "cni/pods/9091/eth0")
		host.runRinglet("release", "cni/pods/8080/eth0")
		waitUntil(t, "the gone container's mapping has ended", func() bool { return !strings.Contains(listNATRules(t), "--dport 8080") })
		require.Contains(t, listNATRules(t), "--dport 9091 -j DNAT")
		require.Contains(t, listNATRules(t), "--dport 9092 -j DNAT")
	})
}

func TestAddressStaysOnItsHostOnlyWhileAMappingLeadsToIt(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		published, _ := publishThroughChain(t, local, "ptp", "8080")
		unpublished, call := newVethContainer(t, "plain")
		movable := pluginCall{command: "ADD", containerID: "movable", arguments: "IP=" + local.addContainer(call)}
		retained := pluginCall{command: "ADD", containerID: "retained", arguments: "IP=" + local.listAllocations()["cni/pods/8080/eth0"]}
		runCommand(t, "mv", pluginDirectory+"/portmap", pluginDirectory+"/real-portmap")
		require.NoError(t, os.Symlink("/bin/false", pluginDirectory+"/portmap"))
		published.Run("ip", "link", "delete", "eth0")
		unpublished.Run("ip", "link", "delete", "eth0")
		require.Zero(t, local.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		waitUntil(t, "the address without a mapping moves", func() bool { return peer.callPlugin(movable).Code == 0 })
		require.NotZero(t, peer.callPlugin(retained).Code)
		local.restartDaemon()
		require.NotZero(t, peer.callPlugin(retained).Code)

		runCommand(t, "mv", pluginDirectory+"/real-portmap", pluginDirectory+"/portmap")
		waitUntil(t, "the other address moves", func() bool { return peer.callPlugin(retained).Code == 0 })
		require.NotContains(t, listNATRules(t), "--to-destination")
	})
}

func TestAddressStaysOnItsHostWhileIPTablesFails(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		namespace, _ := publishThroughChain(t, local, "ptp", "8080")
		next := pluginCall{command: "ADD", containerID: "next", arguments: "IP=" + local.listAllocations()["cni/pods/8080/eth0"]}
		program := runCommand(t, "sh", "-c", "readlink -f $(command -v iptables)")
		runCommand(t, "mount", "--bind", "/bin/false", program)
		namespace.Run("ip", "link", "delete", "eth0")
		require.Zero(t, local.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		// The address of a container that was added under 3 s ago stays gated for that time.
		for range 4 {
			require.NotZero(t, peer.callPlugin(next).Code)
		}
		runCommand(t, "umount", "--lazy", program)
		waitUntil(t, "the address moves", func() bool { return peer.callPlugin(next).Code == 0 })
		require.NotContains(t, listNATRules(t), "--to-destination")
	})
}
