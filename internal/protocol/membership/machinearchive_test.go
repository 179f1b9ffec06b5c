package membership_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// recordDepartures gives the domain of host the epochs that follow the departures of more hosts than a history holds.
func recordDepartures(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) {
	for batch := range epoch.FormerMachine(3) {
		var entries []epoch.FormerMachine
		for index := range epoch.FormerMachine(epoch.HistoryLength / 2) {
			entries = append(entries, (1+batch<<16+index)<<44)
		}
		host.RunOnLoop("record departures", func() { host.Node.Membership.ProposeFormerMachines(entries) })
		cluster.RunFor(10 * time.Second)
	}
	for _, entry := range getEpoch(host).ListFormerMachines() {
		require.Zero(t, entry<<20, "the history still has the first departure")
	}
}

func TestLateReportIsNoEvidenceAfterAnyNumberOfDepartures(t *testing.T) {
	for name, disturb := range map[string]func(*simulator.Cluster, []*simulator.Host){
		"power failure": func(cluster *simulator.Cluster, hosts []*simulator.Host) {
			for _, host := range hosts {
				host.CutPower()
			}
			for _, host := range hosts {
				host.Start()
			}
		},
		"same voters": func(_ *simulator.Cluster, hosts []*simulator.Host) {
			for _, host := range hosts {
				var kinds []env.EntryKind
				host.Node.EmitSnapshot(func() {}, func(kind env.EntryKind, _ []byte) { kinds = append(kinds, kind) })
				require.Equal(t, getEpoch(host).Voters.Contains(host.ID().Node), slices.Contains(kinds, membership.EntryFormerMachines))
			}
		},
		"replaced voters": func(cluster *simulator.Cluster, hosts []*simulator.Host) {
			cluster.AddHosts("a", 4)
			cluster.RunFor(10 * time.Second)
			for _, host := range hosts {
				require.NoError(t, host.Leave().Wait().Err)
				host.Destroy()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
			departed := sites[0][4]
			require.NoError(t, departed.Leave().Wait().Err)
			cluster.RunFor(time.Minute)
			recordDepartures(t, cluster, sites[0][0])
			disturb(cluster, sites[0][:4])
			requireSurvivesLateReport(t, cluster, departed)
		})
	}
}

func TestHubsArchiveTheFormerMachinesOfASpoke(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 12, 4)
	departed := sites[1][3]
	require.NoError(t, departed.Leave().Wait().Err)
	cluster.RunFor(time.Minute)
	recordDepartures(t, cluster, sites[1][0])
	requireSurvivesLateReport(t, cluster, departed)
}

// No host has a record of the departure, so the report equals a true one about the silent member.
func TestLateReportIsNoEvidenceAfterDeparturesBelowVersion6(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true, FoundingVersion: replica.Version5}, 5)
	departed := sites[0][4]
	require.NoError(t, departed.Leave().Wait().Err)
	cluster.RunFor(time.Minute)
	recordDepartures(t, cluster, sites[0][0])
	require.NoError(t, sites[0][0].RaiseVersion().Wait().Err)
	reinstalled := reportAfterReinstallation(cluster, departed)
	reinstalled.ExcludeFromLedger()
	cluster.RunFor(time.Minute)
	var violation error
	if getEpoch(sites[0][0]).IsFencedOrRetired(reinstalled.ID()) {
		violation = errors.New("a running host was reclaimed")
	}
	knownbug.ExpectFailure(t, "N4", violation, "a running host was reclaimed")
}

// reportAfterReinstallation cuts the new installation off, and lets the hook report its machine ID.
func reportAfterReinstallation(cluster *simulator.Cluster, departed *simulator.Host) (reinstalled *simulator.Host) {
	if last := cluster.Hosts[len(cluster.Hosts)-1]; last != departed {
		departed.Config.Seeds = []string{last.Config.Endpoint}
	}
	reinstalled = departed.Reinstall()
	cluster.RunFor(time.Minute)
	cluster.Isolate(reinstalled)
	cluster.ReportedMachineIDs[departed.Config.MachineID] = true
	return reinstalled
}

func requireSurvivesLateReport(t *testing.T, cluster *simulator.Cluster, departed *simulator.Host) {
	reinstalled := reportAfterReinstallation(cluster, departed)
	id := reinstalled.ID()
	cluster.RunFor(time.Minute)
	for _, host := range cluster.Hosts {
		if host.IsRunning() && host != reinstalled {
			require.True(t, host.Node.Replica.Epoch(id.Domain).HasState(id, epoch.Suspended))
			require.True(t, host.Node.Membership.GetSharedMachineIDs()[departed.Config.MachineID])
		}
	}
}
