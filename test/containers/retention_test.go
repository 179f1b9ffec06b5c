package containers

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/portrecord"
)

// collectWithHungPortmap releases every attachment of host, whose portmap then never ends.
func collectWithHungPortmap(t *testing.T, host *host) {
	writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\nexec sleep 600\n")
	require.NoError(t, os.Chmod(pluginDirectory+"/portmap", 0o755))
	require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
}

func TestAddressWithoutAPortMappingMovesWithoutWaitingForPortmap(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		published, _ := publishThroughChain(t, local, "ptp", "8080")
		unpublished, call := newVethContainer(t, "plain")
		address := local.addContainer(call)
		published.Run("ip", "link", "delete", "eth0")
		unpublished.Run("ip", "link", "delete", "eth0")
		collectWithHungPortmap(t, local)
		waitForSuccess(t, peer.formatCommand("allocate", "next", "--address", address)...)
		local.waitForNotice("1 free addresses cannot move")
	})
}

func TestDonorGivesOtherAddressesThanThoseThatWaitForPortmap(t *testing.T) {
	runIsolated(t, nil, func() {
		const publishedCount = 4
		flags := []string{"--cidr", smallBlock, "--scan", "off", "--reuse-delay", "1h"}
		local := startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790")...)
		local.runRinglet("init")
		local.waitUntilServing()
		for index := range publishedCount {
			namespace, _ := publishThroughChain(t, local, vethPlugin, fmt.Sprint(8080+index))
			namespace.Run("ip", "link", "delete", "eth0")
		}
		for index := range smallBlockCapacity - publishedCount {
			local.runRinglet("allocate", fmt.Sprint("filler", index))
		}
		collectWithHungPortmap(t, local)
		local.waitForNotice(fmt.Sprint(publishedCount, " free addresses cannot move"))
		peer := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791", "--join", "127.0.0.1:6790")...)
		peer.waitUntilServing()
		waitUntil(t, "the addresses have passed the gate", func() bool { return local.getOverview().Kernel.GatedCount == 0 })
		local.runRinglet("release", "filler0")
		waitForSuccess(t, peer.formatCommand("allocate", "next")...)
	})
}

// portmap's DEL skips a family whose iptables fails, and still succeeds.
func TestRemovalIsRepeatedIfPortmapSucceedsWithoutEffect(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		namespace, _ := publishThroughChain(t, host, "ptp", "8080")
		runCommand(t, "mv", pluginDirectory+"/portmap", pluginDirectory+"/real-portmap")
		writeFile(t, pluginDirectory+"/portmap", "#!/bin/sh\nmkdir /run/skipped || exec "+pluginDirectory+"/real-portmap\n")
		require.NoError(t, os.Chmod(pluginDirectory+"/portmap", 0o755))
		namespace.Run("ip", "link", "delete", "eth0")
		require.Zero(t, host.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		waitUntil(t, "the removal has ended", func() bool { return len(portrecord.ListPendingDeletes(host.runtimeDirectory)) == 0 })
		require.NotContains(t, listNATRules(t), "--to-destination")
	})
}

func TestPortMappingIsListedInATableWithANativeRule(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		publishThroughChain(t, host, "ptp", "8080")
		runCommand(t, "nft", "add table ip nat { chain OUTPUT { tcp dport 2222 redirect to :22; }; }")
		output, err := host.newPluginCommand(pluginCall{command: portrecord.ListingCommand}).Output()
		require.NoError(t, err)
		require.Equal(t, host.listAllocations()["cni/pods/8080/eth0"]+"\n", string(output))
	})
}
