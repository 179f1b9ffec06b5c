package request_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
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

// startWithLostOrders starts a request that needs a grant, and drops all orders.
func startWithLostOrders(t *testing.T, caller request.Caller) (f *fixture, outcome *reply) {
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
	return f, outcome
}

func TestStarvedHostAsksEachCallerToRepeatItsRequest(t *testing.T) {
	for _, caller := range []request.Caller{queuedCaller{}, nil} {
		f, outcome := startWithLostOrders(t, caller)
		f.hosts[0].Stall(request.Timeout)
		f.cluster.RunFor(request.Timeout + time.Millisecond)
		failure := api.ConvertError(view.ConvertRequestError(outcome.Err))
		require.Equal(t, api.NotReady, failure.Code)
		require.Equal(t, advice.CauseGrantPending, failure.Cause)
	}
}

func TestStarvedRequestKeepsTimeForItsSync(t *testing.T) {
	f, outcome := startWithLostOrders(t, nil)
	f.hosts[0].Stall(1200 * time.Millisecond)
	f.cluster.InterceptMessage = nil
	require.True(t, f.cluster.RunUntil(request.Timeout, func() bool { return len(f.syncs) > 0 || outcome.IsDone }))
	require.NoError(t, outcome.Err)
	require.GreaterOrEqual(t, f.syncs[0].deadline-f.Now(), request.Timeout/2)
	f.endAllSyncs()
	require.Equal(t, newSuccess("web"), outcome)
}

// The event loop skips a request whose deadline has passed, so it may never learn that any waits.
func TestRequestThatTheEventLoopHasNotSeenIsRepeated(t *testing.T) {
	f := newFixture(t)
	host := f.hosts[0]
	f.cluster.InterceptMessage = func(*simulator.Message) {}
	host.AllocateMany(refilltest.CountFree(host))
	f.isLoopBlocked = true
	outcome := f.startAllocation(request.Allocation{ID: "web"})
	f.cluster.RunFor(f.waits[0].deadline - f.Now())
	f.waits[0].done(request.ErrLoopTimeout)
	require.ErrorIs(t, outcome.Err, request.ErrGrantPending)
}
