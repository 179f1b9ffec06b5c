package joiners

import (
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/health"
)

// An entry is false if its predecessor has run after the joiner's link opened. Only an answer from
// the predecessor proves that: a later epoch may predate the link, because the peer's epochs were outdated.

// probeDelayPerMember spreads the probes of all hosts.
const probeDelayPerMember = 5 * time.Millisecond

// probeBackoff separates the unanswered probes. A host drops one that arrives before it has joined
// or been confirmed, and no further round may follow.
var probeBackoff = backoff.Policy{Initial: 250 * time.Millisecond, Limit: 16 * time.Second}

// predecessorProbe is what a daemon of 4c224661 sends instead of a liveness probe. The answer is the same message with IsAnswer.
type predecessorProbe struct {
	Joiner   Joiner `cbor:"1,keyasint"`
	IsAnswer bool   `cbor:"2,keyasint,omitempty"`
}

func (l *List) needsProbe(joiner Joiner) bool {
	newest := l.state.Epoch(joiner.Predecessor.Domain)
	// A link that predates the domain may be that of the member's own former node.
	return newest != nil && (joiner.LinkedEpoch == 0 || newest.Number > joiner.LinkedEpoch+1) && newest.HasState(joiner.Predecessor, epoch.Active)
}

// scheduleProbes runs when domain has a new epoch or entry, and at the start.
func (l *List) scheduleProbes(domain hostid.Domain) {
	isDue := func(joiner Joiner) bool { return joiner.Predecessor.Domain == domain && l.needsProbe(joiner) }
	if !l.probeTask.IsScheduled() && slices.ContainsFunc(l.joiners, isDue) {
		l.probeTask.Reschedule(l.drawProbeDelay())
	}
}

func (l *List) drawProbeDelay() time.Duration {
	return l.environment.DrawDelay(probeDelayPerMember * time.Duration(l.state.CountMembers()))
}

func (l *List) startProbes() {
	l.probeRetryDelay = probeBackoff.ComputeNextDelay(l.probeRetryDelay)
	due := slices.DeleteFunc(l.ListJoiners(), func(joiner Joiner) bool { return !l.needsProbe(joiner) })
	for batch := range slices.Chunk(due, health.MaxUnicastCount) {
		probe := &health.Probe{Timeout: health.HostTimeout, Done: func(answered paxos.NodeSet) { l.finishProbe(batch, answered) }}
		for _, joiner := range batch {
			probe.Targets = append(probe.Targets, joiner.Predecessor.Node)
		}
		l.environment.Counters.Increment("joiners.probes_started")
		l.startProbe(probe)
	}
}

// finishProbe takes the entries that existed when the probe began.
func (l *List) finishProbe(probed []Joiner, answered paxos.NodeSet) {
	for _, joiner := range probed {
		switch {
		case !slices.Contains(l.joiners, joiner):
		case answered[joiner.Predecessor.Node]:
			l.commitChange(change{Joiner: joiner, IsRemoved: true})
		// A closed domain keeps its last epoch, in which a destroyed member stays active.
		case !l.state.IsClosed(joiner.Predecessor.Domain):
			l.probeTask.ScheduleWithin(l.probeRetryDelay + l.drawProbeDelay())
		}
	}
}

func (l *List) answerPredecessorProbe(from hostid.Node, message *predecessorProbe) error {
	if !message.IsAnswer {
		l.network.Send(from, messaging.KindPredecessorProbe, predecessorProbe{message.Joiner, true})
	}
	return nil
}
