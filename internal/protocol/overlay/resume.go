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

// LoadChecks tells a resuming host whether catching up would delay container starts. Either field may be nil.
type LoadChecks struct {
	// HasWaitingRequests postpones every pull.
	HasWaitingRequests func() bool
	// IsMachineBusy postpones the pulls for which no message waits.
	IsMachineBusy func() bool
}

// SetLoadChecks must precede Start.
func (o *Overlay) SetLoadChecks(checks LoadChecks) { o.loadChecks = checks }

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
	o.pulls.isDeferred, o.pulls.defersHeldMessages = true, true
	o.resumeTask.Reschedule(resumeCheckInterval)
}

// continueResume runs every resumeCheckInterval until the host is no longer resuming.
// A late run means that the processors are busy with what else was paused.
func (o *Overlay) continueResume() {
	checks := o.loadChecks
	o.pulls.defersHeldMessages = checks.HasWaitingRequests != nil && checks.HasWaitingRequests()
	isMachineBusy := o.resumeTask.MeasureLateness() >= resumeCheckInterval/50 || (checks.IsMachineBusy != nil && checks.IsMachineBusy())
	o.pulls.isDeferred = o.isResuming() && (o.pulls.defersHeldMessages || isMachineBusy)
	o.pulls.schedulePulls()
	o.maintenance.scheduleRun()
	if o.isResuming() {
		o.resumeTask.Reschedule(resumeCheckInterval)
	} else {
		o.tree.scheduleUpdate()
		o.observers.reportResumed()
	}
}

// maintainTopologyUnlessDeferred leaves the first handshakes after a pause to the standing
// links, which the starts need. The host's predecessors have kept dialing it, and two
// gossip links bring it the epochs and the floods.
func (o *Overlay) maintainTopologyUnlessDeferred() {
	hasJustResumed := o.environment.Now() < o.resumeEnd-resumeDuration+resumeCheckInterval
	if !o.pulls.isDeferred || (len(o.links.gossip) < 2 && !hasJustResumed) {
		o.topology.maintainTopology()
	}
}
