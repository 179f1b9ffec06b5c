package refill_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/testing/simulator"
)

func TestClaimsAreBatchedPerOwner(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/21", 2, 2)
	calls := map[block.Offset]*simulator.Call[block.Offset]{}
	for offset := block.Offset(2); offset < 2047; offset += 3 {
		calls[offset] = cluster.Hosts[0].Claim(offset)
	}
	cluster.RunFor(refill.RequestTimeout)
	for offset, call := range calls {
		require.NoError(t, call.Err)
		require.Equal(t, offset, call.Result)
	}
	require.EqualValues(t, 3, cluster.SumCounters()["supply.claim_requests_sent"])
}

func TestImportMovesOnlyTheClaimedAddresses(t *testing.T) {
	cluster := startImportingCluster(t, "10.32.0.0/22", 4, 3)
	joiner := cluster.AddHost("a")
	cluster.RunFor(settleTime)
	require.Zero(t, claimScattered(t, cluster))
	requireQuiescence(t, cluster)
	require.Zero(t, cluster.SumCounters()["supply.requests_sent"])
	require.Zero(t, countFree(joiner))

	require.NoError(t, cluster.Hosts[0].Node.FinishImport())
	cluster.RunFor(settleTime)
	require.Positive(t, countFree(joiner))
	cluster.RequireFullAllocation(joiner)
}

func TestConcurrentClaimsHaveOneWinnerThatTheErrorsName(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/24", 3, 3)
	offset := findLowestFree(cluster.Hosts[0]) + 5
	var calls []*simulator.Call[block.Offset]
	for _, host := range cluster.Hosts[1:] {
		calls = append(calls, host.Claim(offset))
	}
	cluster.RunFor(refill.RequestTimeout)
	winners := cluster.FilterHosts(func(host *simulator.Host) bool { return host.CountContainers() > 0 })
	require.Len(t, winners, 1)
	for index, call := range calls {
		if cluster.Hosts[index+1] != winners[0] {
			require.ErrorIs(t, call.Err, allocator.ErrAddressInUse)
			require.ErrorContains(t, call.Err, fmt.Sprintf("%q on host %q", winners[0].ListContainers()[0], winners[0]))
		}
	}
}

func TestClaimFromUnreachableOwnerNamesIt(t *testing.T) {
	cluster := startCluster(t, "10.32.0.0/24", 3)
	owner := cluster.Hosts[2]
	offset := findLowestFree(owner)
	cluster.Isolate(owner)
	call := cluster.Hosts[0].Claim(offset).Wait()
	require.ErrorIs(t, call.Err, allocator.ErrNotOwned)
	require.ErrorContains(t, call.Err, `"a-2"`)
	require.LessOrEqual(t, call.Latency, refill.RequestTimeout)
	cluster.Heal()
	cluster.RunFor(settleTime)
	require.NoError(t, cluster.Hosts[0].Claim(offset).Wait().Err)
}
