package verification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
)

// findDuplicate starts count containers on host, one after another, and returns an error if other holds one of their addresses.
func findDuplicate(t *testing.T, host, other *simulator.Host, count int) error {
	for range count {
		call := host.AllocateNext().Wait()
		require.NoError(t, call.Err)
		if allocation, isHeld := other.Node.Allocator.LookupOffset(call.Result); isHeld {
			return fmt.Errorf("%s has allocated offset %d, which %q holds on %s", host, call.Result, allocation.ID, other)
		}
	}
	return nil
}

// restoreDonorOfUnseenGrants restores hosts[3] without its grants to hosts[4], which stays cut off.
func restoreDonorOfUnseenGrants(t *testing.T) (*simulator.Cluster, []*simulator.Host) {
	cluster, hosts := startCluster(t, 5)
	donor, recipient := hosts[3], hosts[4]
	cluster.Isolate(donor, recipient)
	image := donor.Disk.CopyImage()
	recipient.AllocateMany(int(cluster.Block.Size()))
	require.Zero(t, donor.Node.Allocator.Counts().Free)
	donor.ExcludeFromLedger()
	donor.CutPower()
	cluster.RunFor(time.Minute)
	cluster.ReplaceCuts(func() { cluster.Isolate(recipient) })
	donor.RestoreOldDisk(image)
	cluster.RunFor(15 * time.Second)
	return cluster, hosts
}

func TestRestoredDonorUsesItsEarlierSpaceLastWhileARecipientIsSilent(t *testing.T) {
	cluster, hosts := restoreDonorOfUnseenGrants(t)
	donor, recipient, count := hosts[3], hosts[4], int(cluster.Block.Size())/16
	require.NoError(t, findDuplicate(t, donor, recipient, count))
	for range 4 * count {
		require.NoError(t, findDuplicate(t, hosts[0], recipient, 1))
		cluster.RunFor(10 * time.Millisecond)
	}
	for _, restart := range []func(){donor.Crash, donor.CutPower} {
		restart()
		donor.Start()
		cluster.RunFor(15 * time.Second)
		require.NoError(t, findDuplicate(t, donor, recipient, count))
		donor.Disk.RequestSnapshot()
		cluster.RunFor(time.Second)
	}
	cluster.Heal()
	cluster.RunFor(30 * time.Second)
	require.False(t, donor.IsServing() && donor.Node.Allocator.CopySpace().Owned.Intersects(&recipient.Node.Allocator.CopySpace().Held.Bitmap))
}

// rebootBesideASilentHost cuts the power of hosts[3] and hosts[4], of which only the first returns.
func rebootBesideASilentHost(t *testing.T) (*simulator.Cluster, []*simulator.Host) {
	cluster, hosts := startCluster(t, 5)
	hosts[3].CutPower()
	hosts[4].CutPower()
	cluster.RunFor(time.Minute)
	hosts[3].Start()
	require.True(t, cluster.RunUntil(time.Second, hosts[3].IsServing))
	require.Positive(t, hosts[3].Node.Allocator.Counts().Deferred)
	return cluster, hosts
}

func TestNoStartWaitsWhileADeferredAddressIsFree(t *testing.T) {
	cluster, hosts := rebootBesideASilentHost(t)
	cluster.Isolate(hosts[3])
	for range hosts[3].Node.Allocator.Counts().Free {
		call := hosts[3].AllocateNext().Wait()
		require.NoError(t, call.Err)
		require.Less(t, call.Latency, 10*time.Millisecond)
	}
}

func TestAnyHostCanUseEveryDeferredAddress(t *testing.T) {
	for _, index := range []int{0, 3} {
		cluster, hosts := rebootBesideASilentHost(t)
		cluster.RunFor(time.Minute)
		digest := hosts[0].Node.Replica.Ring().Digest()
		cluster.RunFor(10 * time.Minute)
		require.Equal(t, digest, hosts[0].Node.Replica.Ring().Digest(), "an idle fleet moves no space")
		expectedCount := cluster.CountUnusedAddresses() - hosts[4].Node.Allocator.Counts().Free
		require.Equal(t, expectedCount, hosts[index].AllocateMany(expectedCount))
	}
}

func TestDeferralEndsWhenTheSilentHostReturnsOrIsReclaimed(t *testing.T) {
	for _, returns := range []bool{true, false} {
		cluster, hosts := rebootBesideASilentHost(t)
		if returns {
			hosts[4].Start()
		} else {
			require.NoError(t, hosts[0].Reclaim(true, simulator.DestroyHosts(hosts[4])...).Wait().Err)
		}
		cluster.RunFor(30 * time.Second)
		require.Zero(t, hosts[3].Node.Allocator.Counts().Deferred)
	}
}

func TestHostThatWasSilentLongBeforeCausesNoDeferral(t *testing.T) {
	cluster, hosts := startCluster(t, 5)
	for _, host := range []*simulator.Host{hosts[4], hosts[3]} {
		host.CutPower()
		cluster.RunFor(time.Minute)
	}
	hosts[3].Start()
	require.True(t, cluster.RunUntil(time.Second, hosts[3].IsServing))
	require.Zero(t, hosts[3].Node.Allocator.Counts().Deferred)
}

// cloneCutOffHost boots a clone of a host that is idle and cut off.
func cloneCutOffHost(t *testing.T) (cluster *simulator.Cluster, original, clone *simulator.Host) {
	return cloneCutOffHostWithOptions(t, simulator.Options{})
}

func cloneCutOffHostWithOptions(t *testing.T, options simulator.Options) (cluster *simulator.Cluster, original, clone *simulator.Host) {
	cluster, original, clone = startCloneOfCutOffHost(t, options)
	cluster.RunFor(10 * time.Second)
	return cluster, original, clone
}

// startCloneOfCutOffHost returns before the clone is confirmed.
func startCloneOfCutOffHost(t *testing.T, options simulator.Options) (cluster *simulator.Cluster, original, clone *simulator.Host) {
	cluster, hosts := startClusterWithOptions(t, 3, options)
	original, image := hosts[2], hosts[2].Disk.CopyImage()
	cluster.Isolate(original)
	original.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	original.AllocateMany(int(cluster.Block.Size()))
	clone = original.Clone(image)
	clone.ExcludeFromLedger()
	return cluster, original, clone
}

func TestCloneUsesTheSpaceOfACutOffOriginalLast(t *testing.T) {
	cluster, original, clone := cloneCutOffHost(t)
	require.NoError(t, findDuplicate(t, clone, original, int(cluster.Block.Size())/4))
	cluster.RunFor(verification.MaxSplitDuration)
	require.Zero(t, clone.Node.Allocator.Counts().Deferred)
}

// Two of three hosts are cut off, so no round suspends them.
func TestSpaceIsDeferredWithoutAQuorum(t *testing.T) {
	for _, isClone := range []bool{false, true} {
		cluster, hosts := startCluster(t, 3)
		booted, holder, image := hosts[1], hosts[2], hosts[1].Disk.CopyImage()
		booted.MayRepeatVersions = true
		cluster.Isolate(booted, holder)
		// The two decide no epoch that the image's vote could contradict.
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Type != "poll" || (message.From != holder && message.To != holder) {
				message.Deliver()
			}
		}
		holder.AllocateMany(int(cluster.Block.Size()))
		holder.ExcludeFromLedger()
		if isClone {
			booted.ExcludeFromLedger()
			booted = booted.Clone(image)
			booted.ExcludeFromLedger()
		} else {
			booted.ExcludeFromLedger()
			booted.CutPower()
			cluster.RunFor(time.Minute)
			cluster.ReplaceCuts(func() { cluster.Isolate(holder) })
			booted.RestoreOldDisk(image)
		}
		for _, duration := range []time.Duration{10 * time.Second, 10 * time.Minute} {
			cluster.RunFor(duration)
			require.NoError(t, findDuplicate(t, booted, holder, 8), "clone: %t", isClone)
		}
	}
}

func TestDeferralLastsUntilTheQuorumReturns(t *testing.T) {
	cluster, hosts := startCluster(t, 5)
	cluster.Isolate(hosts[:2]...)
	cluster.Isolate(hosts[2])
	hosts[0].Reboot()
	cluster.RunFor(10 * time.Minute)
	require.Positive(t, hosts[0].Node.Allocator.Counts().Deferred)
	cluster.Heal()
	cluster.RunFor(time.Minute)
	require.Zero(t, hosts[0].Node.Allocator.Counts().Deferred)
}
