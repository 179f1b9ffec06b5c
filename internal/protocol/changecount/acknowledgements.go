package changecount

import (
	"slices"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

// AcknowledgementQuorum is the number of keepers that must have a grant's count before the grant leaves. With 0, no grant waits.
// A prototype: it is off because it delays grants, most of all in a mass failure, and must not be turned on. See journal/late-waves.md.
var AcknowledgementQuorum = 0

type heldGrant struct {
	count uint64
	send  func()
}

// acknowledgements holds grants until keepers have their counts.
type acknowledgements struct {
	counts    countsByNode
	held      []heldGrant
	retryTask *env.Task
}

// AwaitKeepers calls send once AcknowledgementQuorum keepers, or all of fewer, have the current count.
func (t *Table) AwaitKeepers(send func()) {
	if t.acknowledgements.counts == nil {
		t.acknowledgements = acknowledgements{counts: countsByNode{}, retryTask: env.NewTask(t.environment, t.repeatCount)}
	}
	t.acknowledgements.held = append(t.acknowledgements.held, heldGrant{t.GetCount(t.self), send})
	t.acknowledgements.retryTask.ScheduleWithin(sendInterval)
}

// repeatCount reaches the keepers that have replaced failed ones.
func (t *Table) repeatCount() {
	if t.sendHeldGrants(); len(t.acknowledgements.held) > 0 {
		t.sendReport(t.host.ListKeepers(), countReport{OwnCount: t.syncedCount, Acknowledgers: t.host.ListKeepers()})
		t.acknowledgements.retryTask.ScheduleWithin(sendInterval)
	}
}

func (t *Table) handleAcknowledgement(from hostid.Node, message *countReport) {
	if slices.Contains(message.Acknowledgers, t.self) {
		t.sendReport([]hostid.Node{from}, countReport{AcknowledgedCount: message.OwnCount})
	}
	if t.acknowledgements.counts != nil && message.AcknowledgedCount > t.acknowledgements.counts[from] {
		t.acknowledgements.counts[from] = message.AcknowledgedCount
		t.sendHeldGrants()
	}
}

func (t *Table) sendHeldGrants() {
	for state := &t.acknowledgements; len(state.held) > 0; {
		first, keepers := state.held[0], t.host.ListKeepers()
		quorum := min(AcknowledgementQuorum, len(keepers))
		if len(slices.DeleteFunc(keepers, func(keeper hostid.Node) bool { return state.counts[keeper] < first.count })) < quorum {
			return
		}
		state.held = state.held[1:]
		first.send()
	}
}
