package command_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/joiners"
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
		if message.Kind != messaging.KindSplitPoll {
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

// countProbes reads a counter, because no probe of a destroyed host is delivered.
func countProbes(cluster *simulator.Cluster, duration time.Duration) uint64 {
	initialCount := cluster.SumCounters()["joiners.probes_started"]
	cluster.RunFor(duration)
	return cluster.SumCounters()["joiners.probes_started"] - initialCount
}

// leaveFalseJoiner makes every host remember a destroyed joiner with the name of a running member.
func leaveFalseJoiner(t *testing.T) (cluster *simulator.Cluster, observer, member *simulator.Host) {
	t.Helper()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	observer, member = sites[1][0], sites[0][3]
	joiner := cluster.AddHost("a")
	joiner.Crash()
	joiner.Config.Name, joiner.Kernel.Network = member.Config.Name, overlap.Network{ServiceCIDRs: []netip.Prefix{reservedPrefix}}
	joiner.Start()
	cluster.RunFor(30 * time.Second)
	joiner.Destroy()
	require.Len(t, observer.Node.Joiners.ListJoiners(), 1)
	return cluster, observer, member
}

func TestLostProbeOfAPredecessorIsRepeatedWithoutAnotherEpoch(t *testing.T) {
	cluster, observer, member := leaveFalseJoiner(t)
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindSplitPoll || message.To != member {
			message.Deliver()
		}
	}
	cluster.AddHost("a")
	require.Positive(t, countProbes(cluster, 5*time.Minute))
	entries := observer.Node.Joiners.ListJoiners()
	require.Len(t, entries, 1, "only an answer ends the entry")
	polled := observer.Node.Replica.Epoch(entries[0].Predecessor.Domain)

	cluster.InterceptMessage = nil
	cluster.RunFor(20 * time.Second)
	require.Same(t, polled, observer.Node.Replica.Epoch(polled.Domain))
	require.Empty(t, observer.Node.Joiners.ListJoiners())
}

func TestPredecessorAnswersTheProbeOfClusterVersion4(t *testing.T) {
	cluster, observer, member := leaveFalseJoiner(t)
	type probe struct {
		Joiner   joiners.Joiner `cbor:"1,keyasint"`
		IsAnswer bool           `cbor:"2,keyasint,omitempty"`
	}
	var answers []probe
	messaging.Register(observer.Node.Network, messaging.KindPredecessorProbe, func(_ hostid.Node, answer *probe) error {
		answers = append(answers, *answer)
		return nil
	})
	joiner := observer.Node.Joiners.ListJoiners()[0]
	observer.Node.Network.Send(member.Node.Peer().Node, messaging.KindPredecessorProbe, probe{Joiner: joiner})
	cluster.RunFor(time.Second)
	require.Equal(t, []probe{{joiner, true}}, answers)
}
