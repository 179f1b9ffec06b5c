package overlay

import (
	"time"

	"ringlet/internal/core/env"
)

// After a pause of its own process, a host blames no peer for the links that failed
// meanwhile. The starts that have queued up need links and epochs, but no ring, so
// the host serves them before it catches up.
const (
	// resumeDuration covers the deadlines of the starts that arrived during a pause.
	resumeDuration = 2500 * time.Millisecond
	// resumeCheckInterval is how often a resuming host checks whether starts still wait.
	// The first check gives them time to be read from their sockets.
	resumeCheckInterval = 250 * time.Millisecond
)

// isResuming reports whether a pause of this process has ended within resumeDuration.
func (h *localHost) isResuming() bool { return h.environment.Now() < h.resumeEnd }

// SetRequestCheck sets the function that reports whether local requests wait for peers.
func (o *Overlay) SetRequestCheck(hasWaitingRequests func() bool) {
	o.hasWaitingRequests = hasWaitingRequests
}

// IsResuming implements messaging.Network.
func (o *Overlay) IsResuming() bool { return o.isResuming() }

// HandleLocalPause implements env.DialHandler.
func (t *linkTable) HandleLocalPause(duration time.Duration) {
	t.countEvent("overlay.local_pauses")
	t.environment.Logger.Warn("this process was paused or got no processor time", "duration", duration.Round(time.Second))
	t.resumeEnd = t.environment.Now() + resumeDuration
	for _, l := range t.listAll() {
		l.wasPaused = true
		// The peer has closed such a link, and one pull replaces the frames that it still holds.
		if duration >= env.IdleTimeout || (!l.isInbound && !l.isUp) {
			t.cancelLink(l)
		}
	}
	t.events.handleLocalPause()
}

// failLink closes a link that has failed or timed out, as no failure if a local pause explains that.
func (t *linkTable) failLink(l *link, cause error) {
	if l.wasPaused && t.isResuming() {
		t.cancelLink(l)
	} else {
		t.closeLink(l, cause)
	}
}

func (o *Overlay) handleLocalPause() {
	o.pulls.isDeferred = true
	o.resumeTask.Reschedule(resumeCheckInterval)
}

// continueResume runs every resumeCheckInterval until the host is no longer resuming.
// A late run means that the processors are busy with what else was paused.
func (o *Overlay) continueResume() {
	isBusy := o.hasWaitingRequests() || o.resumeTask.MeasureLateness() >= resumeCheckInterval/50
	o.pulls.isDeferred = o.pulls.isDeferred && o.isResuming() && isBusy
	o.pulls.schedulePulls()
	if o.isResuming() {
		o.resumeTask.Reschedule(resumeCheckInterval)
	} else {
		o.tree.scheduleUpdate()
		o.maintenance.scheduleRun()
	}
}
