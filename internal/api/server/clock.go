package server

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/stall"
	"ringlet/internal/platform/wakeup"
)

// probeInterval is also the error of an arrival time on an idle machine.
const probeInterval = 50 * time.Millisecond

// idleReadInterval is the time between the readings of an idle server's clock, and so the part of a pause
// that it can miss. The longest wait for space, probeInterval and this add up to less than the promised 2 s.
const idleReadInterval = wakeup.TickInterval

// maxUnreadTime limits the part of a gap that counts for a request that was not read before it.
// The request may have arrived at the end of the gap, and needs enough time for a grant.
const maxUnreadTime = 600 * time.Millisecond

// arrivalClock estimates when requests arrive, which a Unix stream socket does not record.
//
// While requests arrive or run, a probe goroutine repeatedly sleeps and then queues behind
// all runnable goroutines. Once it runs, the requests that had arrived when it was due have
// been read. So a request that is read now arrived after the last probe was due. On an idle
// server, a reading every idleReadInterval replaces the probe, and starts it if it is late.
//
// The clock stands still while the process is paused, which shows as an api.RequestTimeout in
// which neither the probe nor any request has run. A shorter gap counts toward the deadlines:
// it may be starvation, and a request that arrived during it can still be answered in time.
type arrivalClock struct {
	// getSystemTime is monotonic, and includes pauses.
	getSystemTime func() time.Duration
	// startProbe makes another goroutine call completeProbe after probeInterval.
	startProbe   func()
	runningCount atomic.Int32

	mutex sync.Mutex
	// pauses has a heartbeat for each reading. It is enabled while the probe runs.
	pauses stall.Detector
	// These are times of this clock.
	lastRequestTime, probeDueTime, earliestArrival, minArrival time.Duration
}

func newArrivalClock() *arrivalClock {
	origin := time.Now()
	c := &arrivalClock{getSystemTime: func() time.Duration { return time.Since(origin) }}
	c.pauses.MinGap = api.RequestTimeout
	c.startProbe = func() {
		wakeup.AfterFunc(probeInterval, func() {
			go func() {
				runtime.Gosched()
				c.completeProbe()
			}()
		})
	}
	return c
}

// readWhileIdle returns when ctx ends.
func (c *arrivalClock) readWhileIdle(ctx context.Context) {
	for wakeup.AwaitTick(ctx, idleReadInterval) {
		c.readTime()
	}
}

func (c *arrivalClock) readTimeLocked() time.Duration {
	systemTime := c.getSystemTime()
	gap := c.pauses.MeasureGap(systemTime)
	pause := c.pauses.RecordHeartbeat(systemTime)
	now := c.pauses.GetActiveTime()
	if pause == 0 && gap > maxUnreadTime {
		c.minArrival = now - maxUnreadTime
	}
	if delay := gap - idleReadInterval; delay > probeInterval && delay < api.RequestTimeout {
		c.startProbingLocked(now - delay)
	}
	return now
}

// startProbingLocked does nothing unless the server is idle.
func (c *arrivalClock) startProbingLocked(earliestArrival time.Duration) {
	if !c.pauses.IsEnabled {
		c.pauses.IsEnabled = true
		c.earliestArrival, c.probeDueTime = earliestArrival, c.pauses.GetActiveTime()+probeInterval
		c.startProbe()
	}
}

// readTime returns the clock's time, and the total duration of the pauses that it omits.
func (c *arrivalClock) readTime() (now, pausedTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now = c.readTimeLocked()
	return now, c.pauses.GetTotalStall()
}

// estimateArrival returns the earliest time at which the input that was just read can have arrived.
func (c *arrivalClock) estimateArrival() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordRequestLocked()
	return max(c.earliestArrival, c.minArrival)
}

func (c *arrivalClock) recordRequestLocked() {
	c.lastRequestTime = c.readTimeLocked()
	c.startProbingLocked(c.lastRequestTime)
}

// beginRequest makes the clock notice pauses until endRequest.
func (c *arrivalClock) beginRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCount.Add(1)
	c.recordRequestLocked()
}

func (c *arrivalClock) endRequest() { c.runningCount.Add(-1) }

// completeProbe starts the next probe, unless the server is idle and the machine is not starved.
func (c *arrivalClock) completeProbe() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readTimeLocked()
	isLate, hasRecentRequest := now-c.probeDueTime > probeInterval/2, now-c.lastRequestTime < probeInterval/2
	c.earliestArrival, c.probeDueTime = min(c.probeDueTime, now), now+probeInterval
	c.pauses.IsEnabled = c.runningCount.Load() > 0 || isLate || hasRecentRequest
	if c.pauses.IsEnabled {
		c.startProbe()
	}
}
