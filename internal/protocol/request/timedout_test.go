package request_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/simulator"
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

// stallingDriver times out each wait after the event loop has begun it.
type stallingDriver struct{ *fixture }

func (stallingDriver) Await(_ time.Duration, start func(finish func()), done func(error)) {
	start(func() {})
	done(request.ErrLoopTimeout)
}

func TestLateEventLoopDoesNotHideAKnownCause(t *testing.T) {
	f := &fixture{cluster: simulator.NewForTest(t, simulator.Options{})}
	f.hosts = f.cluster.AddHosts("a", 1)
	f.cluster.RunFor(time.Minute)
	for _, cause := range []error{allocator.ErrNotReady, allocator.ErrNoSpace} {
		f.attachNode()
		var replies []*reply
		for _, driver := range []request.Driver{f, stallingDriver{f}} {
			f.Path = request.NewPath(f.node, driver)
			f.hosts[0].RunOnLoop("request", func() {
				replies = append(replies, f.startAllocation(request.Allocation{ID: "web", Allowed: block.NewSet()}))
			})
			f.cluster.RunFor(request.Timeout)
		}
		require.ErrorIs(t, replies[0].Err, cause)
		require.ErrorIs(t, replies[1].Err, request.ErrLoopTimeout)
		require.ErrorContains(t, replies[1].Err, replies[0].Err.Error())
		if errors.Is(cause, allocator.ErrNotReady) {
			f.cluster.Bootstrap()
		}
	}
}
