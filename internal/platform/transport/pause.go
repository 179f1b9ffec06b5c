package transport

import (
	"sync"

	"ringlet/internal/core/env"
	"ringlet/internal/core/stall"
	"ringlet/internal/platform/wakeup"
)

// heartbeatMonitor recognizes a pause of this process by a late heartbeat.
type heartbeatMonitor struct {
	mutex sync.Mutex
	stall.Detector
}

// startPauseDetection must precede the transport's goroutines.
func (t *Transport) startPauseDetection() {
	t.pauses.RecordHeartbeat(wakeup.ReadClock())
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
		t.config.Loop.Post(func() {
			if t.lifetime.Err() == nil {
				t.handler.HandleLocalPause(pause)
			}
		})
	}
}
