package membership_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestLateReportAboutAnEarlierInstallationIsNoEvidence(t *testing.T) {
	for _, site := range []string{"a", "b"} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 4, 4)
		departed := sites[site[0]-'a'][3]
		require.NoError(t, departed.Leave().Wait().Err)
		cluster.RunFor(time.Minute)
		departed.Config.Site = "a"
		reinstalled := departed.Reinstall()
		cluster.RunFor(time.Minute)
		cluster.ReportedMachineIDs[departed.Config.MachineID] = true
		requireSurvivesOutage(t, cluster, reinstalled)
	}
}

func TestReportAboutAnInstallationOfAClosedDomainIsNoEvidence(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 4, 3)
	survivor := cluster.AddHost("b")
	survivor.Config.MachineID = sites[1][0].Config.MachineID
	cluster.RunFor(10 * time.Second)
	simulator.DestroyHosts(sites[1]...)
	require.NoError(t, sites[0][0].Recover().Wait().Err)
	cluster.RunFor(time.Minute)
	id := survivor.ID()
	cluster.Isolate(survivor)
	cluster.ReportedMachineIDs[survivor.Config.MachineID] = true
	cluster.RunFor(time.Minute)
	require.False(t, sites[0][0].Node.Replica.Epoch(id.Domain).IsFencedOrRetired(id))
}

func TestReportThatIsVoidMarksNoMachineIDAsShared(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
	machineID := sites[0][4].Config.MachineID
	cluster.ReportedMachineIDs[machineID] = true
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(getEpoch(sites[0][0]).DecodeHookRecord().Void) > 0 }))
	require.Empty(t, getEpoch(sites[0][0]).SharedMachineIDs)
}

func TestMistakenReportJustBeforeAnOutageIsNoEvidence(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
	cluster.RunFor(time.Minute)
	reported, id := sites[0][4], sites[0][4].ID()
	reported.ExcludeFromLedger()
	cluster.ReportedMachineIDs[reported.Config.MachineID] = true
	cluster.Isolate(reported)
	cluster.RunFor(time.Minute)
	var err error
	if getEpoch(sites[0][0]).IsFencedOrRetired(id) {
		err = errors.New("a running host was reclaimed")
	}
	knownbug.ExpectFailure(t, "K12", err, "a running host was reclaimed")
}
