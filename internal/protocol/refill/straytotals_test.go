package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// N566: at cluster version 4 a host also withdrew a matchmaker's report to its parent, which no daemon had sent.
func TestStrayTotalsWithdrawAParentReportOnlyFromVersion5(t *testing.T) {
	for version, expectedCount := range map[replica.Version]int{replica.Version4: 1, replica.Version5: 2} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, FoundingVersion: version}, 3, 3)
		cluster.RunFor(refilltest.SettleTime)
		// No host reports to a matchmaker of another site that sends it totals.
		sender, receiver, reportCount := sites[0][0], sites[1][0], 0
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Kind == messaging.KindInventoryReport && message.From == receiver && message.To == sender {
				reportCount++
			}
			message.Deliver()
		}
		sender.RunOnLoop("send totals", func() { sender.Node.Network.Send(receiver.ID().Node, messaging.KindSpaceTotals, []int{}) })
		cluster.RunFor(time.Second)
		require.Equal(t, expectedCount, reportCount, "version %d", version)
	}
}
