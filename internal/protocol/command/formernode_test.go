package command_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/core/messaging"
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
	knownbug.ExpectFailure(t, "N341", err, "went silent before it had joined")
	requireRefusal(t, err, advice.CauseJoinerSilent, "a-2")
}

func TestProbesEndWhenADomainIsClosedInItsFirstEpoch(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	operator, lostHosts := cluster.AddHosts("a", 3)[0], cluster.AddHosts("b", 3)
	cluster.RunFor(5 * time.Second)
	lostHosts[2].Config.Name = "renamed"
	lostHosts[2].Reboot()
	cluster.RunFor(10 * time.Second)
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindPredecessorProbe {
			message.Deliver()
		}
	}
	operator.Init()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(operator.Node.Joiners.ListJoiners()) > 0 }))
	domain := operator.Node.Joiners.ListJoiners()[0].Predecessor.Domain
	simulator.DestroyHosts(lostHosts...)
	cluster.InterceptMessage = nil
	require.Positive(t, countProbes(cluster, time.Minute))
	require.NoError(t, operator.Recover().Wait().Err)
	require.EqualValues(t, 1, operator.Node.Replica.Epoch(domain).Number)
	cluster.RunFor(time.Minute)
	require.Zero(t, countProbes(cluster, 10*time.Minute))
}

// countProbes reads the trace, because no probe of a destroyed host is delivered.
func countProbes(cluster *simulator.Cluster, duration time.Duration) int {
	var trace strings.Builder
	cluster.Options.Trace = &trace
	cluster.RunFor(duration)
	cluster.Options.Trace = nil
	return strings.Count(trace.String(), ": probe{Joiner:")
}
