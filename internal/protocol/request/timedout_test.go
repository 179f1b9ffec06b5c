package request_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/request"
)

// An event loop that runs late finds the requests that have timed out at the head of its queue.
func TestRequestThatHasTimedOutTakesNoGrantedAddress(t *testing.T) {
	f := newFixture(t)
	allowed := f.hosts[1].Node.Allocator.CopySpace().Ready
	f.lateStarts = new([]func())
	require.ErrorIs(t, f.startAllocation(request.Allocation{ID: "timed-out", Allowed: allowed}).Err, request.ErrLoopTimeout)
	enqueueTimedOut, createdCount := (*f.lateStarts)[0], f.node.Allocator.Counts().Created
	f.lateStarts = nil
	var waiting *reply
	f.hosts[0].RunOnLoop("late requests", func() {
		enqueueTimedOut()
		waiting = f.startAllocation(request.Allocation{ID: "waiting", Allowed: allowed})
	})
	f.cluster.RunFor(request.Timeout)
	f.endAllSyncs()
	require.Equal(t, newSuccess("waiting"), waiting)
	require.Equal(t, createdCount+1, f.node.Allocator.Counts().Created)
}
