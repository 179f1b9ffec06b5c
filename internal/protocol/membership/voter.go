package membership

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// A voter that holds this many writes or export records stores no more until a
// round has recorded them, so that its answer fits in one message.
const (
	maxStoredWriteCount  = 2048
	maxStoredRecordCount = 32768
)

// voterState is what the host stores durably as a voter of one domain.
type voterState struct {
	vote   vote
	writes []storedWrite
	// unprunedCount writes have arrived since pruneWrites, whose cost they amortize.
	unprunedCount int
}

// vote is the host's part in deciding the successor of the epoch in Header.
type vote struct {
	Header   header         `cbor:"1,keyasint"`
	Acceptor paxos.Acceptor `cbor:"2,keyasint"`
}

func (m *Membership) handleWriteRequest(from hostid.Node, request *writeRequest) error {
	m.recordStall(request.IsStalled)
	newest := m.replica.Epoch(request.Header.Domain)
	if newest != nil && newest.Number > request.Header.Epoch && newest.IsRecentVoter(m.self.Node) {
		m.countEvent("write_outdated")
		m.network.Send(from, kindWriteAcknowledgement, writeAcknowledgement{Header: createHeader(newest), Voter: m.self.Node, Sender: request.Sender.Node})
	}
	d := m.findCurrentDomain(request.Header)
	if d == nil {
		return nil
	}
	if slices.ContainsFunc(request.Writes, func(write quorumWrite) bool { return write.Admission != nil }) {
		m.recordPeerRequest(from, newest.Site)
	}
	if !d.acceptsWritesFrom(request.Sender) {
		return nil
	}
	if request.NeedsRelay {
		d.relayWrites(*request)
	}
	if d.voter.unprunedCount += len(request.Writes); 2*d.voter.unprunedCount >= len(d.voter.writes) {
		d.pruneWrites()
	}
	reply := writeAcknowledgement{Header: request.Header, Voter: m.self.Node, Sender: request.Sender.Node}
	for _, write := range request.Writes {
		if d.storeWrite(storedWrite{request.Header, write}) {
			reply.Tokens = append(reply.Tokens, write.Token)
		}
	}
	// The barrier also covers the records that the exports supersede.
	m.environment.Log.RaiseBarrier()
	m.network.Send(from, kindWriteAcknowledgement, reply)
	return nil
}

func (d *domain) acceptsWritesFrom(sender hostid.ID) bool {
	return d.isVoter() && !d.getNewestEpoch().IsFencedOrRetired(sender)
}

// storeWrite returns false if a limit keeps the voter from storing the write.
func (d *domain) storeWrite(stored storedWrite) bool {
	recordCount := 0
	for _, held := range d.voter.writes {
		if held.Header == stored.Header && held.Write.Token == stored.Write.Token {
			return true
		}
		recordCount += len(held.Write.Exports)
	}
	admitted := stored.Write.Admission
	if admitted != nil && admitted.ID.Epoch == stored.Header.Epoch && d.getNewestEpoch().IsFull() {
		d.countEvent("table_full")
		return false
	}
	if len(d.voter.writes) >= maxStoredWriteCount || recordCount >= maxStoredRecordCount {
		d.countEvent("write_limit_reached")
		d.requestRound()
		return false
	}
	d.voter.writes = append(d.voter.writes, stored)
	d.appendDurable(entryStoredWrite, stored)
	d.countEvent("write_stored")
	if admitted != nil {
		d.resumeRounds()
	}
	return true
}

// pruneWrites drops the writes that no answer needs to report: those that are
// too old, and those that the replica, which accompanies every answer, includes.
func (d *domain) pruneWrites() {
	newest := d.getNewestEpoch()
	d.voter.unprunedCount = 0
	d.voter.writes = slices.DeleteFunc(d.voter.writes, func(held storedWrite) bool {
		isRecorded := held.Write.Admission == nil || newest.HasRecorded(held.getAdmission())
		return !isReportable(held, newest) || isRecorded && includesRecords(d.replica.Ring(), held.Write.Exports)
	})
}

// isReportable reports whether a write was stored under polled or its predecessor.
func isReportable(held storedWrite, polled *epoch.Epoch) bool {
	return held.Header.Epoch+1 >= polled.Number
}

// updateVote applies one Paxos step to the vote on the next epoch, durably.
func (d *domain) updateVote(step func(*paxos.Acceptor)) paxos.Acceptor {
	if current := createHeader(d.getNewestEpoch()); d.voter.vote.Header != current {
		d.voter.vote = vote{Header: current}
	}
	step(&d.voter.vote.Acceptor)
	// The barrier also covers the proposal's checkpoint, which arrived before it.
	d.appendDurable(entryVote, d.voter.vote)
	return d.voter.vote.Acceptor
}

func (m *Membership) handleProposal(from hostid.Node, message *proposal) error {
	d := m.findCurrentDomain(message.Header)
	if d == nil || !d.isVoter() {
		return nil
	}
	if _, err := d.decodeValue(message.Value); err != nil {
		return err
	}
	m.countEvent("proposal_received")
	result := d.updateVote(func(acceptor *paxos.Acceptor) { acceptor.Accept(message.Ballot, message.Value) })
	m.network.Send(from, kindAcceptance, acceptance{message.Header, message.Ballot, result.Promised})
	d.recordBallot(message.Ballot)
	return nil
}

// decodeValue returns the successor of the newest epoch that a Paxos value describes.
func (d *domain) decodeValue(value []byte) (*epoch.Epoch, error) {
	var delta epoch.Delta
	if err := codec.Decode(value, &delta); err != nil {
		return nil, err
	}
	return d.getNewestEpoch().ApplyDelta(&delta, d.replica.Plan().Size())
}
