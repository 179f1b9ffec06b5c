// Package wakeup provides timers and socket I/O that wake one thread of the process, once.
//
// A timer of the Go runtime costs four context switches: the poller wakes twice, because it rounds its timeout to
// milliseconds, and so does the sysmon thread. An ordinary system call also wakes sysmon. See journal/wake-ups.md.
package wakeup

import (
	"context"
	"sync/atomic"
	"time"
)

// TickInterval is the shortest period of an idle daemon's timers. The other periods should be multiples of it.
const TickInterval = 400 * time.Millisecond

// origin is the phase of all ticks. It differs between the daemons of a machine.
var origin = time.Now()

// activeQueue is nil until UseKernelTimer.
var activeQueue atomic.Pointer[timerQueue]

// Timer is the part of *time.Timer that AfterFunc provides.
type Timer interface {
	Stop() (wasPending bool)
	Reset(delay time.Duration) (wasPending bool)
}

// UseKernelTimer moves all later timers of this package to one timerfd. Until then they are
// the runtime's, which the virtual clock of testing/synctest controls.
func UseKernelTimer() error {
	if activeQueue.Load() != nil {
		return nil
	}
	queue, err := startTimerQueue()
	activeQueue.Store(queue)
	return err
}

// AfterFunc calls callback after delay. A callback must not block, because all of them share one goroutine.
func AfterFunc(delay time.Duration, callback func()) Timer {
	if queue := activeQueue.Load(); queue != nil {
		return queue.addTimer(delay, callback)
	}
	return time.AfterFunc(delay, callback)
}

// AwaitTick returns true at the next multiple of interval, or false once ctx has ended.
// All callers whose intervals divide that time share one wake-up.
func AwaitTick(ctx context.Context, interval time.Duration) bool {
	expired := make(chan struct{})
	timer := AfterFunc(ComputeTickDelay(interval), func() { close(expired) })
	defer timer.Stop()
	select {
	case <-expired:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// ReadClock returns the monotonic time since the process started, including its pauses.
func ReadClock() time.Duration { return time.Since(origin) }

// CountTicks returns the number of multiples of TickInterval that have passed.
func CountTicks() int64 { return int64(time.Since(origin) / TickInterval) }

// ComputeTickDelay returns the time until the next multiple of interval, which is positive and at most interval.
func ComputeTickDelay(interval time.Duration) time.Duration {
	// The time since origin is negative on the virtual clock of testing/synctest.
	return interval - (time.Since(origin)%interval+interval)%interval
}
