package membership

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

// A voter that holds this many writes or export records stores no more until a
// round has recorded them, so that its answer fits in one message.
const (
	maxStoredWriteCount  = 2048
	maxStoredRecordCount = 32768
)

// voter is what the host stores durably as a voter of one domain.
type voter struct {
	domainScope
	scheduler *scheduler
	identity  *identityKeeper
	relay     *writeRelay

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

func (v *voter) acceptsWritesFrom(sender hostid.ID) bool {
	return v.isVoter() && !v.getNewestEpoch().IsFencedOrRetired(sender)
}

// storeWrite returns false if a limit keeps the voter from storing the write.
func (v *voter) storeWrite(stored storedWrite) bool {
	recordCount := 0
	for _, held := range v.writes {
		if held.Header == stored.Header && held.Write.Token == stored.Write.Token {
			return true
		}
		recordCount += len(held.Write.Exports)
	}
	admitted := stored.Write.Admission
	if admitted != nil && admitted.ID.Epoch == stored.Header.Epoch && v.getNewestEpoch().IsFull() {
		v.countEvent("table_full")
		return false
	}
	if len(v.writes) >= maxStoredWriteCount || recordCount >= maxStoredRecordCount {
		v.countEvent("write_limit_reached")
		v.scheduler.requestRound()
		return false
	}
	v.writes = append(v.writes, stored)
	v.appendPromise(entryStoredWrite, stored)
	v.countEvent("write_stored")
	v.scheduleCountRelay(stored.Write)
	if admitted != nil {
		v.scheduler.recordAdmission()
	}
	return true
}

// pruneWrites drops the writes that no answer needs to report: those that are
// too old, and those that the replica, which accompanies a voter's answer, includes.
func (v *voter) pruneWrites() {
	v.writes, v.unprunedCount = v.deleteUnneededWrites(v.writes, v.self.Node), 0
}

func (d domainScope) deleteUnneededWrites(writes []storedWrite, voter hostid.Node) []storedWrite {
	newest := d.getNewestEpoch()
	return slices.DeleteFunc(writes, func(held storedWrite) bool {
		isRecorded := held.Write.Admission == nil || newest.HasRecorded(held.getAdmission())
		isExpired := !isReportable(held, newest) && (!newest.IsGapVoter(voter) || !d.isNeededForGap(held))
		return isExpired || (isRecorded && includesRecords(d.replica.Ring(), held.Write.Exports))
	})
}

// isReportable reports whether a write was stored under polled or its predecessor.
func isReportable(held storedWrite, polled *epoch.Epoch) bool {
	return held.Header.Epoch+1 >= polled.Number
}

// updateVote applies one Paxos step to the vote on the next epoch, and logs it.
func (v *voter) updateVote(step func(*paxos.Acceptor)) paxos.Acceptor {
	if current := createHeader(v.getNewestEpoch()); v.vote.Header != current {
		v.vote = vote{Header: current}
	}
	step(&v.vote.Acceptor)
	v.appendPromise(entryVote, v.vote)
	return v.vote.Acceptor
}

// decodeValue returns the successor of the newest epoch that a Paxos value describes.
func (v *voter) decodeValue(value []byte) (*epoch.Epoch, error) {
	var delta epoch.Delta
	if err := codec.Decode(value, &delta); err != nil {
		return nil, err
	}
	return v.getNewestEpoch().ApplyDelta(&delta, v.replica.Plan().Size())
}

func (v *voter) handleProposal(from hostid.Node, message *proposal) error {
	if !v.isVoter() {
		return nil
	}
	if _, err := v.decodeValue(message.Value); err != nil {
		return err
	}
	v.countEvent("proposal_received")
	result := v.updateVote(func(acceptor *paxos.Acceptor) { acceptor.Accept(message.Ballot, message.Value) })
	reply := acceptance{message.Header, message.Ballot, result.Promised, v.identity.BootToken, 0}
	// The sync also covers the proposal's checkpoint, which arrived before it.
	v.replies.sendAfterSync(func() { v.network.Send(from, messaging.KindAcceptance, reply) })
	v.scheduler.recordBallot(message.Ballot)
	return nil
}

func (v *voter) storeWrites(from hostid.Node, request *writeRequest) {
	if !v.acceptsWritesFrom(request.Sender) {
		return
	}
	if request.NeedsRelay {
		v.relay.relayRequest(*request, v.getNewestEpoch())
	}
	if v.unprunedCount += len(request.Writes); 2*v.unprunedCount >= len(v.writes) {
		v.pruneWrites()
	}
	reply := writeAcknowledgement{Header: request.Header, Voter: v.self.Node, Sender: request.Sender.Node, BootToken: v.identity.BootToken}
	for _, write := range request.Writes {
		if v.storeWrite(storedWrite{request.Header, write}) {
			reply.Tokens = append(reply.Tokens, write.Token)
		}
	}
	// The sync also covers the epoch, and any record that made pruneWrites drop a write.
	v.replies.sendAfterSync(func() { v.network.Send(from, messaging.KindWriteAcknowledgement, reply) })
}

// holdsUndecidedValue reports whether this voter has accepted a successor of the
// newest epoch. The reason for that round may have expired since.
func (v *voter) holdsUndecidedValue() bool {
	return v.vote.Header == createHeader(v.getNewestEpoch()) && v.vote.Acceptor.Accepted != paxos.Ballot{}
}

func (v *voter) holdsUnrecordedAdmission() bool {
	return slices.ContainsFunc(v.writes, func(held storedWrite) bool {
		return held.Write.Admission != nil && !v.getNewestEpoch().HasRecorded(held.getAdmission())
	})
}
