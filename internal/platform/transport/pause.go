package transport

import (
	"sync"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/wakeup"
)

// pauseDetector recognizes a pause of this process by a late heartbeat.
type pauseDetector struct {
	mutex       sync.Mutex
	heartbeatAt time.Time
}

// detectPause posts each pause once. Whichever goroutine runs first after the
// pause does that, so the report precedes the events of all others.
func (t *Transport) detectPause(isTick bool) {
	t.pauses.mutex.Lock()
	defer t.pauses.mutex.Unlock()
	elapsed := time.Since(t.pauses.heartbeatAt)
	wasPaused := elapsed >= env.MinPauseDuration
	if wasPaused || (isTick && elapsed >= env.HeartbeatInterval-wakeup.TickInterval/2) {
		t.pauses.heartbeatAt = t.pauses.heartbeatAt.Add(elapsed)
	}
	if wasPaused {
		t.config.Loop.Post(func() {
			if t.lifetime.Err() == nil {
				t.handler.HandleLocalPause(elapsed)
			}
		})
	}
}
