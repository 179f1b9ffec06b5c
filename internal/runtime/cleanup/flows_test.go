package cleanup

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/testing/knownbug"
)

type discardingAppender struct{}

func (discardingAppender) Append(env.EntryKind, []byte) uint64 { return 0 }

// newFlowFixture has freeCount free addresses, of which offset 2 has the flows of the ID "old".
func newFlowFixture(t *testing.T, freeCount block.Offset) (*Queue, *allocator.Allocator) {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	loop := eventloop.Start()
	t.Cleanup(loop.Stop)
	local := allocator.New(addresses, 0, loop, discardingAppender{})
	local.SetMode(allocator.Open)
	local.Adopt(block.NewSpan(2, 2+freeCount))
	queue := &Queue{local: local, config: Config{OwnsNetworkNamespace: true}}
	queue.flows.addOwner(2, "old")
	return queue, local
}

func TestFlowsEndEarlyOnlyOnANearlyFullHost(t *testing.T) {
	for freeCount, expectedRetention := range map[block.Offset]time.Duration{1: 4 * time.Second, 100: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			queue, local := newFlowFixture(t, freeCount)
			flows := &queue.flows
			time.Sleep(expectedRetention)
			require.Empty(t, flows.selectDueOwners(local))
			time.Sleep(flowCheckInterval)
			require.Len(t, flows.selectDueOwners(local), 1)
		})
	}
}

func TestImmediateReuseDoesNotWaitForAConntrackDump(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, local := newFlowFixture(t, 1)
		flows := &queue.flows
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
		queue.AwaitFlowDeletion(allocation, startTime.Add(FlowDeletionTimeout))
		if elapsed := time.Since(startTime); elapsed > 10*time.Millisecond {
			err = fmt.Errorf("the request waited for %s, expected at most 10ms", elapsed)
		}
		knownbug.ExpectFailure(t, "N236", err, "the request waited for 200ms")
	})
}
