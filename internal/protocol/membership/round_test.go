package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator"
)

func TestFailedRoundsDoNotSlowReclaimAfterHealing(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
	cluster.Partition(sites[0][:2], sites[0][2:])
	sites[0][4].Destroy()
	cluster.RunFor(10 * time.Minute)
	require.Greater(t, countEvents(cluster, "round_without_quorum"), 20)
	cluster.Heal()
	cluster.RequireWithin(8*time.Second, cluster.ExplainStrandedSpace)
}

// Every message waits for up to 3 s, as on a machine without spare CPU.
func TestMassJoinFinishesWhenMessagesAreSlow(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16"}, 3)
	noticeCount := 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.To == cluster.Hosts[0] && message.Type == "notice" {
			noticeCount++
		}
		cluster.AfterFunc(time.Duration(cluster.Random.Int64N(int64(3*time.Second))), message.Deliver)
	}
	joiners := cluster.AddHosts("a", 100)
	cluster.RunFor(time.Millisecond)
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	require.Less(t, noticeCount+cluster.CountFloods("writeRequest"), len(joiners))
}

func TestOnlyVotersAnswerWithTheirRings(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, epoch.MaxVoterCount+5)
	counts := map[messaging.Kind]int{}
	cluster.InterceptMessage = func(message *simulator.Message) {
		counts[message.Kind]++
		if message.Type == "answer" {
			isVoter := getEpoch(message.To).IsRecentVoter(message.From.Node.Peer().Node)
			require.Equal(t, isVoter, message.Kind == messaging.KindAnswer)
		}
		message.Deliver()
	}
	cluster.AddHost("a")
	cluster.RunFor(5 * time.Second)
	require.Positive(t, counts[messaging.KindAnswer])
	require.Positive(t, counts[messaging.KindAnswerBatch])
	require.Positive(t, countEvents(cluster, "poll_answered_without_ring"))
	require.Zero(t, counts[messaging.KindRingAnswerBatch])
}

// Every answer takes up to 2 s, which lengthens the poll's timeouts for live hosts.
func TestPollEndsSoonAfterTheLastUnsuspectedAnswer(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, epoch.MaxVoterCount+10)
	var answeredAt, proposedAt time.Duration
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "proposal" && proposedAt == 0 {
			proposedAt = cluster.Now()
		}
		if message.Type != "answer" || proposedAt != 0 {
			message.Deliver()
			return
		}
		delay := time.Duration(cluster.Random.Int64N(int64(2 * time.Second)))
		answeredAt = max(answeredAt, cluster.Now()+delay)
		cluster.AfterFunc(delay, message.Deliver)
	}
	listNonVoters(cluster, sites[0])[0].Destroy()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return proposedAt != 0 }))
	require.InDelta(t, 1.2, (proposedAt - answeredAt).Seconds(), 0.1)
}

func TestExportPassesAPausedRelayWithoutAFlood(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, epoch.MaxVoterCount+1, 3)
	donor := listNonVoters(cluster, sites[0])[0]
	var relay *simulator.Host
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "writeRequest" && relay == nil {
			relay = message.To
			relay.Pause()
		}
		message.Deliver()
	}
	recipient, _ := sites[1][0].Node.Ownership.DescribeSelf()
	first, isDone := donor.Node.Allocator.CopySpace().Ready.Minimum(), false
	donor.RunOnLoop("export", func() {
		donor.Node.Ownership.Transfer([]block.Span{block.NewSpan(first, first+1)}, recipient, func(ring.Records) { isDone = true })
	})
	require.True(t, cluster.RunUntil(300*time.Millisecond, func() bool { return isDone }))
	require.NotNil(t, relay)
	require.Zero(t, cluster.CountFloods("writeRequest"))
}

func TestEveryMemberAnswersWithItsRingUntilAClosureIsReleased(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, epoch.MaxVoterCount+5, 3)
	senders := map[*simulator.Host]bool{}
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.From.Node.Replica.HasUnreleasedClosure() {
			require.Zero(t, message.From.Counters["membership.poll_answered_without_ring"])
			if message.Kind == messaging.KindAnswer || message.Kind == messaging.KindRingAnswerBatch {
				senders[message.From] = true
			}
		}
		message.Deliver()
	}
	simulator.DestroyHosts(sites[1]...)
	require.NoError(t, sites[0][0].Recover().Wait().Err)
	require.Len(t, senders, len(sites[0]))
}

func TestRelayCombinesTheAcknowledgementsOfAnExport(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, epoch.MaxVoterCount+1, 3)
	donor, receivedCount := listNonVoters(cluster, sites[0])[0], 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "writeAcknowledgement" && message.To == donor {
			receivedCount++
		}
		message.Deliver()
	}
	recipient, _ := sites[1][0].Node.Ownership.DescribeSelf()
	first, isDone := donor.Node.Allocator.CopySpace().Ready.Minimum(), false
	donor.RunOnLoop("export", func() {
		donor.Node.Ownership.Transfer([]block.Span{block.NewSpan(first, first+1)}, recipient, func(ring.Records) { isDone = true })
	})
	require.True(t, cluster.RunUntil(9*time.Millisecond, func() bool { return isDone }), "the majority waits for no timer")
	cluster.RunFor(time.Second)
	require.LessOrEqual(t, receivedCount, 3)
}
