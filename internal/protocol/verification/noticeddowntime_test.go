package verification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
)

// restoreSuspendedDonor boots an image whose witnesses have the epoch that suspends it, but not yet the grant in that epoch's checkpoint.
func restoreSuspendedDonor(t *testing.T) (cluster *simulator.Cluster, donor, recipient *simulator.Host, voters []*simulator.Host) {
	cluster, _ = simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 30)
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
	donor.RestoreDisk(image)
	return cluster, donor, recipient, voters
}

func TestImageThatLacksATransferAllocatesNoDuplicateAfterARoundHasNoticedItsDowntime(t *testing.T) {
	t.Parallel()
	cluster, donor, recipient, voters := restoreSuspendedDonor(t)
	// A voter would have the grant.
	cluster.Partition([]*simulator.Host{donor}, voters)
	require.NoError(t, findDuplicateUntilStale(cluster, donor, recipient))
}

func TestVotersExposeTheImageOfASuspendedHost(t *testing.T) {
	t.Parallel()
	cluster, donor, _, voters := restoreSuspendedDonor(t)
	// The voters have no gossip link to the donor until it has enough witnesses.
	cluster.Partition([]*simulator.Host{donor}, voters)
	cluster.RunUntil(verification.PeerTimeout, func() bool { return donor.IsServing() || donor.Counters["verification.checkpoint_requested"] > 0 })
	require.False(t, donor.IsServing())
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, donor)
}

func TestSuspendedHostDefersAddressesOnlyUntilTheVotersAnswer(t *testing.T) {
	t.Parallel()
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 30)
	cluster.RunFor(10 * time.Second)
	domain := cluster.Hosts[0].ID().Domain
	for _, reachesVoters := range []bool{true, false} {
		host := cluster.Hosts[29]
		id := host.ID()
		host.CutPower()
		cluster.RunFor(time.Minute)
		newest := cluster.Hosts[0].Node.Replica.Epoch(domain)
		require.True(t, newest.HasState(id, epoch.Suspended))
		if !reachesVoters {
			cluster.Partition([]*simulator.Host{host}, cluster.FilterHosts(func(other *simulator.Host) bool {
				return other != host && newest.Voters.Contains(other.ID().Node)
			}))
		}
		host.Start()
		startedAt := cluster.Now()
		require.True(t, cluster.RunUntil(verification.PeerTimeout, host.IsServing))
		t.Log("served after", cluster.Now()-startedAt)
		require.Equal(t, reachesVoters, host.Node.Allocator.Counts().Deferred == 0)
		cluster.Heal()
		cluster.RunFor(time.Minute)
		require.Zero(t, host.Node.Allocator.Counts().Deferred)
	}
}
