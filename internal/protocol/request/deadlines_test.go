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

// starvingCaller lets stall pass at each check of its connection.
type starvingCaller struct {
	*timedCaller
	stall time.Duration
}

func (c starvingCaller) IsDisconnected() bool {
	c.cluster.RunFor(c.stall)
	return false
}

// K17: starts that had an address failed with storage_failed, after a wait of 40 ms for the disk.
func TestARequestThatIsStarvedAfterItWasReadKeepsTimeForItsSync(t *testing.T) {
	f := newFixture(t)
	f.startAllocation(request.Allocation{ID: "web", Caller: starvingCaller{&timedCaller{fixture: f, arrival: f.Now()}, request.Timeout}})
	require.Equal(t, request.Timeout/2, f.syncs[0].deadline-f.Now())
}

func TestTheDeadlineOfAReleaseRunsFromItsArrival(t *testing.T) {
	f := newFixture(t)
	origin := &timedCaller{fixture: f, arrival: f.Now() - request.Timeout/4}
	f.startRelease("existing", origin)
	require.Equal(t, origin.arrival+request.Timeout, f.syncs[0].deadline)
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

func TestAWaitForABlockedEventLoopLeavesTimeForALateReply(t *testing.T) {
	const promisedRefusalTime, replyDelay = 2 * time.Second, 500 * time.Millisecond
	for name, describeRequest := range map[string]func(*fixture) request.Allocation{
		"space": func(f *fixture) request.Allocation { return f.describePeerClaim(t, nil) },
		"scan": func(*fixture) request.Allocation {
			return request.Allocation{ID: "sandbox", Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: 2}}}
		},
		"verification": func(f *fixture) request.Allocation {
			f.hosts[0].Reboot()
			f.attachNode()
			return request.Allocation{ID: "web"}
		},
	} {
		f := newFixture(t)
		f.startAllocation(request.Allocation{ID: "sandbox", Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: 1}}})
		f.endAllSyncs()
		allocation := describeRequest(f)
		origin := &timedCaller{fixture: f, arrival: f.Now() - 300*time.Millisecond}
		allocation.Caller, f.isLoopBlocked = origin, true
		outcome := f.startAllocation(allocation)
		require.Len(t, f.waits, 1, name)
		require.LessOrEqual(t, f.waits[0].deadline-origin.arrival+replyDelay, promisedRefusalTime, name)
		f.waits[0].done(request.ErrLoopTimeout)
		require.Error(t, outcome.Err, name)
	}
}

func TestAVerificationTimeoutUsesThePublishedState(t *testing.T) {
	f := newFixture(t)
	f.hosts[0].Reboot()
	f.attachNode()
	f.isLoopBlocked = true
	refused, served := f.startPut("existing"), f.startPut("existing")
	f.waits[0].done(request.ErrLoopTimeout)
	require.ErrorIs(t, refused.Err, allocator.ErrNotReady)
	require.ErrorContains(t, refused.Err, "rebooted")
	require.True(t, f.cluster.RunUntil(time.Minute, func() bool { return !f.node.IsVerifying() }))
	f.waits[1].done(request.ErrLoopTimeout)
	f.endAllSyncs()
	require.Equal(t, newSuccess("existing"), served)
}

func TestAReleaseAfterAPauseGetsTheRemainingTimeOnce(t *testing.T) {
	for _, expected := range []error{nil, errDisk} {
		f := newFixture(t)
		f.startPut("web")
		f.endAllSyncs()
		origin := &timedCaller{fixture: f, arrival: f.Now()}
		outcome := f.startRelease("web", origin)
		origin.pausedTime = 10 * time.Second
		origin.arrival += origin.pausedTime
		f.cluster.RunFor(origin.pausedTime + request.Timeout/4)
		f.endSync(errDisk)
		require.Len(t, f.syncs, 1)
		require.Equal(t, origin.arrival+request.Timeout, f.syncs[0].deadline)
		f.endSync(expected)
		require.Empty(t, f.syncs)
		require.True(t, outcome.IsDone)
		require.Equal(t, expected, outcome.Err)
	}
}
