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

// sendWrites sends the host's writes under newest to the voter relay, which passes them on to the others.
func (k *identityKeeper) sendWrites(relay hostid.Node, newest *epoch.Epoch, isRepeat bool, writes ...quorumWrite) {
	for batch := range slices.Chunk(writes, maxWritesPerRequest) {
		request := writeRequest{Header: createHeader(newest), Sender: k.ID, Writes: batch, NeedsRelay: true}
		// The first voters must know of an admission, because they start its round and call the fence hook.
		request.NeedsOnlyMajority = !isRepeat && batch[0].Admission == nil
		k.health.SendAttempt([]hostid.Node{relay}, isRepeat, messaging.KindWriteRequest, request)
	}
}
