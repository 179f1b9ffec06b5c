package request_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/request"
)

// timedCaller implements request.TimedCaller in the fixture's virtual time.
type timedCaller struct {
	*fixture
	arrival, pausedTime time.Duration
	isDisconnected      bool
}

func (c *timedCaller) IsDisconnected() bool { return c.isDisconnected }

func (c *timedCaller) MeasureDelays() (latency, totalPausedTime time.Duration) {
	return c.Now() - c.arrival, c.pausedTime
}

// describePeerClaim returns a request for a free address of the second host.
func (f *fixture) describePeerClaim(t *testing.T, origin request.Caller) request.Allocation {
	require.NoError(t, f.hosts[1].Allocate("peer").Wait().Err)
	held, _ := f.hosts[1].Node.Allocator.LookupID("peer")
	return request.Allocation{ID: "web", IsClaim: true, Offset: held.Offset + 5, Caller: origin}
}

func TestTheDeadlineRunsFromTheArrival(t *testing.T) {
	f := newFixture(t)
	origin := &timedCaller{fixture: f}
	claim := f.describePeerClaim(t, origin)
	f.hosts[1].Pause()
	origin.arrival = f.Now() - 1300*time.Millisecond
	outcome := f.startAllocation(claim)
	f.cluster.RunFor(origin.arrival + request.Timeout - f.Now())
	require.ErrorIs(t, outcome.Err, allocator.ErrNotOwned)
}

func TestATimeoutDuringAPauseIsNoRefusal(t *testing.T) {
	f := newFixture(t)
	origin := &timedCaller{fixture: f, arrival: f.Now()}
	outcome := f.startAllocation(request.Allocation{ID: "web", Caller: origin})
	origin.pausedTime = 10 * time.Second
	f.endSync(errDisk)
	f.endAllSyncs()
	require.Equal(t, newSuccess("web"), outcome)
}

func TestARequestThatFailsAfterAPauseLeavesNoAllocation(t *testing.T) {
	for expected, interrupt := range map[error]func(*timedCaller){
		request.ErrDisconnected: func(origin *timedCaller) { origin.isDisconnected = true },
		request.ErrSuperseded:   func(origin *timedCaller) { origin.startRelease("web", nil) },
	} {
		f := newFixture(t)
		origin := &timedCaller{fixture: f, arrival: f.Now()}
		outcome := f.startAllocation(request.Allocation{ID: "web", Caller: origin})
		origin.pausedTime = 10 * time.Second
		interrupt(origin)
		f.endSync(errDisk)
		f.endAllSyncs()
		require.ErrorIs(t, outcome.Err, expected)
		require.False(t, f.isAllocated("web"))
	}
}

func TestAQueuedRequestKeepsTimeForItsSync(t *testing.T) {
	for queueTime, expected := range map[time.Duration]time.Duration{0: request.Timeout, request.Timeout / 4: request.Timeout * 3 / 4, 2 * request.Timeout: request.Timeout / 2} {
		f := newFixture(t)
		f.startAllocation(request.Allocation{ID: "web", Caller: &timedCaller{fixture: f, arrival: f.Now() - queueTime}})
		require.Equal(t, expected, f.syncs[0].deadline-f.Now(), "after %s in the queue", queueTime)
	}
}

func TestASyncAfterAPauseGetsTheRemainingTimeOnce(t *testing.T) {
	f := newFixture(t)
	origin := &timedCaller{fixture: f, arrival: f.Now()}
	outcome := f.startAllocation(request.Allocation{ID: "web", Caller: origin})
	origin.pausedTime = 10 * time.Second
	origin.arrival += origin.pausedTime
	f.cluster.RunFor(origin.pausedTime + request.Timeout/4)
	f.endSync(errDisk)
	require.Equal(t, origin.arrival+request.Timeout, f.syncs[0].deadline)
	f.endSync(errDisk)
	f.endAllSyncs()
	require.ErrorIs(t, outcome.Err, errDisk)
}
