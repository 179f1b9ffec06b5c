package refill_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestClaimAndLeaveTriggerTheDeletionOfFlows(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4)
	local := cluster.Hosts[3].Node.Allocator
	offsets := local.CopySpace().Ready.ToArray()[:2]
	var deleted []block.Offset
	local.SetFlowDeleter(func(held *block.Set, done func()) {
		for _, offset := range held.ToArray() {
			require.Equal(t, 1, local.CountOwned(block.NewSpan(offset, offset+1)))
			local.SetFlowHold(offset, false)
			deleted = append(deleted, offset)
		}
		done()
	})
	for _, offset := range offsets {
		local.SetFlowHold(offset, true)
	}
	require.NoError(t, cluster.Hosts[0].Claim(offsets[0]).Wait().Err)
	require.Equal(t, offsets[:1], deleted)
	require.NoError(t, cluster.Hosts[3].Leave().Wait().Err)
	require.Equal(t, offsets, deleted)
}

// replaceContainers releases 30 addresses of a full block on one host, whose flows take deletionTime.
// It returns the errors of the 30 starts that follow on the other hosts.
func replaceContainers(t *testing.T, deletionTime time.Duration) (err error) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/23", 16)
	donor, others := cluster.Hosts[0], cluster.Hosts[1:]
	donor.Kernel.FlowDeletionTime = deletionTime
	donor.AllocateMany(512)
	cluster.RunFor(refilltest.SettleTime)
	require.Zero(t, donor.AllocateMany(1))
	for _, id := range donor.ListContainers()[:2*len(others)] {
		require.NoError(t, donor.Release(id).Wait().Err)
	}
	cluster.RunFor(300 * time.Millisecond)
	var calls []*simulator.Call[block.Offset]
	for _, host := range others {
		calls = append(calls, host.AllocateNext(), host.AllocateNext())
	}
	for _, call := range calls {
		err = errors.Join(err, call.Wait().Err)
		require.Greater(t, call.Latency, deletionTime/2, "the start waits for the deletion")
	}
	return err
}

func TestStartsOnOtherHostsWaitForOneDeletionOfFlows(t *testing.T) {
	require.NoError(t, replaceContainers(t, time.Second))
}

func TestStartsOnOtherHostsOutlastASlowDeletionOfFlows(t *testing.T) {
	knownbug.ExpectFailure(t, "N669", replaceContainers(t, 2*time.Second), "no reachable host has granted one")
}

func TestOrdersDuringADeletionOfFlowsSelectOtherAddresses(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4)
	donor := cluster.Hosts[0]
	donor.AllocateMany(256)
	local, waiting, deletionCount := donor.Node.Allocator, block.NewSet(), 0
	local.SetFlowDeleter(func(held *block.Set, _ func()) {
		require.True(t, waiting.CopyIntersection(held).IsEmpty(), "two transfers wait for one address")
		waiting.Or(&held.Bitmap)
		deletionCount++
	})
	for _, offset := range local.CopySpace().Owned.ToArray() {
		local.SetFlowHold(offset, true)
	}
	donor.ReleaseAll()
	for _, host := range cluster.Hosts[1:] {
		host.AllocateNext()
	}
	cluster.RunFor(refilltest.SettleTime)
	require.Greater(t, deletionCount, 1)
}

func TestLeaveWaitsForTheDeletionOfFlows(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4)
	host := cluster.Hosts[3]
	host.Kernel.FlowDeletionTime = time.Second
	require.Equal(t, 5, host.AllocateMany(5))
	host.ReleaseAll()
	call := host.Leave().Wait()
	require.NoError(t, call.Err)
	require.GreaterOrEqual(t, call.Latency, host.Kernel.FlowDeletionTime)
}
