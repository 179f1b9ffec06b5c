package request_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/view"
	"ringlet/internal/testing/simulator"
)

// queuedCaller has stated its send time.
type queuedCaller struct{}

func (queuedCaller) IsDisconnected() bool { return false }

func (queuedCaller) GetQueueTime() time.Duration { return time.Millisecond }

// startOnStarvedHost starts a request that needs a grant, and stalls the event loop beyond its deadline.
func startOnStarvedHost(t *testing.T, caller request.Caller) (f *fixture, outcome *reply) {
	f = newFixture(t)
	host := f.hosts[0]
	f.cluster.RunFor(refilltest.SettleTime)
	f.cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindOrder {
			message.Deliver()
		}
	}
	host.AllocateMany(refilltest.CountFree(host))
	host.RunOnLoop("request", func() { outcome = f.startAllocation(request.Allocation{ID: "web", Caller: caller}) })
	host.Stall(request.Timeout)
	f.cluster.InterceptMessage = nil
	return f, outcome
}

func TestStarvedHostAsksACallerWithASendTimeToRepeatItsRequest(t *testing.T) {
	f, outcome := startOnStarvedHost(t, queuedCaller{})
	f.cluster.RunFor(request.Timeout + time.Millisecond)
	failure := api.ConvertError(view.ConvertRequestError(outcome.Err))
	require.Equal(t, api.NotReady, failure.Code)
	require.Equal(t, advice.CauseGrantPending, failure.Cause)
}

func TestRequestThatOutlastsItsDeadlineKeepsTimeForItsSync(t *testing.T) {
	f, outcome := startOnStarvedHost(t, nil)
	require.True(t, f.cluster.RunUntil(8*time.Second, func() bool { return len(f.syncs) > 0 || outcome.IsDone }))
	require.NoError(t, outcome.Err)
	require.Greater(t, f.syncs[0].deadline-f.Now(), request.Timeout/4)
	f.endAllSyncs()
	require.Equal(t, newSuccess("web"), outcome)
}

// The event loop skips a request whose deadline has passed, so it may never learn that any waits.
func TestRequestThatTheEventLoopHasNotSeenOutlastsItsDeadline(t *testing.T) {
	f := newFixture(t)
	host := f.hosts[0]
	f.cluster.InterceptMessage = func(*simulator.Message) {}
	host.AllocateMany(refilltest.CountFree(host))
	f.isLoopBlocked = true
	outcome := f.startAllocation(request.Allocation{ID: "web"})
	f.cluster.RunFor(f.waits[0].deadline - f.Now())
	f.waits[0].done(request.ErrLoopTimeout)
	require.False(t, outcome.IsDone, "the request ended with %v", outcome.Err)
	f.waits[1].done(request.ErrLoopTimeout)
	require.ErrorIs(t, outcome.Err, request.ErrLoopTimeout)
}

// N676: the refusal of a repeated request would come after more than 2 s.
func TestOneShortStallAsksNoCallerToRepeatItsRequest(t *testing.T) {
	for stallCount, expected := range map[int]error{1: allocator.ErrNoSpace, 2: request.ErrGrantPending} {
		f := newFixture(t)
		host := f.hosts[0]
		f.cluster.RunFor(refilltest.SettleTime)
		f.cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Kind != messaging.KindOrder {
				message.Deliver()
			}
		}
		host.AllocateMany(refilltest.CountFree(host))
		var outcome *reply
		host.RunOnLoop("request", func() { outcome = f.startAllocation(request.Allocation{ID: "web", Caller: queuedCaller{}}) })
		for range stallCount {
			f.cluster.RunFor(300 * time.Millisecond)
			host.Stall(400 * time.Millisecond / time.Duration(stallCount))
		}
		f.cluster.RunFor(request.Timeout)
		require.ErrorIs(t, outcome.Err, expected)
	}
}
