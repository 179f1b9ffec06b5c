package membership_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// createSiteWithCutOffHost returns 30 verified hosts, of which cutOff is suspended and has a container.
func createSiteWithCutOffHost(t *testing.T, seed uint64) (cluster *simulator.Cluster, connected []*simulator.Host, cutOff *simulator.Host) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, HasFenceHook: true}, 30)
	connected, cutOff = sites[0][:29], sites[0][29]
	require.NoError(t, cutOff.AllocateNext().Wait().Err)
	cluster.Isolate(cutOff)
	cluster.RunFor(time.Minute)
	return cluster, connected, cutOff
}

func reportMachines(cluster *simulator.Cluster, hosts ...*simulator.Host) {
	for _, host := range hosts {
		cluster.ReportedMachineIDs[host.Config.MachineID] = true
	}
}

func TestInventoryThatReportsRunningHostsReclaimsNoCutOffHost(t *testing.T) {
	for seed := range uint64(4) {
		cluster, connected, cutOff := createSiteWithCutOffHost(t, seed)
		reported := connected
		if seed%2 == 1 {
			// The controller deletes the machines' objects one after another.
			reported = connected[5:7]
			reportMachines(cluster, reported...)
			cluster.RunFor(time.Minute)
		}
		reportMachines(cluster, append([]*simulator.Host{cutOff}, reported...)...)
		cluster.RunFor(time.Minute)
		require.Equal(t, epoch.HookVoid, getEpoch(connected[0]).DecodeHookRecord().GetStatus(cutOff.ID()))
		// The report stays void when the inventory is no longer known to be wrong.
		for _, host := range reported {
			delete(cluster.ReportedMachineIDs, host.Config.MachineID)
		}
		cluster.RunFor(time.Minute)
		require.True(t, getEpoch(connected[0]).HasState(cutOff.ID(), epoch.Suspended))
	}
}

func TestTrueReportsCountBesideOneMistakeAndInAMassTermination(t *testing.T) {
	cluster, connected, cutOff := createSiteWithCutOffHost(t, 0)
	reportMachines(cluster, connected[0])
	cluster.RunFor(time.Minute)
	simulator.DestroyHosts(append([]*simulator.Host{cutOff}, connected[22:]...)...)
	cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
}

func TestWrongAccountThatReportsOnlyACutOffHostReclaimsNothing(t *testing.T) {
	cluster, connected, cutOff := createSiteWithCutOffHost(t, 0)
	id := cutOff.ID()
	cutOff.ExcludeFromLedger()
	reportMachines(cluster, cutOff)
	cluster.RunFor(time.Minute)
	var err error
	if getEpoch(connected[0]).IsFencedOrRetired(id) {
		err = errors.New("a running host was reclaimed")
	}
	knownbug.ExpectFailure(t, "N487", err, "a running host was reclaimed")
}
