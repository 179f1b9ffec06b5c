// Package eventloop implements env.Loop with one goroutine and the system's
// monotonic clock. An idle loop uses no CPU.
package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/core/env"
)

// Loop runs callbacks one at a time, in the order in which they were posted.
type Loop struct {
	origin     time.Time
	wake       chan struct{}
	stopped    chan struct{}
	isStopping atomic.Bool

	mutex sync.Mutex
	queue []func()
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
	l.signalWake()
	<-l.stopped
}

// Stopped returns a channel that is closed once no further callback will run.
func (l *Loop) Stopped() <-chan struct{} { return l.stopped }

// Now implements env.Loop.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// ToSystemTime converts a result of Now, without reading a clock.
func (l *Loop) ToSystemTime(loopTime time.Duration) time.Time { return l.origin.Add(loopTime) }

// Post implements env.Loop.
func (l *Loop) Post(callback func()) {
	if l.isStopping.Load() {
		return
	}
	l.mutex.Lock()
	l.queue = append(l.queue, callback)
	l.mutex.Unlock()
	l.signalWake()
}

// AfterFunc implements env.Loop.
func (l *Loop) AfterFunc(delay time.Duration, callback func()) env.Timer {
	pending := &timer{callback: callback}
	pending.system = time.AfterFunc(delay, func() { l.Post(pending.runCallback) })
	return pending
}

func (l *Loop) signalWake() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *Loop) runCallbacks() {
	defer close(l.stopped)
	var batch []func()
	for !l.isStopping.Load() {
		<-l.wake
		l.mutex.Lock()
		batch, l.queue = l.queue, batch[:0]
		l.mutex.Unlock()
		for index, callback := range batch {
			if l.isStopping.Load() {
				return
			}
			batch[index] = nil
			callback()
		}
	}
}

type timer struct {
	system *time.Timer
	// callback is nil after Stop, since the system timer may already have posted it.
	callback func()
}

func (t *timer) Stop() {
	t.system.Stop()
	t.callback = nil
}

func (t *timer) runCallback() {
	if t.callback != nil {
		t.callback()
	}
}
