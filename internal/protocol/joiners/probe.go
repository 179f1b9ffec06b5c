package joiners

import (
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// An entry is false if its predecessor has run after the joiner's link opened. Only an answer from
// the predecessor proves that: a later epoch may predate the link, because the peer's epochs were outdated.

// probeDelayPerMember spreads the probes of all hosts.
const probeDelayPerMember = 5 * time.Millisecond

// probeBackoff separates the unanswered probes in a domain's first epoch. A founder
// drops a probe that arrives before it has joined, and no further round may follow.
var probeBackoff = backoff.Policy{Initial: 250 * time.Millisecond, Limit: 16 * time.Second}

// probe asks the predecessor of Joiner whether it runs. The answer is the same message with IsAnswer.
type probe struct {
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
		l.probeTask.Reschedule(l.environment.DrawDelay(probeDelayPerMember * time.Duration(l.state.CountMembers())))
	}
}

func (l *List) sendProbes() {
	l.probeRetryDelay = probeBackoff.ComputeNextDelay(l.probeRetryDelay)
	for _, joiner := range l.ListJoiners() {
		if !l.needsProbe(joiner) {
			continue
		}
		l.network.Send(joiner.Predecessor.Node, messaging.KindPredecessorProbe, probe{Joiner: joiner})
		// A closed domain keeps its last epoch, in which a destroyed member stays active.
		if domain := joiner.Predecessor.Domain; l.state.Epoch(domain).Number == 1 && !l.state.IsClosed(domain) {
			l.probeTask.ScheduleWithin(l.probeRetryDelay)
		}
	}
}

func (l *List) handleProbe(from hostid.Node, message *probe) error {
	if !message.IsAnswer {
		l.network.Send(from, messaging.KindPredecessorProbe, probe{message.Joiner, true})
	} else if from == message.Joiner.Predecessor.Node && slices.Contains(l.joiners, message.Joiner) {
		l.commitChange(change{Joiner: message.Joiner, IsRemoved: true})
	}
	return nil
}
