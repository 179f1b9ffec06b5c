package claims_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func TestClaimsAreBatchedPerOwner(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/21", 2, 2)
	calls := map[block.Offset]*simulator.Call[block.Offset]{}
	for offset := block.Offset(2); offset < 2047; offset += 3 {
		calls[offset] = cluster.Hosts[0].Claim(offset)
	}
	cluster.RunFor(refill.RequestTimeout)
	for offset, call := range calls {
		require.NoError(t, call.Err)
		require.Equal(t, offset, call.Result)
	}
	require.EqualValues(t, 3, cluster.SumCounters()["claims.batches_sent"])
}

func TestImportMovesOnlyTheClaimedAddresses(t *testing.T) {
	cluster := startImportingCluster(t, "10.32.0.0/22", 4, 3)
	joiner := cluster.AddHost("a")
	cluster.RunFor(refilltest.SettleTime)
	require.Zero(t, claimScattered(t, cluster))
	refilltest.RequireQuiescence(t, cluster)
	require.Zero(t, cluster.SumCounters()["refill.requests_sent"])
	require.Zero(t, refilltest.CountFree(joiner))

	require.NoError(t, cluster.Hosts[0].FinishImport().Wait().Err)
	cluster.RunFor(refilltest.SettleTime)
	require.Positive(t, refilltest.CountFree(joiner))
	cluster.RequireFullAllocation(joiner)
}

func TestConcurrentClaimsHaveOneWinnerThatTheErrorsName(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3, 3)
	offset := refilltest.FindLowestFree(cluster.Hosts[0]) + 5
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
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	owner := cluster.Hosts[2]
	offset := refilltest.FindLowestFree(owner)
	cluster.Isolate(owner)
	call := cluster.Hosts[0].Claim(offset).Wait()
	require.ErrorIs(t, call.Err, allocator.ErrNotOwned)
	require.ErrorContains(t, call.Err, `"a-2"`)
	require.LessOrEqual(t, call.Latency, refill.RequestTimeout)
	cluster.Heal()
	cluster.RunFor(refilltest.SettleTime)
	require.NoError(t, cluster.Hosts[0].Claim(offset).Wait().Err)
}

// startImportingCluster is refilltest.StartCluster for a cluster that accepts only claims.
func startImportingCluster(t testing.TB, cidr string, siteSizes ...int) *simulator.Cluster {
	cluster := refilltest.NewCluster(t, cidr, siteSizes...)
	cluster.RunFor(time.Second)
	cluster.Hosts[0].Node.Founder.Init(bootstrap.InitOptions{NeedsImport: true}, func(_ bootstrap.InitResult, err error) { require.NoError(t, err) })
	cluster.RunFor(2 * refilltest.SettleTime)
	return cluster
}

// claimScattered claims every second address on a random host, all at once, and
// repeats each claim that times out. It returns the number of repeats.
func claimScattered(t testing.TB, cluster *simulator.Cluster) (repeatCount int) {
	pendingCount := 0
	var claim func(*simulator.Host, block.Offset)
	claim = func(host *simulator.Host, offset block.Offset) {
		call := host.Claim(offset)
		call.HandleReply = func() {
			if errors.Is(call.Err, allocator.ErrNotOwned) {
				repeatCount++
				claim(host, offset)
				return
			}
			require.NoError(t, call.Err)
			pendingCount--
		}
	}
	for offset := block.Offset(2); offset < cluster.Block.Size()-1; offset += 2 {
		pendingCount++
		claim(cluster.Hosts[cluster.Random.IntN(len(cluster.Hosts))], offset)
	}
	require.True(t, cluster.RunUntil(5*time.Minute, func() bool { return pendingCount == 0 }))
	return repeatCount
}

func BenchmarkImportScatteredAddresses(b *testing.B) {
	for b.Loop() {
		cluster := startImportingCluster(b, "10.32.0.0/18", 48, 32, 16)
		refilltest.MeasureVirtualCost(b, cluster, func() { b.ReportMetric(float64(claimScattered(b, cluster)), "repeats") })
	}
}
