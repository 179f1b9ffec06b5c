package verification_test

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func listOffsetsByID(host *simulator.Host) map[string]block.Offset {
	allocations, _ := host.Node.Allocator.ListAllocations()
	offsets := map[string]block.Offset{}
	for _, allocation := range allocations {
		offsets[allocation.ID] = allocation.Offset
	}
	return offsets
}

// healOriginal returns the serving successor of original, whose log lacks the clone's answer to a round.
func healOriginal(t *testing.T, cluster *simulator.Cluster, original, clone *simulator.Host) *simulator.Host {
	require.Equal(t, original.ID(), clone.ID())
	require.NoError(t, clone.Node.CheckConfirmed())
	original.MayDiscardIntactDisk = true
	cluster.Heal()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return original.Successor != nil && original.Successor.IsServing() }))
	return original.Successor
}

func TestOriginalKeepsItsAllocationsAfterItsCloneWasConfirmed(t *testing.T) {
	cluster, original, clone := cloneCutOffHost(t)
	expected, previousID, peer := listOffsetsByID(original), original.ID(), cluster.Hosts[0]
	require.NotEmpty(t, expected)
	clone.CutPower()
	successor := healOriginal(t, cluster, original, clone)
	require.Equal(t, expected, listOffsetsByID(successor))
	cluster.RunFor(time.Second)
	successor.Reboot()
	cluster.RunFor(30 * time.Second)
	require.Equal(t, expected, listOffsetsByID(successor))

	clone.Destroy()
	require.NoError(t, peer.ReclaimSkippingSilent(previousID).Wait().Err)
	cluster.RunFor(10 * time.Second)
	requireOwnedAllocations(t, successor, expected)
}

func requireOwnedAllocations(t *testing.T, host *simulator.Host, expected map[string]block.Offset) {
	for id, offset := range expected {
		repeated := host.Allocate(id).Wait()
		require.NoError(t, repeated.Err)
		require.Equal(t, offset, repeated.Result)
	}
	require.Empty(t, host.Node.Ownership.ListConflicts())
	require.Empty(t, host.Node.Replica.Epoch(host.ID().Domain).ListUnowned())
}

func TestInheritedAddressesGoToASilentOriginal(t *testing.T) {
	for _, event := range []string{"reclaim", "leave", "restart"} {
		t.Run(event, func(t *testing.T) {
			cluster, original, clone := cloneCutOffHost(t)
			expected, previousID, peer := listOffsetsByID(original), original.ID(), cluster.Hosts[0]
			// A shared machine ID would make the guard of reclaim wait for the original.
			clone.Crash()
			clone.Config.MachineID = "clone"
			clone.Start()
			cluster.RunFor(10 * time.Second)
			// With a lower change count than the original's, the clone would prove stale too.
			for range expected {
				require.NoError(t, clone.Allocate("web").Wait().Err)
				require.NoError(t, clone.Release("web").Wait().Err)
			}
			clone.Crash()
			successor := healOriginal(t, cluster, original, clone)
			cluster.RunFor(10 * time.Second)
			successor.Crash()
			inherited := block.NewSet()
			inherited.AddMany(slices.Collect(maps.Values(expected)))
			for _, other := range cluster.Hosts[:2] {
				other.Node.Ownership.Subscribe(func() {
					assert.False(t, other.Node.Allocator.CopySpace().Owned.Intersects(&inherited.Bitmap), "%s has adopted an inherited address", other)
				})
			}
			if event == "reclaim" {
				clone.Destroy()
				require.NoError(t, peer.ReclaimSkippingSilent(previousID).Wait().Err)
			} else {
				clone.Start()
			}
			if event == "leave" {
				require.NoError(t, clone.Leave().Wait().Err)
			}
			cluster.RunFor(30 * time.Second)
			for _, offset := range expected {
				require.Equal(t, successor.ID(), peer.Node.Replica.Ring().Lookup(offset).Owner)
			}
			successor.Start()
			cluster.RunFor(10 * time.Second)
			requireOwnedAllocations(t, successor, expected)
		})
	}
}

func TestReleaseOfAnInheritedAllocationSurvivesARestartBeforeAdmission(t *testing.T) {
	cluster, original, clone := cloneCutOffHost(t)
	expected, releasedID := listOffsetsByID(original), original.ListContainers()[0]
	clone.CutPower()
	original.MayDiscardIntactDisk = true
	cluster.Heal()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return original.Successor != nil }))
	successor := original.Successor
	successor.Kernel.Network = overlap.Network{ServiceCIDRs: []netip.Prefix{cluster.Block.Prefix}}
	cluster.RunFor(10 * time.Second)
	require.Zero(t, successor.ID())
	require.NoError(t, successor.Release(releasedID).Wait().Err)
	delete(expected, releasedID)
	cluster.RunFor(time.Second)
	successor.Crash()
	successor.Start()
	require.Equal(t, expected, listOffsetsByID(successor))
}

func TestProvisionalOriginalKeepsTheAllocationsOfItsBoot(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	original := hosts[2]
	original.CutPower()
	cluster.Isolate(original)
	original.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	clone := original.Clone(original.Disk.CopyImage())
	clone.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	original.Start()
	cluster.RunFor(10 * time.Second)
	require.Equal(t, 10, original.AllocateMany(10))
	expected := listOffsetsByID(original)
	clone.CutPower()
	require.Equal(t, expected, listOffsetsByID(healOriginal(t, cluster, original, clone)))
}

// CutPower with an unchanged Config.Boot erases only the runtime directory.
func TestProvisionalOriginalKeepsItsAllocationsWithoutItsRuntimeDirectory(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	original := hosts[2]
	original.CutPower()
	cluster.Isolate(original)
	original.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	clone := original.Clone(original.Disk.CopyImage())
	clone.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	original.Config.Boot = 1
	original.Start()
	cluster.RunFor(10 * time.Second)
	require.Equal(t, 10, original.AllocateMany(10))
	expected := listOffsetsByID(original)
	clone.CutPower()
	original.CutPower()
	original.Start()
	require.Equal(t, expected, listOffsetsByID(healOriginal(t, cluster, original, clone)))
}

// restartConfirmedHostWithoutRuntimeDirectory allocates on a host that was provisional and then confirmed in this
// boot. It returns the successor that the host has after makeStale, which must restart it.
func restartConfirmedHostWithoutRuntimeDirectory(t *testing.T, makeStale func(*simulator.Cluster, *simulator.Host)) *simulator.Host {
	cluster, hosts := startCluster(t, 3)
	host := hosts[2]
	host.CutPower()
	cluster.Isolate(host)
	host.Config.Boot = 1
	host.Start()
	cluster.RunFor(10 * time.Second)
	cluster.Heal()
	cluster.RunFor(time.Minute)
	require.NoError(t, host.Node.CheckConfirmed())
	require.NoError(t, host.Allocate("web").Wait().Err)
	cluster.RunFor(10 * time.Second)
	host.ExcludeFromLedger()
	host.MayDiscardIntactDisk = true
	makeStale(cluster, host)
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return host.Successor != nil && host.Successor.IsServing() }))
	return host.Successor
}

// The backup equals the original of TestOriginalKeepsItsAllocationsAfterACloneAtItsEndpoint.
func TestBackupOfTheCurrentBootHoldsAReleasedAddressWithoutReturningIt(t *testing.T) {
	successor := restartConfirmedHostWithoutRuntimeDirectory(t, func(cluster *simulator.Cluster, host *simulator.Host) {
		image := host.Disk.CopyImage()
		require.NoError(t, host.Release("web").Wait().Err)
		cluster.RunFor(10 * time.Second)
		host.RestoreDisk(image)
	})
	require.ErrorIs(t, successor.Allocate("web").Wait().Err, allocator.ErrAddressInUse)
	require.NoError(t, successor.Release("web").Wait().Err)
	require.Empty(t, listOffsetsByID(successor))
}

func TestConfirmedOriginalKeepsItsAllocationsWithoutItsRuntimeDirectory(t *testing.T) {
	successor := restartConfirmedHostWithoutRuntimeDirectory(t, func(cluster *simulator.Cluster, host *simulator.Host) {
		cluster.Isolate(host)
		cluster.RunFor(10 * time.Second)
		clone := host.Clone(host.Disk.CopyImage())
		clone.ExcludeFromLedger()
		cluster.RunFor(10 * time.Second)
		clone.CutPower()
		host.CutPower()
		cluster.Heal()
		host.Start()
	})
	require.Contains(t, listOffsetsByID(successor), "web")
}

func TestOriginalWithoutItsRuntimeDirectoryKeepsItsAllocationsBesideARunningClone(t *testing.T) {
	successor := restartConfirmedHostWithoutRuntimeDirectory(t, func(cluster *simulator.Cluster, host *simulator.Host) {
		cluster.Isolate(host)
		cluster.RunFor(10 * time.Second)
		host.Clone(host.Disk.CopyImage()).ExcludeFromLedger()
		cluster.RunFor(10 * time.Second)
		host.CutPower()
		cluster.Heal()
		host.Start()
	})
	require.Contains(t, listOffsetsByID(successor), "web")
}

// The image is the original, and the host has been its clone at the same endpoint.
func TestOriginalKeepsItsAllocationsAfterACloneAtItsEndpoint(t *testing.T) {
	successor := restartConfirmedHostWithoutRuntimeDirectory(t, func(cluster *simulator.Cluster, host *simulator.Host) {
		image := host.Disk.CopyImage()
		require.NoError(t, host.Allocate("other").Wait().Err)
		cluster.RunFor(10 * time.Second)
		host.RestoreDisk(image)
	})
	require.Contains(t, listOffsetsByID(successor), "web")
}

func TestOriginalGetsItsAddressesBackFromARunningClone(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	original := hosts[2]
	expected := original.Allocate("web").Wait().Result
	image := original.Disk.CopyImage()
	cluster.Isolate(original)
	original.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	clone := original.Clone(image)
	clone.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	require.NoError(t, clone.Release("web").Wait().Err)
	clone.Crash()
	successor := healOriginal(t, cluster, original, clone)
	require.ErrorIs(t, successor.Allocate("web").Wait().Err, allocator.ErrAddressInUse)
	clone.Start()
	cluster.RunFor(30 * time.Second)
	repeated := successor.Allocate("web").Wait()
	require.NoError(t, repeated.Err)
	require.Equal(t, expected, repeated.Result)
	require.Empty(t, successor.Node.Ownership.ListConflicts())
}

// No running host owns the addresses, so none can grant them to the successor.
func TestOriginalAnswersARepeatedRequestAfterItsCloneHasEnded(t *testing.T) {
	cluster, original, clone := cloneCutOffHost(t)
	id := original.ListContainers()[0]
	clone.CutPower()
	successor := healOriginal(t, cluster, original, clone)
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "K7", successor.Allocate(id).Wait().Err, "no longer owns")
}

// cloneHostWithAddedBlock returns a cut-off original with one allocation, which is in an added block, and its ended clone.
func cloneHostWithAddedBlock(t *testing.T) (cluster *simulator.Cluster, original, clone *simulator.Host) {
	cluster, hosts := startCluster(t, 3)
	original = hosts[2]
	require.NoError(t, hosts[0].AddBlock("10.64.0.0/24").Wait().Err)
	cluster.RunFor(10 * time.Second)
	require.NoError(t, original.Claim(cluster.Block.Size()+9).Wait().Err)
	cluster.RunFor(10 * time.Second)
	cluster.Isolate(original)
	original.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	clone = original.Clone(original.Disk.CopyImage())
	clone.ExcludeFromLedger()
	cluster.RunFor(10 * time.Second)
	clone.CutPower()
	return cluster, original, clone
}

func TestInheritedAllocationOfAnUnknownBlockIsNeitherReleasedNorOmitted(t *testing.T) {
	cluster, original, _ := cloneHostWithAddedBlock(t)
	id := original.ListContainers()[0]
	original.MayDiscardIntactDisk = true
	cluster.Heal()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return original.Successor != nil }))
	successor := original.Successor
	cluster.Isolate(successor)
	cluster.RunFor(10 * time.Second)
	require.Nil(t, successor.Node.Replica.Genesis())
	require.ErrorIs(t, successor.Release(id).Wait().Err, allocator.ErrNotReady)
	require.ErrorIs(t, successor.Node.CheckAllocationsUsable(), allocator.ErrNotReady)
	cluster.Heal()
	require.True(t, cluster.RunUntil(time.Minute, successor.IsServing))
	require.Contains(t, listOffsetsByID(successor), id)
	require.NoError(t, successor.Release(id).Wait().Err)
	require.Empty(t, listOffsetsByID(successor))
}

// The successor's empty state learns of the block only from a peer.
func TestOriginalKeepsAnAllocationOfAnAddedBlock(t *testing.T) {
	cluster, original, clone := cloneHostWithAddedBlock(t)
	expected := listOffsetsByID(original)
	successor := healOriginal(t, cluster, original, clone)
	cluster.RunFor(time.Second)
	successor.Crash()
	successor.Start()
	require.Equal(t, expected, listOffsetsByID(successor))
}

func TestReleasedInheritedAddressStaysProtectedWhileItIsConfigured(t *testing.T) {
	cluster, original, clone := cloneCutOffHost(t)
	id, previousID, peer := original.ListContainers()[0], original.ID(), cluster.Hosts[0]
	offset := listOffsetsByID(original)[id]
	clone.CutPower()
	successor := healOriginal(t, cluster, original, clone)
	clone.Destroy()
	successor.Kernel.Configured.Add(offset)
	cluster.RunFor(10 * time.Second)
	require.NoError(t, successor.Release(id).Wait().Err)
	cluster.RunFor(10 * time.Second)
	require.ErrorContains(t, peer.ReclaimSkippingSilent(previousID).Wait().Err, "an address that an interface has")

	// The fence hook's evidence passes no guard either.
	peer.Node.Reclaimer.Reclaim([]string{previousID.String()}, true, func(_ []reclaim.HostReport, err error) { assert.NoError(t, err) })
	getOwner := func() hostid.ID { return peer.Node.Replica.Ring().Lookup(offset).Owner }
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return getOwner() != previousID }))
	require.Equal(t, successor.ID(), getOwner())
	require.True(t, peer.Node.Replica.Epoch(previousID.Domain).CollectUnowned(successor.ID()).Contains(offset))
}

func TestRequestThatAStaleStateRefusesIsNotInherited(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	host := hosts[2]
	require.NoError(t, host.Allocate("served").Wait().Err)
	expected := listOffsetsByID(host)
	host.Disk.SyncLatency, host.MayDiscardIntactDisk = 100*time.Millisecond, true
	host.Allocate("refused")
	host.Allocate("served")
	cluster.RunFor(10 * time.Millisecond)
	require.Contains(t, listOffsetsByID(host), "refused")
	host.Node.Membership.MarkStale("the test has proved it")
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return host.Successor != nil && host.Successor.IsServing() }))
	require.Equal(t, expected, listOffsetsByID(host.Successor))
}
