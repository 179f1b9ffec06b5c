package planning_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

const (
	poolName   = "red"
	poolCIDR   = "10.32.0.16/29"
	poolOffset = 18
)

// moveOffset makes host the owner of the free address at poolOffset.
func moveOffset(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) {
	require.NoError(t, host.Import(poolOffset).Wait().Err)
	host.ReleaseAll()
	cluster.RunFor(2 * time.Second)
}

func TestPoolStaysPendingWhileAnOwnerIsCutOff(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	owner := b[2]
	moveOffset(t, cluster, owner)
	cluster.Isolate(owner)
	require.ErrorContains(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err, "is pending")
	require.ErrorIs(t, a[1].AllocateFrom(poolName).Wait().Err, allocator.ErrPoolPending)
	require.ErrorIs(t, owner.AllocateFrom(poolName).Wait().Err, allocator.ErrPoolRefused)
	require.NoError(t, owner.Claim(poolOffset).Wait().Err)
	for range 32 {
		if call := a[1].AllocateNext().Wait(); call.Err == nil {
			require.False(t, block.NewSpan(16, 24).Contains(call.Result), "offset %d is pending", call.Result)
		}
	}

	cluster.Heal()
	requireIdle(cluster)
	added := a[0].AddPool(poolName, poolCIDR, "").Wait()
	require.NoError(t, added.Err)
	require.Len(t, added.Result.Holders, 1)
	require.Equal(t, owner.ListContainers()[0], added.Result.Holders[0].AllocationID)
	require.Equal(t, 7, a[1].AllocateManyFrom(poolName, 8))
	require.Len(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Result.Holders, 1, "the pool's own containers are not named")
}

func TestPoolStaysDrainingWhileAnOwnerIsCutOffOrHasAnAllocation(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	owner := b[2]
	require.NoError(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err)
	require.NoError(t, owner.ClaimFrom(poolName, poolOffset).Wait().Err)
	owner.ReleaseAll()
	cluster.RunFor(2 * time.Second)
	cluster.Isolate(owner)
	require.ErrorContains(t, a[0].RemovePool(poolName).Wait().Err, "have not confirmed it")
	require.ErrorIs(t, a[1].AllocateFrom(poolName).Wait().Err, allocator.ErrPoolRefused)
	require.NoError(t, owner.AllocateFrom(poolName).Wait().Err)

	cluster.Heal()
	requireIdle(cluster)
	require.ErrorContains(t, a[0].RemovePool(poolName).Wait().Err, owner.ListContainers()[0])
	require.Equal(t, firstUsableCount-8, a[1].AllocateMany(firstUsableCount))
	owner.ReleaseAll()
	cluster.RunFor(time.Second)
	require.NoError(t, a[0].RemovePool(poolName).Wait().Err)
	require.True(t, b[0].RemovePool(poolName).Wait().Result.WasAbsent)
	cluster.RunFor(2 * time.Second)
	require.Equal(t, 8, a[1].AllocateMany(9))
}

func TestRepeatedRequestMustNameThePoolOfItsAllocation(t *testing.T) {
	cluster, a, _ := startSites(t, 0)
	host := a[1]
	require.NoError(t, host.Claim(poolOffset).Wait().Err)
	earlierID := host.ListContainers()[0]
	require.NoError(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err)
	require.NoError(t, host.AllocateIDFrom("pooled", poolName).Wait().Err)
	require.NoError(t, host.Allocate("plain").Wait().Err)
	for _, takesSnapshot := range []bool{false, true} {
		if takesSnapshot {
			host.Disk.RequestSnapshot()
			cluster.RunFor(time.Second)
		}
		host.Crash()
		host.Start()
		cluster.RunFor(2 * time.Second)
		require.ErrorIs(t, host.Allocate("pooled").Wait().Err, allocator.ErrIDInUse)
		require.ErrorIs(t, host.AllocateIDFrom("plain", poolName).Wait().Err, allocator.ErrIDInUse)
		require.NoError(t, host.AllocateIDFrom("pooled", poolName).Wait().Err)
		require.EqualValues(t, poolOffset, host.Allocate(earlierID).Wait().Result)
	}
	require.ErrorIs(t, host.Claim(poolOffset+2).Wait().Err, allocator.ErrPoolRefused)
	require.ErrorIs(t, host.ClaimFrom(poolName, 9).Wait().Err, allocator.ErrPoolRefused)
	usage := a[0].ListPools().Wait().Result.Pools[0].Sites[0]
	require.Equal(t, []int{2, 1, 1}, []int{usage.AllocatedCount, usage.ForeignCount, usage.HostCount})
}

func TestPoolNeedsVersion5AndAKnownSite(t *testing.T) {
	_, a, _ := startSites(t, replica.Version4)
	require.ErrorContains(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err, "pools need cluster version 5")
	require.NoError(t, a[0].RaiseVersion().Wait().Err)
	require.ErrorContains(t, a[0].AddPool(poolName, poolCIDR, "z").Wait().Err, `no site "z"`)
	require.NoError(t, a[0].AddPool(poolName, poolCIDR, "b").Wait().Err)
}

// N468: an operator opens a firewall on the strength of that list.
func TestRepeatedAdditionFailsIfItCannotListAnOwnersContainers(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	owner := b[2]
	require.NoError(t, owner.Claim(poolOffset).Wait().Err)
	require.Len(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Result.Holders, 1)
	cluster.Isolate(owner)
	require.ErrorContains(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err, "is active, but the containers of")

	cluster.Heal()
	requireIdle(cluster)
	for _, host := range []*simulator.Host{a[1], b[0], a[2], b[1]} {
		// The pool's addresses change their owner during the command.
		call := a[0].AddPool(poolName, poolCIDR, "")
		require.Equal(t, 7, host.AllocateManyFrom(poolName, 7))
		require.NoError(t, call.Wait().Err)
		require.Len(t, call.Result.Holders, 1)
		host.ReleaseAll()
		cluster.RunFor(2 * time.Second)
	}
}

func TestFailedRemovalKeepsEveryRangeOfAPool(t *testing.T) {
	_, a, _ := startSites(t, 0)
	for _, cidr := range []string{"10.32.0.8/29", poolCIDR, "10.32.0.24/30"} {
		require.NoError(t, a[0].AddPool(poolName, cidr, "").Wait().Err)
	}
	require.NoError(t, a[1].ClaimFrom(poolName, poolOffset).Wait().Err)
	require.ErrorContains(t, a[0].RemovePool(poolName).Wait().Err, "still allocated")
	require.Len(t, a[0].Node.Replica.Plan().FindPool(poolName).Ranges, 3)
}

func TestReversedTransitionOfARangeKeepsItsMasquerading(t *testing.T) {
	for _, hasBeenActive := range []bool{false, true} {
		cluster, a, b := startSites(t, 0)
		moveOffset(t, cluster, b[2])
		if hasBeenActive {
			require.NoError(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err)
			require.NoError(t, b[2].ClaimFrom(poolName, poolOffset).Wait().Err)
		}
		cluster.Isolate(b[2])
		for step := range 4 {
			if isAddition := step%2 == 0; isAddition == hasBeenActive {
				require.Error(t, a[0].RemovePool(poolName).Wait().Err)
			} else {
				require.Error(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err)
			}
			require.Equal(t, hasBeenActive, len(a[1].Node.Replica.Plan().ListUnmasqueradedPrefixes()) > 0, "step %d", step)
		}
	}
}

func TestPlanChangeNamesAContainerWithoutAnAllocation(t *testing.T) {
	reservation := block.Change{Reserved: &block.Reservation{Prefix: netip.MustParsePrefix(poolCIDR)}}
	for _, listHolders := range []func(*simulator.Host) []api.ReservedHolder{
		func(operator *simulator.Host) []api.ReservedHolder {
			return operator.ChangePlan(reservation).Wait().Result.Holders
		},
		func(operator *simulator.Host) []api.ReservedHolder {
			return operator.AddPool(poolName, poolCIDR, "").Wait().Result.Holders
		},
	} {
		cluster, a, b := startSites(t, 0)
		b[2].Kernel.Configured.Add(poolOffset)
		cluster.RunFor(2 * time.Minute)
		holders := listHolders(a[0])
		require.Len(t, holders, 1)
		require.Equal(t, b[2].Config.Name, holders[0].Host.Name)
	}
}

func TestAdditionForAnEarlierRevisionRestoresNoRemovedPool(t *testing.T) {
	for _, missesRemoval := range []bool{false, true} {
		cluster, a, b := startSites(t, 0)
		paused := b[2]
		newAddition := func() api.PoolAddition {
			return api.PoolAddition{Name: poolName, CIDR: netip.MustParsePrefix(poolCIDR), PlanRevision: new(paused.Node.Replica.Plan().Revision)}
		}
		outdated := newAddition()
		if missesRemoval {
			cluster.Isolate(paused)
		}
		require.NoError(t, a[0].RemovePool(poolName).Wait().Err)
		if !missesRemoval {
			requireIdle(cluster)
		}
		call := paused.RequestPoolAddition(outdated)
		cluster.Heal()
		require.ErrorContains(t, call.Wait().Err, "nothing was changed, because plan_revision")
		requireIdle(cluster)
		require.Empty(t, a[0].Node.Replica.Plan().Pools)
		require.NoError(t, paused.RequestPoolAddition(newAddition()).Wait().Err)
	}
}

func TestRestoredPoolIsNotMasqueradedBelowVersion6(t *testing.T) {
	cluster, a, b := startSites(t, replica.Version5)
	require.NoError(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err)
	require.NoError(t, b[2].ClaimFrom(poolName, poolOffset).Wait().Err)
	cluster.Isolate(b[2])
	require.Error(t, a[0].RemovePool(poolName).Wait().Err)
	require.NotEmpty(t, a[1].Node.Replica.Plan().ListUnmasqueradedPrefixes())
	require.ErrorContains(t, a[0].AddPool(poolName, poolCIDR, "").Wait().Err, "is pending")
	var violation error
	if len(a[1].Node.Replica.Plan().ListUnmasqueradedPrefixes()) == 0 {
		violation = errors.New("the pool's running container is masqueraded")
	}
	knownbug.ExpectFailure(t, "N504", violation, "is masqueraded")
}
