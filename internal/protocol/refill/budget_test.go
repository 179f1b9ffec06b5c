package refill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowGrantLeavesAWaitingRequestTimeForRetries(t *testing.T) {
	var budget retryBudget
	budget.recordGrant(5*time.Second, true)
	require.Greater(t, budget.computeTimeout(true), RequestTimeout)
	budget.hasWaiters = true
	require.Less(t, budget.computeTimeout(true), RequestTimeout/4)
}

func TestTimeoutFollowsTheShareOfUnansweredOrders(t *testing.T) {
	var budget retryBudget
	for range 10 {
		budget.recordTimeout(false)
	}
	require.Equal(t, exportTimeout, budget.computeTimeout(false))
	budget.recordTimelyAnswer()
	require.Greater(t, budget.computeTimeout(false), 4*minOrderTimeout)
	for range 10 {
		budget.recordTimelyAnswer()
	}
	require.InEpsilon(t, minOrderTimeout, budget.computeTimeout(false), 0.01)
}
