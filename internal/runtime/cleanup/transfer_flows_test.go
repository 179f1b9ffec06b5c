package cleanup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
)

func TestAddressLeavesTheHostOnlyAfterItsFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, local := newFlowFixture(t, 100)
		table := startSimulatedTable(t, queue)
		time.Sleep(2 * time.Second)
		var violation error
		if local.Relinquish(block.NewSpan(2, 3)) {
			if flows, _ := table.addFlows(); len(flows) > 0 {
				violation = fmt.Errorf("the address has left with the flows %v", flows)
			}
		}
		knownbug.ExpectFailure(t, "N546", violation, "has left with the flows")
	})
}
