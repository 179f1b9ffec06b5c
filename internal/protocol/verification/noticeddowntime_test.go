package verification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// The witnesses have the epoch that suspends the donor, but not yet the grant in that epoch's checkpoint.
func TestImageThatLacksATransferAllocatesNoDuplicateAfterARoundHasNoticedItsDowntime(t *testing.T) {
	t.Parallel()
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 30)
	cluster.RunFor(10 * time.Second)
	domain := cluster.Hosts[0].ID().Domain
	isVoter := func(host *simulator.Host) bool {
		return host.Node.Replica.Epoch(domain).Voters.Contains(host.ID().Node)
	}
	voters, others := cluster.FilterHosts(isVoter), cluster.FilterHosts(func(host *simulator.Host) bool { return !isVoter(host) })
	donor, recipient, witnesses := others[0], voters[0], others[1:]
	for _, witness := range witnesses {
		witness.DelayPushes(time.Minute)
	}
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindChangeCounts {
			message.Deliver()
		}
	}
	id := donor.ID()
	donor.ExcludeFromLedger()
	image := cutPowerAfterTransfer(t, donor, recipient)
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return recipient.Node.Replica.Epoch(domain).HasState(id, epoch.Suspended) }))
	for _, witness := range witnesses {
		witness.RunOnLoop("store the epoch", func() {
			require.NoError(t, witness.Node.Replica.StoreEpoch(recipient.Node.Replica.Epoch(domain), replica.Local))
		})
	}
	// A voter would have the grant.
	cluster.Partition([]*simulator.Host{donor}, voters)
	donor.RestoreDisk(image)
	knownbug.ExpectFailure(t, "N462", findDuplicateUntilStale(cluster, donor, recipient), "has allocated offset")
}
