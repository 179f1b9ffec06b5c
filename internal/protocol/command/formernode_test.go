package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func reclaimHostRenamedBeforeInit(t *testing.T, restartsPeer bool) error {
	t.Helper()
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 3)
	operator, renamed := hosts[0], hosts[2]
	cluster.RunFor(5 * time.Second)
	renamed.Config.Name = "renamed"
	renamed.Reboot()
	cluster.RunFor(10 * time.Second)

	// The first probes reach the host before it has joined, so it drops them.
	operator.Init()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(operator.Node.Joiners.ListJoiners()) > 0 }))
	renamed.Pause()
	cluster.RunFor(100 * time.Millisecond)
	if restartsPeer {
		operator.Crash()
		operator.Start()
	}
	renamed.Resume()
	cluster.RunFor(20 * time.Second)
	require.True(t, renamed.IsServing())
	return operator.Reclaim(true, simulator.DestroyHosts(renamed)...).Wait().Err
}

func TestHostThatWasRenamedBeforeInitIsNotItsOwnSuccessor(t *testing.T) {
	require.NoError(t, reclaimHostRenamedBeforeInit(t, false))
}

func TestPeerThatRestartsAfterInitForgetsAFormerNode(t *testing.T) {
	require.NoError(t, reclaimHostRenamedBeforeInit(t, true))
}

func TestHostThatAnswersNoProbeIsNotItsOwnSuccessor(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 3)
	cluster.RunFor(5 * time.Second)
	hosts[2].Config.Name = "renamed"
	hosts[2].Reboot()
	cluster.RunFor(10 * time.Second)
	hosts[0].Init()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(hosts[0].Node.Joiners.ListJoiners()) > 0 }))
	destroyedID := hosts[0].Node.Joiners.ListJoiners()[0].Predecessor
	hosts[2].Destroy()
	cluster.RunFor(20 * time.Second)
	err := hosts[0].Reclaim(true, destroyedID).Wait().Err
	knownbug.ExpectFailure(t, "N341", err)
	requireRefusal(t, err, advice.CauseJoinerSilent, "a-2")
}
