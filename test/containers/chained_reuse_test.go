package containers

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/portrecord"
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

func TestMoveOfAnAddressWaitsForASlowPortmap(t *testing.T) {
	runIsolated(t, nil, func() {
		local, peer := startHostPair(t)
		namespace, _ := publishThroughChain(t, local, "ptp", "8080")
		pending := portrecord.ListPendingDeletes(local.runtimeDirectory)[0]
		invocation, err := pending.ReadFile()
		require.NoError(t, err)
		writeFile(t, "/run/slow/portmap", "#!/bin/sh\nexec sleep 600\n")
		require.NoError(t, os.Chmod("/run/slow/portmap", 0o755))
		invocation.Environment = append(invocation.Environment, "CNI_PATH=/run/slow")
		require.NoError(t, pending.WriteFile(invocation))
		next := pluginCall{command: "ADD", containerID: "next", arguments: "IP=" + local.listAllocations()[invocation.ID]}
		namespace.Run("ip", "link", "delete", "eth0")

		startTime := time.Now()
		require.Zero(t, local.callPlugin(pluginCall{command: "GC", version: "1.1.0", fields: `"cni.dev/valid-attachments": [],`}))
		waitUntil(t, "the next holder starts", func() bool { return peer.callPlugin(next).Code == 0 })
		require.GreaterOrEqual(t, time.Since(startTime), 500*time.Millisecond, "the daemon has not waited for portmap")
	})
}
