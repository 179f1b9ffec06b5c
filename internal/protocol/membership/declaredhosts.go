package membership

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
)

// A host whose disk has failed cannot answer a poll. The source of evidence may not know
// of that failure, so the round that would fence the host checks for it itself.

// listDeclaredHosts returns the targets of the round's evidence that have not given it themselves.
func (r *round) listDeclaredHosts() []hostid.ID {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(r.result.Evidence), hostid.ID.Compare), func(id hostid.ID) bool {
		return r.coordinator.scheduler.evidence[id].isFromHost
	})
}

// dropEvidenceAgainstRunningHosts keeps that against a responder, which the epoch refutes or records.
func (r *round) dropEvidenceAgainstRunningHosts() {
	maps.DeleteFunc(r.result.Evidence, func(id hostid.ID, _ bool) bool {
		return !r.answered[id.Node] && r.declared.IsAlive(id)
	})
}
