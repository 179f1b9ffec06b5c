package epoch

import (
	"slices"

	"ringlet/internal/core/hostid"
)

// leaveHistory holds the nodes that have left. It proves a disk stale that still uses one, under any identity.
const leaveHistory history[hostid.Node] = 1536

// HasLeft reports whether node has left the cluster from the domain of e.
func (e *Epoch) HasLeft(node hostid.Node) bool {
	return slices.Contains(leaveHistory.listEntries(e), node)
}

// recordLeaves adds the hosts that e, the successor of polled, fences on their own evidence.
func (e *Epoch) recordLeaves(polled *Epoch, poll *PollResult) {
	for _, id := range poll.OwnEvidence {
		// A host also gives evidence against an abandoned identity, but cannot abandon a confirmed one.
		if confirmed := FindConfirmedMember([]*Epoch{polled}, id.Node); confirmed != nil && confirmed.ID == id && e.HasState(id, Fenced) {
			leaveHistory.appendEntry(e, id.Node)
		}
	}
}
