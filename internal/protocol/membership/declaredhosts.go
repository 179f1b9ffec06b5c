package membership

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// A host whose disk has failed cannot answer a poll. The source of evidence may not know
// of that failure, so the round that would fence the host checks for it itself.

// askDeclaredHosts asks the targets of the round's evidence over connections that wait for neither host's log.
func (r *round) askDeclaredHosts() {
	declared := slices.DeleteFunc(slices.SortedFunc(maps.Keys(r.result.Evidence), hostid.ID.Compare), func(id hostid.ID) bool {
		_, hasAnswered := r.unsyncedAnswers[id.Node]
		return hasAnswered || r.answered[id.Node] || r.coordinator.scheduler.evidence[id].isFromHost
	})
	for _, id := range declared[:min(len(declared), maxUnsyncedCount)] {
		r.coordinator.network.SendUnsynced(id.Node, messaging.KindUnsyncedRequest, livenessRequest{Token: r.proposer.Ballot().Nonce})
	}
}

func (t *domainTable) recordUnsyncedAnswer(from hostid.Node, message *unsyncedAnswer) {
	if d := t.byID[message.ID.Domain]; d != nil && d.coordinator.round != nil && d.coordinator.round.proposer.Ballot().Nonce == message.Token {
		d.coordinator.round.unsyncedAnswers[from] = message.ID
	}
}

// dropEvidenceAgainstRunningHosts keeps that against a responder, which the epoch refutes or records.
func (r *round) dropEvidenceAgainstRunningHosts() {
	maps.DeleteFunc(r.result.Evidence, func(id hostid.ID, _ bool) bool {
		current, hasAnswered := r.unsyncedAnswers[id.Node]
		return !r.answered[id.Node] && (current == id || (!hasAnswered && r.coordinator.storage.hasFailedStorage(id.Node)))
	})
}
