package membership

import (
	"slices"
	"time"

	"ringlet/internal/epoch"
	"ringlet/internal/hostid"
	"ringlet/internal/paxos"
)

// writeRetryDelay is the delay before the second attempt of a quorum write.
const writeRetryDelay = 250 * time.Millisecond

// pendingWrite is the sender's state of one quorum write.
type pendingWrite struct {
	write quorumWrite
	// acknowledged holds the voters that have stored the write under header.
	header       header
	acknowledged paxos.NodeSet
}

// recordAcknowledgement reports whether a majority of the voters of newest has
// stored the write under that epoch.
func (w *pendingWrite) recordAcknowledgement(from hostid.Node, tokens []uint64, newest *epoch.Epoch) bool {
	if !slices.Contains(tokens, w.write.Token) {
		return false
	}
	if w.acknowledged == nil || w.isForOtherEpoch(newest) {
		w.header, w.acknowledged = createHeader(newest), paxos.NodeSet{}
	}
	w.acknowledged[from] = true
	return newest.Voters.IsMajority(w.acknowledged)
}

// isForOtherEpoch keeps acknowledgements from being counted across epochs.
func (w *pendingWrite) isForOtherEpoch(newest *epoch.Epoch) bool {
	return w.header != createHeader(newest)
}

func (m *Membership) broadcastWrites(newest *epoch.Epoch, attempts *retry, writes ...quorumWrite) {
	m.broadcastToVoters(newest, attempts.attemptCount, kindWriteRequest,
		writeRequest{Header: createHeader(newest), Sender: m.identity.ID, Writes: writes, IsStalled: attempts.isStalled()})
}

// sendWrites reaches the voters without a flood.
func (m *Membership) sendWrites(newest *epoch.Epoch, writes []quorumWrite) {
	for _, voter := range newest.Voters {
		m.network.Send(voter.Node, kindWriteRequest, writeRequest{Header: createHeader(newest), Sender: m.identity.ID, Writes: writes})
	}
}

func (m *Membership) handleWriteAcknowledgement(from hostid.Node, message *writeAcknowledgement) error {
	if d := m.findCurrentDomain(message.Header); d != nil && d.id == m.identity.ID.Domain {
		m.recordAdmissionAcknowledgement(from, message.Tokens, d.newest())
		m.recordExportAcknowledgement(from, message.Tokens, d.newest())
	}
	return nil
}
