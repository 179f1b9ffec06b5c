package cleanup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestAddressLeavesTheHostOnlyAfterItsFlows(t *testing.T) {
	for transferDelay, expectedWait := range map[time.Duration]time.Duration{dumpDuration / 4: 3 * dumpDuration / 4, 2 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			queue, local := newFlowFixture(t, 100)
			table, span := startSimulatedTable(t, queue), block.NewSpan(2, 4)
			time.Sleep(transferDelay)
			require.False(t, local.Relinquish(span))
			startTime, hasLeft := time.Now(), make(chan bool)
			local.EndFlowHolds(block.NewSet(span), func() { hasLeft <- local.Relinquish(span) })
			require.True(t, <-hasLeft)
			flows, _ := table.addFlows()
			require.Empty(t, flows)
			require.Equal(t, expectedWait, time.Since(startTime))
		})
	}
}
