package overlay

import (
	"time"

	"ringlet/internal/protocol/overlay/link"
)

// After a pause of its own process, a host blames no peer for the links that failed
// meanwhile. The starts that have queued up need links and epochs, but no ring, so
// the host serves them before it catches up.

// resumeCheckInterval is how often a resuming host checks whether starts still wait.
// The first check gives them time to be read from their sockets.
const resumeCheckInterval = 250 * time.Millisecond

// LoadChecks tells a resuming host whether catching up would delay container starts. Either field may be nil.
type LoadChecks struct {
	// HasWaitingRequests postpones every pull.
	HasWaitingRequests func() bool
	// IsMachineBusy postpones the pulls for which no message waits.
	IsMachineBusy func() bool
}

// SetLoadChecks must precede Start.
func (o *Overlay) SetLoadChecks(checks LoadChecks) { o.loadChecks = checks }

// continueResume runs every resumeCheckInterval until the host is no longer resuming.
// A late run means that the processors are busy with what else was paused.
func (o *Overlay) continueResume() {
	checks := o.loadChecks
	hasWaitingRequests := checks.HasWaitingRequests != nil && checks.HasWaitingRequests()
	isMachineBusy := o.resumeTask.MeasureLateness() >= resumeCheckInterval/50 || (checks.IsMachineBusy != nil && checks.IsMachineBusy())
	o.gossip.DeferPulls(o.IsResuming() && (hasWaitingRequests || isMachineBusy), hasWaitingRequests)
	o.gossip.SchedulePulls()
	o.topology.ScheduleMaintenance()
	if o.IsResuming() {
		o.resumeTask.Reschedule(resumeCheckInterval)
	} else {
		o.gossip.ScheduleTreeUpdate()
		o.observers.ReportResumed()
	}
}

// isMaintenanceDeferred leaves the first handshakes after a pause to the standing
// links, which the starts need. The host's predecessors have kept dialing it, and two
// gossip links bring it the epochs and the floods.
func (o *Overlay) isMaintenanceDeferred() bool {
	hasJustResumed := o.Environment.Now() < o.ResumeEnd-link.ResumeDuration+resumeCheckInterval
	return o.gossip.ArePullsDeferred() && (len(o.links.Gossip) >= 2 || hasJustResumed)
}
