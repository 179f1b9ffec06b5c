package claims_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// restartWithoutScan lets host answer a round while its replayed releases are gated.
func restartWithoutScan(cluster *simulator.Cluster, host *simulator.Host) {
	host.Crash()
	cluster.RunFor(time.Minute)
	host.Kernel.ScanDuration = time.Hour
	host.Start()
	cluster.RunFor(20 * time.Second)
}

func TestReplayedReleasesMoveNoSpaceToASilentHost(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	owner, restarted := cluster.Hosts[0], cluster.Hosts[2]
	for _, host := range []*simulator.Host{restarted, owner} {
		require.Equal(t, 240, host.AllocateMany(240))
		host.ReleaseAll()
		cluster.RunFor(3 * time.Second)
	}
	restartWithoutScan(cluster, restarted)
	require.True(t, restarted.Node.Membership.IsEligible())
	require.Empty(t, owner.Node.Replica.Epoch(owner.ID().Domain).ListUnowned())
	cluster.Isolate(restarted)
	expectedCount := owner.Node.Replica.Ring().CountOwned(restarted.ID())
	cluster.RunFor(time.Minute)
	require.Equal(t, expectedCount, owner.Node.Replica.Ring().CountOwned(restarted.ID()))
}

func TestGatedAddressStaysListedUntilAScanHasPassedIt(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	observer, holder, owner := cluster.Hosts[0], cluster.Hosts[1], cluster.Hosts[2]
	offset, holderID := refilltest.FindLowestFree(owner), holder.ID()
	isListed := func() bool {
		return observer.Node.Replica.Epoch(holderID.Domain).CollectUnowned(holderID).Count() == 2
	}
	owner.Crash()
	holder.ExcludeFromLedger()
	holder.Kernel.Configured.Add(offset)
	holder.Kernel.Configured.Add(offset + 1) // No log entry has this one.
	holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
	require.NoError(t, holder.Release("web").Wait().Err)
	cluster.RunFor(10 * time.Second)
	cluster.AddHost("a") // Its admission runs a round.
	require.True(t, cluster.RunUntil(time.Minute, isListed))
	restartWithoutScan(cluster, holder)
	require.True(t, holder.Node.Membership.IsEligible())
	require.True(t, isListed())

	holder.Crash()
	holder.Kernel.ScanDuration = 0
	holder.Start()
	cluster.RunFor(time.Minute)
	holder.Kernel.Configured.Clear()
	holder.Node.Allocator.Quarantine.AwaitScan(func() {})
	cluster.RunFor(20 * time.Second)
	require.Empty(t, observer.Node.Replica.Epoch(holderID.Domain).ListUnowned())
}

func TestStaticAddressStaysIfItsListedHolderNoLongerHasIt(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	holder, owner := cluster.Hosts[1], cluster.Hosts[2]
	offset, holderID := refilltest.FindLowestFree(owner), holder.ID()
	require.NoError(t, owner.Claim(offset).Wait().Err)
	holder.Kernel.Configured.Add(offset)
	cluster.RunFor(2 * time.Minute)
	cluster.AddHost("a") // Its admission runs a round.
	require.True(t, cluster.RunUntil(time.Minute, func() bool {
		return owner.Node.Replica.Epoch(holderID.Domain).CollectUnowned(holderID).Contains(offset)
	}))
	holder.Kernel.Configured.Clear()
	holder.CutPower()
	owner.ReleaseAll()
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "N329", owner.Claim(offset).Wait().Err, "has not granted it")
}
