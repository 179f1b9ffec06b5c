package containers

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/veth"
	"ringlet/internal/testing/knownbug"
)

func TestChainedPortmapDoesNotWaitForTheXtablesLock(t *testing.T) {
	runIsolated(t, []string{"iptables-legacy", "flock"}, func() {
		selectLegacyIPTables(t)
		host := startSingleHost(t, fleetBlock)
		_, call := newVethContainer(t, "web")
		chained, _ := host.attachContainer(call)
		chained.mainPlugin, chained.fields = "portmap", chained.fields+portMappings
		holder := holdXtablesLock(t)
		unlock := time.AfterFunc(2*time.Second, func() { _ = holder.Signal(os.Kill) })
		var violation error
		if host.attachContainer(chained); !unlock.Stop() {
			violation = errors.New("the ADD has waited 2 s for the xtables lock")
		}
		knownbug.ExpectFailure(t, "N175", violation, "for the xtables lock")
	})
}

func TestPublishedPortReturnsAfterTheLossOfItsRecordAndItsRules(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		host := startSingleHost(t, fleetBlock)
		calls := map[string]pluginCall{}
		for _, name := range []string{"unrecorded", "recorded"} {
			_, call := newVethContainer(t, name)
			call.fields = portMappings
			calls[name], _ = host.attachContainer(call)
			require.Zero(t, host.runPluginCommand("CHECK", calls[name]).Code)
		}
		host.stopWithSignal(os.Kill)
		require.NoError(t, os.Remove(host.runtimeDirectory+"/port-mappings/"+veth.FormatHostName("cni/pods/unrecorded/eth0")))
		runCommand(t, "nft", "flush ruleset")
		host.startDaemon()
		waitUntil(t, "the repair has run", func() bool { return host.runPluginCommand("CHECK", calls["recorded"]).Code == 0 })
		var violation error
		if host.runPluginCommand("CHECK", calls["unrecorded"]).Code != 0 {
			violation = errors.New("the port has not returned")
		}
		knownbug.ExpectFailure(t, "N439", violation, "has not returned")
	})
}
