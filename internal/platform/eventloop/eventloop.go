// Package eventloop implements env.Loop with one goroutine and the system's
// monotonic clock. An idle loop uses no CPU.
package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/wakeup"
)

// Loop runs callbacks one at a time, from two FIFO queues. A callback of Post may overtake
// those of PostBulk, but never the reverse. While both queues have a backlog, each gets half of the time.
type Loop struct {
	origin     time.Time
	wake       chan struct{}
	stopped    chan struct{}
	isStopping atomic.Bool

	mutex                  sync.Mutex
	urgentQueue, bulkQueue []func()
}

// Start returns a running loop.
func Start() *Loop {
	loop := &Loop{origin: time.Now(), wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	go loop.runCallbacks()
	return loop
}

// Stop waits for the running callback and discards all others. It must not be
// called on the loop.
func (l *Loop) Stop() {
	l.isStopping.Store(true)
	wakeup.SendSignal(l.wake)
	<-l.stopped
}

// Stopped returns a channel that is closed once no further callback will run.
func (l *Loop) Stopped() <-chan struct{} { return l.stopped }

// Now implements env.Loop.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// ToSystemTime converts a result of Now, without reading a clock.
func (l *Loop) ToSystemTime(loopTime time.Duration) time.Time { return l.origin.Add(loopTime) }

// Post implements env.Loop.
func (l *Loop) Post(callback func()) { l.enqueueCallback(&l.urgentQueue, callback) }

// PostBulk is Post for work that no local request waits for.
func (l *Loop) PostBulk(callback func()) { l.enqueueCallback(&l.bulkQueue, callback) }

// AfterFunc implements env.Loop. It uses PostBulk, so that no timeout overtakes a reply that arrived in time.
func (l *Loop) AfterFunc(delay time.Duration, callback func()) env.Timer {
	return startTimer(l.PostBulk, delay, callback)
}

// WithUrgentTimers returns the same loop with an AfterFunc that uses Post.
func (l *Loop) WithUrgentTimers() env.Loop { return urgentLoop{l} }

type urgentLoop struct{ *Loop }

func (l urgentLoop) AfterFunc(delay time.Duration, callback func()) env.Timer {
	return startTimer(l.Post, delay, callback)
}

func (l *Loop) enqueueCallback(queue *[]func(), callback func()) {
	if l.isStopping.Load() {
		return
	}
	l.mutex.Lock()
	*queue = append(*queue, callback)
	l.mutex.Unlock()
	wakeup.SendSignal(l.wake)
}

func (l *Loop) runCallbacks() {
	defer close(l.stopped)
	var urgent, bulk []func()
	// bulkIndex is the first callback of bulk that has not run.
	for bulkIndex := 0; !l.isStopping.Load(); {
		isDrained := bulkIndex == len(bulk)
		l.mutex.Lock()
		urgent, l.urgentQueue = l.urgentQueue, urgent[:0]
		if isDrained {
			bulk, l.bulkQueue, bulkIndex = l.bulkQueue, bulk[:0], 0
		}
		l.mutex.Unlock()
		if len(urgent)+len(bulk) == 0 {
			<-l.wake
			continue
		}
		startTime := l.Now()
		l.runUntil(urgent, env.DistantFuture)
		endTime := l.Now()
		bulkIndex += l.runUntil(bulk[bulkIndex:], endTime+(endTime-startTime))
	}
}

// runUntil runs callbacks until one ends at deadline or later, and returns how many have run.
func (l *Loop) runUntil(callbacks []func(), deadline time.Duration) (count int) {
	for count < len(callbacks) && !l.isStopping.Load() && (count == 0 || l.Now() < deadline) {
		callback := callbacks[count]
		callbacks[count] = nil
		count++
		callback()
	}
	return count
}

type timer struct {
	system wakeup.Timer
	// callback is nil after Stop, since the system timer may already have posted it.
	callback func()
}

// startTimer needs no system timer for a delay of 0, and so no second thread, which a saturated machine runs late.
func startTimer(post func(func()), delay time.Duration, callback func()) *timer {
	pending := &timer{callback: callback}
	if delay <= 0 {
		post(pending.runCallback)
	} else {
		pending.system = wakeup.AfterFunc(delay, func() { post(pending.runCallback) })
	}
	return pending
}

func (t *timer) Stop() {
	if t.system != nil {
		t.system.Stop()
	}
	t.callback = nil
}

func (t *timer) runCallback() {
	if t.callback != nil {
		t.callback()
	}
}
