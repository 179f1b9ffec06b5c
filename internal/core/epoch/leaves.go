package epoch

import (
	"slices"

	"ringlet/internal/core/hostid"
)

// leaveHistory holds a hash of each identity that its own host has ended. It proves a disk stale that still uses one.
const leaveHistory history[uint32] = 1536

// HasLeft reports whether id has ended by the evidence of its own host.
func (e *Epoch) HasLeft(id hostid.ID) bool {
	return id.Domain == e.Domain && e.IsFencedOrRetired(id) && slices.Contains(leaveHistory.listEntries(e), uint32(hashID(id, 0)))
}

// recordLeaves adds the hosts that e, the successor of polled, fences on their own evidence.
func (e *Epoch) recordLeaves(polled *Epoch, poll *PollResult) {
	for _, id := range poll.OwnEvidence {
		// A node with another row has only abandoned an admission.
		if e.HasState(id, Fenced) && !polled.HasState(id, Fenced) && len(e.ListNodeMembers(id.Node)) == 1 {
			leaveHistory.appendEntry(e, uint32(hashID(id, 0)))
		}
	}
}
