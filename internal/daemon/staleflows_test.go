package daemon

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/testing/knownbug"
)

// newFlowFixture has freeCount free addresses, of which offset 2 has the flows of the ID "old".
func newFlowFixture(t *testing.T, freeCount block.Offset) (*staleFlows, *allocator.Allocator) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	loop := eventloop.Start()
	t.Cleanup(loop.Stop)
	flows, local := &staleFlows{}, allocator.New(addresses, 0, loop, discardingAppender{})
	local.SetMode(allocator.Open)
	local.Adopt(block.NewSpan(2, 2+freeCount))
	flows.addOwner(2, "old")
	return flows, local
}

func TestFlowsEndEarlyOnlyOnANearlyFullHost(t *testing.T) {
	for freeCount, expectedRetention := range map[block.Offset]time.Duration{1: 4 * time.Second, 100: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			flows, local := newFlowFixture(t, freeCount)
			time.Sleep(expectedRetention)
			require.Empty(t, flows.selectDueOwners(local))
			time.Sleep(flowCheckInterval)
			require.Len(t, flows.selectDueOwners(local), 1)
		})
	}
}

func TestImmediateReuseDoesNotWaitForAConntrackDump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flows, local := newFlowFixture(t, 1)
		allocation, err := local.Allocate(allocator.Request{ID: "new"})
		require.NoError(t, err)
		// The timer simulates the dump of a table with 100,000 flows.
		dump := time.AfterFunc(200*time.Millisecond, func() {
			flows.mutex.Lock()
			defer flows.mutex.Unlock()
			flows.removeOwner(allocation.Offset, flows.byOffset[allocation.Offset])
		})
		defer dump.Stop()
		startTime := time.Now()
		flows.awaitDeletion(allocation, startTime.Add(flowDeletionTimeout))
		if elapsed := time.Since(startTime); elapsed > 10*time.Millisecond {
			err = fmt.Errorf("the request waited for %s, expected at most 10ms", elapsed)
		}
		knownbug.ExpectFailure(t, "N236", err)
	})
}
