package refill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowGrantLeavesAWaitingRequestTimeForRetries(t *testing.T) {
	budget := retryBudget{mayHedge: true}
	budget.recordGrant(5*time.Second, true)
	require.Greater(t, budget.computeTimeout(true), RequestTimeout)
	budget.hasWaiters = true
	require.Less(t, budget.computeTimeout(true), RequestTimeout/4)
}

func TestTimeoutFollowsTheShareOfUnansweredOrders(t *testing.T) {
	budget := retryBudget{mayHedge: true}
	for range 10 {
		budget.recordTimeout(false)
	}
	require.Equal(t, exportTimeout, budget.computeTimeout(false))
	budget.recordTimelyAnswer()
	require.Greater(t, budget.computeTimeout(false), 4*minHedgeTimeout)
	for range 10 {
		budget.recordTimelyAnswer()
	}
	require.InEpsilon(t, minHedgeTimeout, budget.computeTimeout(false), 0.01)
}
