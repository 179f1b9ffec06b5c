package command_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hold"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// checkUnavailable returns an error if any running host has offset as a free address.
func checkUnavailable(cluster *simulator.Cluster, offset block.Offset) error {
	for _, host := range cluster.FilterHosts((*simulator.Host).IsServing) {
		if host.Node.Allocator.CopySpace().Ready.Contains(offset) {
			return fmt.Errorf("%s can allocate offset %d, which a container has", host, offset)
		}
	}
	return nil
}

func TestInheritedAddressIsProtectedBeforeARoundHasListedIt(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	holder, offset := sites[0][1], sites[0][2].Node.Allocator.CopySpace().Ready.Minimum()
	cluster.Isolate(holder)
	holder.ExcludeFromLedger()
	holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "N294", checkUnavailable(cluster, offset), "which a container has")
}

func TestTakeoverInAnotherSiteProtectsEveryInheritedAddress(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16"}, 4, 3)
	holder, owner := sites[0][1], sites[1][2]
	first := owner.Node.Allocator.CopySpace().Ready.Minimum()
	destroyedIDs := simulator.DestroyHosts(owner)
	holder.ExcludeFromLedger()
	for index := range block.Offset(epoch.MaxUnownedCount + 1) {
		holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: fmt.Sprint("web-", index), Offset: first + index})
	}
	sites[0][3].Crash() // The round that suspends this host lists the addresses.
	cluster.RunFor(time.Minute)
	cluster.Partition(sites[0], sites[1])
	require.NoError(t, sites[1][0].Reclaim(true, destroyedIDs...).Wait().Err)
	cluster.RunFor(time.Minute)
	require.NoError(t, checkUnavailable(cluster, first))
	require.NoError(t, checkUnavailable(cluster, first+epoch.MaxUnownedCount-1))
	require.NoError(t, checkUnavailable(cluster, first+epoch.MaxUnownedCount))

	cluster.Heal()
	sites[0][3].Start()
	cluster.RequireWithin(5*time.Minute, cluster.ExplainStrandedSpace)
	cluster.RunFor(time.Minute)
	require.Empty(t, holder.Node.Allocator.ListUnowned())
}

// The guard passes, because the operator's ring lacks the grant. The takeover follows the donor's return.
func TestSuccessorInAnotherDomainKeepsTheAddressOfAnUnseenGrant(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 3)
	operator, donor, wiped := sites[0][0], sites[0][3], sites[0][4]
	offset, previousID := donor.Node.Allocator.CopySpace().Ready.Minimum(), wiped.ID()
	cluster.Isolate(donor, wiped)
	require.NoError(t, wiped.Claim(offset).Wait().Err)
	wiped.Config.Site = "b"
	successor := wiped.Reinstall()
	successor.Kernel.Configured.Add(offset)
	successor.Crash()
	successor.Start()
	cluster.ReplaceCuts(func() { cluster.Isolate(donor) })
	cluster.RunFor(time.Minute)
	require.Equal(t, sites[1][0].ID().Domain, successor.ID().Domain)
	require.NoError(t, operator.Reclaim(true, previousID).Wait().Err)
	// A claim may arrive after the new owner's next allocation.
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type != "claimRequest" {
			message.Deliver()
		}
	}
	cluster.Heal()
	cluster.RunFor(time.Minute)
	require.NotContains(t, operator.Node.Replica.Ring().ListOwners(), previousID)
	require.NoError(t, checkUnavailable(cluster, offset))
}

func TestOwnerAllocatesAnAddressWhoseListedHolderHasReleasedIt(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	holder, owner := sites[0][1], sites[1][0]
	offset := owner.Allocate("static").Wait().Result
	holder.ExcludeFromLedger()
	owner.ExcludeFromLedger()
	holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
	sites[0][3].Crash() // The round that suspends this host lists the address.
	cluster.RunFor(time.Minute)
	cluster.Partition(sites[0], sites[1])
	require.NoError(t, holder.Release("web").Wait().Err)
	require.NoError(t, owner.Release("static").Wait().Err)
	cluster.RunFor(time.Minute)
	err := owner.Claim(offset).Wait().Err
	knownbug.ExpectFailure(t, "N376", err, "has reported an allocation or an interface with")
	require.ErrorIs(t, err, allocator.ErrAddressInUse)
}

// N376: only a round could end an entry.
func TestReachableHolderWithdrawsItsEntryWithoutAQuorum(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 3)
	holder, owner, requester := sites[0][1], sites[1][0], sites[1][1]
	offset := owner.Allocate("static").Wait().Result
	holder.ExcludeFromLedger()
	owner.ExcludeFromLedger()
	holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
	sites[0][4].Crash() // The round that suspends this host lists the address.
	cluster.RunFor(time.Minute)
	sites[0][2].Crash()
	sites[0][3].Crash()
	// A claim would move the address to its holder.
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type != "claimRequest" || message.From != holder {
			message.Deliver()
		}
	}
	require.NoError(t, owner.Release("static").Wait().Err)
	requireListed := func() {
		t.Helper()
		cluster.RunFor(15 * time.Second)
		require.ErrorContains(t, owner.Claim(offset).Wait().Err, "has reported an allocation or an interface with")
	}
	requireListed()
	holder.Kernel.Configured.Add(offset)
	require.NoError(t, holder.Release("web").Wait().Err)
	requireListed()
	holder.Kernel.Configured.Remove(offset)
	cluster.RunFor(time.Minute)
	require.False(t, owner.Node.Allocator.HasHold(hold.ListedHolder, offset))

	holder.Kernel.Configured.Add(offset)
	holder.Node.Allocator.Quarantine.AwaitScan(func() {})
	requireListed()

	// N680: the holder's new process does not know what it has withdrawn.
	holder.Kernel.Configured.Remove(offset)
	cluster.RunFor(time.Minute)
	require.False(t, owner.Node.Allocator.HasHold(hold.ListedHolder, offset))
	holder.Crash()
	holder.Kernel.Configured.Add(offset)
	holder.Start()
	requireListed()

	holder.Kernel.Configured.Remove(offset)
	cluster.RunFor(5 * time.Minute)
	require.True(t, owner.Node.Replica.Epoch(holder.ID().Domain).CollectUnowned(holder.ID()).Contains(offset))
	require.NoError(t, requester.Claim(offset).Wait().Err)
}

func TestHolderRequestsTheRoundThatListsItsInheritedAddress(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	holder, owner := sites[0][1], sites[0][2]
	offset := owner.Allocate("static").Wait().Result
	holder.ExcludeFromLedger()
	owner.ExcludeFromLedger()
	holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
	holder.CrashKeeping(holder.Disk.CountUnsynced())
	holder.Start()
	cluster.RunFor(10 * time.Second)
	holder.Crash()
	require.NoError(t, owner.Release("static").Wait().Err)
	cluster.RunFor(time.Minute)
	require.Error(t, owner.Claim(offset).Wait().Err)
}
