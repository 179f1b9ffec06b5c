package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

// An order for space is such a frame. Each sync that it waits for can cost a start its deadline.
func TestSyncsOfARoundDelayNoOtherFrame(t *testing.T) {
	const syncLatency, unusedKind = 350 * time.Millisecond, messaging.Kind(0xfe)
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	cluster.RunFor(time.Minute)
	for _, host := range sites[0] {
		host.Disk.SyncLatency = syncLatency
	}
	voters, number, receivedCount := listVoters(cluster, sites[0][0]), getEpoch(sites[0][0]).Number, 0
	sender, receiver := voters[1], voters[2]
	messaging.Register(receiver.Node.Network, unusedKind, func(_ hostid.Node, _ *int) error {
		receivedCount++
		return nil
	})
	sender.RunOnLoop("request", sender.Node.Membership.RequestRound)
	startedAt := cluster.Now()
	for sentCount := 1; getEpoch(sender).Number == number; sentCount++ {
		sender.RunOnLoop("send", func() { sender.Node.Network.Send(receiver.ID().Node, unusedKind, 0) })
		cluster.RunFor(10 * time.Millisecond)
		require.Equal(t, sentCount, receivedCount, "after %s", cluster.Now()-startedAt)
	}
	require.Greater(t, cluster.Now()-startedAt, 2*syncLatency, "the answer and the acceptance each wait for a sync")
}

// The store reports a timeout for a sync of over 1.5 s, which then completes.
func TestAnswerOutlastsASyncThatTimesOut(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	voters := listVoters(cluster, sites[0][0])
	slow, answerCount := voters[3], 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.From == slow && message.Type == "answer" {
			answerCount++
		}
		message.Deliver()
	}
	slow.HangDisk()
	voters[0].RunOnLoop("request", voters[0].Node.Membership.RequestRound)
	cluster.RunFor(100 * time.Millisecond)
	polledCount := countEvents(cluster, "poll_answered")
	// No repeated poll replaces the first.
	previous := cluster.InterceptMessage
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type != "poll" {
			previous(message)
		}
	}
	cluster.RunFor(2 * time.Second)
	slow.RepairDisk()
	cluster.RunFor(time.Second)
	require.Equal(t, polledCount, countEvents(cluster, "poll_answered"))
	require.Equal(t, 1, answerCount)
}
