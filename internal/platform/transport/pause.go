package transport

import (
	"sync"
	"time"

	"ringlet/internal/core/env"
)

// pauseDetector recognizes a pause of this process by a late heartbeat.
type pauseDetector struct {
	mutex       sync.Mutex
	heartbeatAt time.Time
}

// detectPause posts each pause once. Whichever goroutine runs first after the
// pause does that, so the report precedes the events of all others.
func (t *Transport) detectPause(isHeartbeat bool) {
	t.pauses.mutex.Lock()
	defer t.pauses.mutex.Unlock()
	elapsed := time.Since(t.pauses.heartbeatAt)
	wasPaused := elapsed >= env.MinPauseDuration
	if wasPaused || isHeartbeat {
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
