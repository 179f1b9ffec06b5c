package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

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

// sendWrites reaches the voters through one of them. That needs no flood, and
// spreads the senders' connections over the voters.
func (m *Membership) sendWrites(newest *epoch.Epoch, writes []quorumWrite) {
	relay := m.self.Node
	if candidates := slices.DeleteFunc(listNodes(newest.Voters), m.isSuspected); len(candidates) > 0 && !newest.Voters.Contains(relay) {
		relay = candidates[uint64(relay)%uint64(len(candidates))]
	}
	m.network.Send(relay, kindWriteRequest, writeRequest{Header: createHeader(newest), Sender: m.identity.ID, Writes: writes, NeedsRelay: true})
}

// relayWrites passes a request on to the other voters, which reply through this host.
func (d *domain) relayWrites(request writeRequest) {
	request.NeedsRelay = false
	for _, voter := range d.getNewestEpoch().Voters {
		if voter.Node != d.self.Node {
			d.network.Send(voter.Node, kindWriteRequest, request)
		}
	}
}

func (m *Membership) handleWriteAcknowledgement(_ hostid.Node, message *writeAcknowledgement) error {
	switch d := m.findCurrentDomain(message.Header); {
	case d == nil:
	case message.Sender != m.self.Node:
		m.network.Send(message.Sender, kindWriteAcknowledgement, message)
	case d.id == m.identity.ID.Domain:
		m.recordAdmissionAcknowledgement(message.Voter, message.Tokens, d.getNewestEpoch())
		m.recordExportAcknowledgement(message.Voter, message.Tokens, d.getNewestEpoch())
	}
	return nil
}
