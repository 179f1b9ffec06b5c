package overlay

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/overlay/link"
)

// After a pause of its own process, a host blames no peer for the links that failed
// meanwhile. The starts that have queued up need a matchmaker, but neither epochs
// nor the ring, so the host serves them before it catches up.

// resumeCheckInterval is how often a resuming host checks whether starts still wait.
// The first check gives them time to be read from their sockets.
const resumeCheckInterval = 250 * time.Millisecond

const (
	// maxGossipDelay is how long after a pause a host can do without gossip links. The starts
	// that arrived during the pause are refused after about that time.
	maxGossipDelay = 1400 * time.Millisecond
	// minGossipDelayMemberCount is the fleet size from which it does. A smaller one finds its donors
	// by a search, and all of its hosts may have been paused together.
	minGossipDelayMemberCount = 65
)

// LoadChecks tells a resuming host whether catching up would delay container starts. Either field may be nil.
type LoadChecks struct {
	// HasWaitingRequests postpones every pull.
	HasWaitingRequests func() bool
	// IsMachineBusy postpones the pulls for which no message waits.
	IsMachineBusy func() bool
}

// SetLoadChecks must precede Start.
func (o *Overlay) SetLoadChecks(checks LoadChecks) {
	o.loadChecks = checks
	o.router.SetBusyCheck(checks.IsMachineBusy)
	o.gossip.SetBusyCheck(checks.IsMachineBusy)
}

// continueResume runs every resumeCheckInterval until the host is no longer resuming.
// A late run means that the processors are busy with what else was paused.
func (o *Overlay) continueResume() {
	checks := o.loadChecks
	hasWaitingRequests := checks.HasWaitingRequests != nil && checks.HasWaitingRequests()
	isMachineBusy := o.resumeTask.MeasureLateness() >= resumeCheckInterval/50 || o.isMachineBusy()
	o.gossip.DeferPulls(o.IsResuming() && (hasWaitingRequests || isMachineBusy), hasWaitingRequests)
	o.updateAcceptDelay(o.gossip.ArePullsDeferred())
	o.gossip.SchedulePulls()
	o.topology.ScheduleMaintenance()
	if o.IsResuming() {
		o.resumeTask.Reschedule(resumeCheckInterval)
	} else {
		o.gossip.ScheduleTreeUpdate()
		o.observers.ReportResumed()
	}
}

// computeGossipDelay returns for how much longer a resuming host that defers its pulls opens no gossip link, or 0.
// Such a link brings epochs, polls and a re-admission. Those cost this host and the voters
// more processor time than the first grant does, and make each pending export start again.
func (o *Overlay) computeGossipDelay() time.Duration {
	elapsed := o.measureTimeSincePause()
	canOrder := elapsed < 2*resumeCheckInterval || len(o.links.Standing) > 0
	if !canOrder || len(o.links.Gossip) > 0 || o.State.CountMembers() < minGossipDelayMemberCount {
		return 0
	}
	return max(0, maxGossipDelay-elapsed)
}

// ComputeReadmissionDelay implements messaging.Network. Hosts often boot as others resume. On saturated
// machines, the round that a re-admission causes would delay the exports for which the starts of those wait.
func (o *Overlay) ComputeReadmissionDelay() time.Duration {
	delay := o.startedAt + maxGossipDelay - o.Environment.Now()
	if delay <= 0 || o.State.CountMembers() < minGossipDelayMemberCount || !o.isMachineBusy() {
		return 0
	}
	return delay
}

func (o *Overlay) isMachineBusy() bool {
	return o.loadChecks.IsMachineBusy != nil && o.loadChecks.IsMachineBusy()
}

func (o *Overlay) measureTimeSincePause() time.Duration {
	return o.Environment.Now() - (o.ResumeEnd - link.ResumeDuration)
}

// updateAcceptDelay applies computeGossipDelay, if isLoaded, to the links that peers dial.
func (o *Overlay) updateAcceptDelay(isLoaded bool) {
	if transport, canDelay := o.links.Transport.(env.AcceptDelayer); canDelay && isLoaded {
		transport.DelayAccepts(o.computeGossipDelay())
	} else if canDelay {
		transport.DelayAccepts(0)
	}
}

// isMaintenanceDeferred leaves the first handshakes after a pause to the standing
// links, which the starts need. The host's predecessors have kept dialing it, and two
// gossip links bring it the epochs and the floods.
func (o *Overlay) isMaintenanceDeferred() bool {
	hasJustResumed := o.measureTimeSincePause() < resumeCheckInterval
	return o.gossip.ArePullsDeferred() && (len(o.links.Gossip) >= 2 || hasJustResumed || o.computeGossipDelay() > 0)
}
