package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
