package transport

import (
	"sync"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/stall"
	"ringlet/internal/platform/wakeup"
)

// heartbeatMonitor recognizes a pause of this process by a late heartbeat.
type heartbeatMonitor struct {
	mutex sync.Mutex
	stall.Detector
	// unreportedCount is the number of pauses whose report waits for the event loop.
	unreportedCount int
	// acceptsAt is the clock time at which the delay of DelayAccepts ends.
	acceptsAt time.Duration
	// delayChanged is signaled after each change of these two.
	delayChanged chan struct{}
}

// startPauseDetection must precede the transport's goroutines.
func (t *Transport) startPauseDetection() {
	t.pauses.RecordHeartbeat(wakeup.ReadClock())
	t.pauses.delayChanged = make(chan struct{}, 1)
	t.pauses.MinGap, t.pauses.IsEnabled = env.MinPauseDuration, true
}

// detectPause posts each pause once. Whichever goroutine runs first after the
// pause does that, so the report precedes the events of all others.
func (t *Transport) detectPause(isTick bool) {
	t.pauses.mutex.Lock()
	defer t.pauses.mutex.Unlock()
	now := wakeup.ReadClock()
	pause := t.pauses.MeasureStall(now)
	if pause > 0 || (isTick && t.pauses.MeasureGap(now) >= env.HeartbeatInterval-wakeup.TickInterval/2) {
		t.pauses.RecordHeartbeat(now)
	}
	if pause > 0 {
		t.pauses.unreportedCount++
		t.config.Loop.Post(func() {
			if t.lifetime.Err() == nil {
				t.handler.HandleLocalPause(pause)
			}
			t.pauses.updateDelay(func() { t.pauses.unreportedCount-- })
		})
	}
}

// DelayAccepts implements env.AcceptDelayer.
func (t *Transport) DelayAccepts(duration time.Duration) {
	t.pauses.updateDelay(func() { t.pauses.acceptsAt = wakeup.ReadClock() + duration })
}

func (m *heartbeatMonitor) updateDelay(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
	wakeup.SendSignal(m.delayChanged)
}

// awaitAcceptDelay also waits for the report of a pause, because its handler may call DelayAccepts.
func (t *Transport) awaitAcceptDelay() {
	t.detectPause(false)
	for t.lifetime.Err() == nil {
		t.pauses.mutex.Lock()
		delay := t.pauses.acceptsAt - wakeup.ReadClock()
		if t.pauses.unreportedCount > 0 {
			delay = env.IdleTimeout
		}
		t.pauses.mutex.Unlock()
		if delay <= 0 {
			return
		}
		select {
		case <-t.lifetime.Done():
		case <-t.pauses.delayChanged:
		case <-time.After(delay):
		}
	}
}
