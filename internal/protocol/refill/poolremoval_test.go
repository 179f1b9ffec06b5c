package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The removal resets the pool's count of allocations, and the market can size an order before it closes.
func TestRemovalOfAPoolDoesNotRaiseItsStartRate(t *testing.T) {
	const startCount = 3
	cluster := newPoolCluster(t, 4, "")
	host := cluster.Hosts[0]
	require.Equal(t, startCount, host.AllocateManyFrom(poolName, startCount))
	host.ReleaseAll()
	cluster.RunFor(time.Second)
	countRecentStarts := host.Node.Refill.FindRecentStartCounter(poolName)
	require.Positive(t, countRecentStarts())
	require.NoError(t, host.RemovePool(poolName).Wait().Err)
	require.Nil(t, host.Node.Replica.Plan().FindPool(poolName))
	require.InDelta(t, 0, countRecentStarts(), startCount)
}
