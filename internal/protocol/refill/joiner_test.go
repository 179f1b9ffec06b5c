package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
)

func TestIdleJoinerGetsItsReserveRightAfterItsAdmission(t *testing.T) {
	t.Parallel()
	for _, siteSize := range []int{20, 100} {
		cluster := refilltest.StartCluster(t, "10.32.0.0/22", siteSize)
		for range 5 {
			joiner := cluster.AddHost("a")
			require.True(t, cluster.RunUntil(5*time.Second, joiner.IsServing))
			assert.True(t, cluster.RunUntil(10*time.Millisecond, func() bool { return refilltest.CountFree(joiner) > 0 }))
			cluster.RunFor(time.Second)
		}
	}
}
