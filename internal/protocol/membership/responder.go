package membership

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/ring"
)

// responder answers the polls of one domain.
type responder struct {
	domainScope
	identity   *identityKeeper
	voter      *voter
	scheduler  *scheduler
	unreported *unreportedAddresses

	// waves holds the recent waves under the newest epoch.
	waves map[waveID]*wave
}

// buildAnswer logs what the answer promises. The sync that precedes the answer also covers the polled epoch, so the host
// never again grants or adopts under an earlier one. needsRing means that the answer must arrive after this host's ring.
func (r *responder) buildAnswer(message *poll) (reply answer, needsRing bool) {
	newest := r.getNewestEpoch()
	if !r.identity.hasIdentity() && r.identity.needsAdmission() && newest == r.identity.findOwnDomain() {
		r.identity.createIdentity(newest)
	}
	r.voter.pruneWrites()
	reply = answer{Header: message.Header, Ballot: message.Ballot, Host: r.identity.introduceSelf(newest), Writes: r.voter.writes, Abandoned: slices.Clone(r.identity.Abandoned)}
	reply.Writes = slices.Concat(reply.Writes, r.listReportedExports(newest))
	reply.ExportTokens, reply.HasExportTokens = r.identity.exports.listPendingTokens(), true
	reply.Suspects, reply.BootToken = r.health.ListSuspects(newest), r.identity.BootToken
	reply.ChangeCounts = r.collectUnrecordedCounts(newest)
	if r.isVoter() {
		reply.Vote = new(r.voter.updateVote(func(acceptor *paxos.Acceptor) { acceptor.Prepare(message.Ballot) }))
	}
	r.countEvent("poll_answered")
	records, isSufficient := r.listUnreportedRecords(reply.Host.ID)
	if isSufficient {
		reply.Records = records
		r.countEvent("poll_answered_without_ring")
	}
	return reply, !isSufficient
}

func (r *responder) sendAnswer(coordinator hostid.Node, message *poll) {
	reply, needsRing := r.buildAnswer(message)
	kind := messaging.KindMemberAnswer
	if needsRing {
		kind = messaging.KindAnswer
	}
	r.replies.sendAfterSync(func() { r.network.Send(coordinator, kind, reply) })
}

// listUnreportedRecords returns the records for an answer as id, or false if the
// answer must bring the whole ring. That of a recent voter holds the checkpoint, and any host
// may hold the only copy of a record of a gap's checkpoint or of a closed domain.
func (r *responder) listUnreportedRecords(id hostid.ID) (records ring.Records, isSufficient bool) {
	if id.Domain != r.id || r.getNewestEpoch().HasGap() || r.getNewestEpoch().IsRecentVoter(r.self.Node) || r.replica.HasUnreleasedClosure() {
		return nil, false
	}
	return r.unreported.listRecords()
}

// listReportedExports returns the host's own pending exports while a closure is not released, or polled has a gap.
// One that began before the closure could otherwise complete after the takeover of its range,
// and one that an epoch has decided could be lost with the gap's checkpoint.
func (r *responder) listReportedExports(polled *epoch.Epoch) []storedWrite {
	if r.identity.ID.Domain != r.id || (!r.replica.HasUnreleasedClosure() && !polled.HasGap()) {
		return nil
	}
	var writes []storedWrite
	for _, export := range r.identity.exports.pending {
		writes = append(writes, storedWrite{createHeader(polled), export.write})
	}
	return writes
}

// handlePoll answers a direct or flooded poll to its sender, and a wave through that wave.
func (r *responder) handlePoll(from hostid.Node, message *poll) error {
	newest := r.getNewestEpoch()
	isVoter := newest.IsRecentVoter(r.self.Node) || newest.IsGapVoter(r.self.Node)
	isMember := newest == r.identity.findOwnDomain() && (r.identity.hasIdentity() || r.identity.needsAdmission())
	var joined *wave
	if message.WaveNumber != 0 {
		joined = r.joinWave(from, *message, newest)
		if joined == nil && !message.IsDirect {
			return nil
		}
	}
	r.scheduler.recordBallot(message.Ballot)
	switch {
	case message.IsDirect, message.WaveNumber == 0 && (isVoter || isMember):
		r.sendAnswer(from, message)
	case joined != nil && isMember && !isVoter:
		reply, needsRing := r.buildAnswer(message)
		joined.awaited[r.self.Node] = true
		r.replies.sendAfterSync(func() {
			joined.addAnswers(needsRing, encodedAnswer{Node: r.self.Node, Body: codec.Encode(reply)})
			joined.recordEcho(r.self.Node)
		})
	}
	if joined != nil && !joined.unsent.IsComplete {
		joined.scheduleBatch()
	}
	return nil
}
