package membership

import (
	"time"

	"ringlet/internal/core/hostid"
)

// countRelayDelay is how long a voter waits for an export to reach the ring, where it proves itself.
const countRelayDelay = 300 * time.Millisecond

// ChangeCounts is the part of *changecount.Table that this package uses.
type ChangeCounts interface {
	GetCount(node hostid.Node) uint64
	RelayCount(node hostid.Node, count uint64)
}

// SetChangeCounts makes each export carry its author's change count. It must precede Start.
func (m *Membership) SetChangeCounts(counts ChangeCounts) { m.changeCounts = counts }

// MarkStale records that a peer has proved the state to be an old copy.
func (m *Membership) MarkStale(reason string) {
	if m.isRunning() {
		m.identity.markStale(reason)
	}
}

// getOwnChangeCount returns a count that is durable once the log's barrier has passed a later entry.
func (p *process) getOwnChangeCount() uint64 {
	if p.changeCounts == nil {
		return 0
	}
	return p.changeCounts.GetCount(p.self.Node)
}

// scheduleCountRelay reveals a stored export that no ring shows. A round may decide it without
// its author, so no host may confirm a disk of that author that lacks it.
func (p *process) scheduleCountRelay(write quorumWrite) {
	if p.changeCounts == nil || write.ChangeCount == 0 || len(write.Exports) == 0 {
		return
	}
	p.environment.AfterFunc(countRelayDelay, func() {
		if !includesRecords(p.replica.Ring(), write.Exports) {
			p.changeCounts.RelayCount(write.Exports[0].Author.Node, write.ChangeCount)
		}
	})
}

// relayStoredCounts repeats scheduleCountRelay after a restart.
func (m *Membership) relayStoredCounts() {
	for _, newest := range m.replica.Epochs() {
		for _, stored := range m.domains.getDomain(newest.Domain).voter.writes {
			m.scheduleCountRelay(stored.Write)
		}
	}
}
