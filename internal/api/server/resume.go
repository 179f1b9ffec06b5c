package server

import (
	"time"

	"ringlet/internal/platform/wakeup"
)

const (
	// For resumeLimitDuration after a pause, at most maxResumedCount new connections await their first reply.
	resumeLimitDuration = 800 * time.Millisecond
	maxResumedCount     = 16
)

// resumeLimit leaves connections in the listener's backlog while the first requests after a pause still run.
//
// Those wait for space, and so for the host's new links. The runtime runs goroutines in turn, so on a saturated machine
// each step of a handshake would wait for hundreds of further requests to be read. See journal/overload-at-1800.md.
type resumeLimit struct {
	clock *arrivalClock
	// permits has an element for each connection that counts toward maxResumedCount.
	permits chan struct{}
}

// acquirePermit returns how long it has waited, and the function that releases the permit, or nil without one.
func (l *resumeLimit) acquirePermit() (waitTime time.Duration, release func()) {
	remaining := resumeLimitDuration - l.clock.measureTimeSincePause()
	if remaining <= 0 {
		return 0, nil
	}
	startTime, expired := time.Now(), make(chan struct{})
	defer wakeup.AfterFunc(remaining, func() { close(expired) }).Stop()
	select {
	case l.permits <- struct{}{}:
		release = func() { <-l.permits }
	case <-expired:
	}
	return time.Since(startTime), release
}
