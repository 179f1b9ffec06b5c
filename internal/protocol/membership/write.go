package membership

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

// pendingWrite is the sender's state of one quorum write.
type pendingWrite struct {
	write quorumWrite
	// acknowledged holds the voters that have stored the write under header.
	header       header
	acknowledged paxos.NodeSet
	spareVoter   spareVoterCheck
}

// writeSender sends quorum writes to the voters.
type writeSender struct {
	*process
	identity *identityKeeper
	health   *healthTracker
}

// recordAcknowledgement reports whether a majority of the voters of newest has
// stored the write under that epoch. The wait for a spare voter ends when the write is repeated.
func (w *pendingWrite) recordAcknowledgement(message *writeAcknowledgement, newest *epoch.Epoch) bool {
	if !slices.Contains(message.Tokens, w.write.Token) {
		return false
	}
	if w.acknowledged == nil || w.isForOtherEpoch(newest) {
		w.header, w.acknowledged, w.spareVoter = createHeader(newest), paxos.NodeSet{}, spareVoterCheck{}
	}
	w.spareVoter.isWaived = w.spareVoter.isWaived || w.acknowledged[message.Voter]
	w.acknowledged[message.Voter] = true
	return w.spareVoter.recordVoter(newest, message.Voter, message.BootToken) && newest.Voters.IsMajority(w.acknowledged)
}

// isForOtherEpoch keeps acknowledgements from being counted across epochs.
func (w *pendingWrite) isForOtherEpoch(newest *epoch.Epoch) bool {
	return w.header != createHeader(newest)
}

func (w *writeSender) broadcastWrites(newest *epoch.Epoch, attempts *retry, writes ...quorumWrite) {
	w.broadcastToVoters(newest, attempts.attemptCount, messaging.KindWriteRequest,
		writeRequest{Header: createHeader(newest), Sender: w.identity.ID, Writes: writes, IsStalled: attempts.isStalled()})
}

// sendWrites reaches the voters through one of them. That needs no flood, and
// spreads the senders' connections over the voters.
func (w *writeSender) sendWrites(newest *epoch.Epoch, writes []quorumWrite) {
	w.sendThrough(w.selectRelay(newest, 0), newest, writes)
}

// selectRelay returns an unsuspected voter other than excluded, or else this host.
func (w *writeSender) selectRelay(newest *epoch.Epoch, excluded hostid.Node) hostid.Node {
	candidates := slices.DeleteFunc(listNodes(newest.Voters), func(node hostid.Node) bool { return node == excluded || w.health.isSuspected(node) })
	if len(candidates) == 0 || slices.Contains(candidates, w.self.Node) {
		return w.self.Node
	}
	return candidates[uint64(w.self.Node)%uint64(len(candidates))]
}

func (w *writeSender) sendThrough(relay hostid.Node, newest *epoch.Epoch, writes []quorumWrite) {
	w.network.Send(relay, messaging.KindWriteRequest, writeRequest{Header: createHeader(newest), Sender: w.identity.ID, Writes: writes, NeedsRelay: true})
}
