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
