package membership

import (
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// A host makes each identity, admission request, answer and record durable
// before it leaves the host. One that comes back from a peer but is not in the
// log proves that the data directory is an old copy. A crash cannot cause that.

// isLaterIdentity reports whether id belongs to this Node and follows its latest identity.
func (s *staleDetector) isLaterIdentity(id hostid.ID) bool {
	latest := s.identity.ID
	return id.Node == s.self.Node && (latest.IsZero() || (id.Domain == latest.Domain && id.Epoch > latest.Epoch))
}

// detectStaleRecords marks the host stale, and returns true, if change holds a
// record by this host that the host did not have.
func (s *staleDetector) detectStaleRecords(change replica.Change) bool {
	if change.Source == replica.Local && change.Epoch == nil {
		return false
	}
	for _, record := range change.Changed {
		if s.isUnloggedRecord(record) {
			s.identity.markStale(fmt.Sprintf("a peer holds a record for %s by %s that the log lacks",
				s.replica.Plan().FormatSpan(record.Span), record.Author))
			return true
		}
	}
	return false
}

// isUnloggedRecord reports whether this Node wrote record, which is new to the ring, without logging it.
func (s *staleDetector) isUnloggedRecord(record ring.Record) bool {
	if closed := s.identity.findClosedIdentity(record.Author.Domain); closed != nil && closed.ID == record.Author {
		return !coversRecord(closed.Exports, record)
	}
	if record.Author == s.identity.ID && s.identity.Phase != phaseEnded {
		return !coversRecord(s.exports.listPending(), record)
	}
	return s.isLaterIdentity(record.Author)
}

// staleDetector finds grants that the log lacks and that their recipients have
// rewritten since, so that no record by this host remains.
type staleDetector struct {
	*process
	identity *identityKeeper
	exports  *exporter

	countAdopted func(block.Span) int
	// lossReason describes a range that lossID has lost since the boot.
	lossReason string
	lossID     hostid.ID
	// isLossProven means that no later epoch can explain the loss as a takeover.
	isLossProven bool
}

// recordLostRanges notes if change gives an adopted address to another host. Only the owner or a takeover can do that.
func (s *staleDetector) recordLostRanges(change replica.Change) {
	if s.countAdopted == nil || len(change.Conflicts) > 0 {
		return
	}
	self := s.identity.getNewestOwnerID()
	newest := s.replica.Epoch(self.Domain)
	if newest == nil || newest.IsFencedOrRetired(self) {
		return
	}
	for _, record := range change.Changed {
		closed := s.identity.findClosedIdentity(record.Owner.Domain)
		isOwner := record.Owner == self || (closed != nil && record.Owner == closed.ID)
		if !s.isLossProven && !isOwner && record.Author != self && s.countAdopted(record.Span) > 0 {
			addresses := s.replica.Plan().FormatSpan(record.Span)
			s.lossReason = fmt.Sprintf("%s owns addresses in %s through a grant that the log lacks", record.Owner, addresses)
			s.isLossProven = record.Version.Generation <= newest.Generation
			s.lossID = self
		}
	}
}

// confirmLostRanges runs at the confirmation, when the epochs would show a takeover, and no other proof has arrived.
// The host's donor may equally have an old disk, so the state counts as confirmed, and passes its allocations on.
func (s *staleDetector) confirmLostRanges() {
	if s.lossReason != "" && (s.isLossProven || s.lossID == s.identity.getAdmittedID()) && s.isRunning() {
		s.identity.markStale(s.lossReason)
	}
}

// detectStaleTable marks the host stale, and returns true, if newest shows an
// action of this Node that the log lacks.
func (s *staleDetector) detectStaleTable(newest *epoch.Epoch) bool {
	// The test of the row spares a member the decoding of the history.
	if !s.identity.hasLeft() && epoch.FindConfirmedMember(s.replica.Epochs(), s.self.Node) == nil && newest.HasLeft(s.self.Node) {
		s.identity.markStale(fmt.Sprintf("epoch %d shows a leave of node %s that the log lacks", newest.Number, s.self.Node))
		return true
	}
	if s.exports.hasForgottenExport(newest) {
		s.identity.markStale(fmt.Sprintf("epoch %d shows an export of %s that the log lacks", newest.Number, s.identity.ID))
		return true
	}
	for _, member := range newest.ListNodeMembers(s.self.Node) {
		if action := s.findUnloggedAction(newest, member); action != "" {
			s.identity.markStale(fmt.Sprintf("epoch %d shows %s of %s that the log lacks", newest.Number, action, member.ID))
			return true
		}
	}
	return false
}

func (s *staleDetector) findUnloggedAction(newest *epoch.Epoch, member *epoch.Member) string {
	if member.ChangeCount > s.getOwnChangeCount() {
		return "an allocation, release or transfer"
	}
	logged := s.identity.identityRecord
	switch closed := s.identity.findClosedIdentity(newest.Domain); {
	case member.ID == logged.ID:
	case closed != nil && member.ID == closed.ID:
		logged.RequestedEpoch, logged.AnsweredEpoch = closed.RequestedEpoch, closed.AnsweredEpoch
	case s.replica.IsClosed(newest.Domain):
		// No round fences the abandoned and the unused identities of a closed domain.
		return ""
	case s.isLaterIdentity(member.ID), member.State != epoch.Fenced && !s.identity.isAbandoned(member.ID):
		return "the first admission"
	default:
		return ""
	}
	// A recovery sets intervals to the epoch number before its own, which no host has logged.
	interval, recovered := newest.GetInterval(member), newest.Recovery.Number
	// A member that is added without an answer starts with the epoch of its identity.
	hasAnswered := member.State == epoch.Active || interval.LastAnswered > member.ID.Epoch
	if hasAnswered && interval.LastAnswered > logged.AnsweredEpoch && interval.LastAnswered >= recovered {
		return "an answer"
	}
	// An answer under epoch e also raises LastEligible, to e+1.
	if interval.LastEligible > max(logged.RequestedEpoch, logged.AnsweredEpoch+1, recovered) {
		return "an admission"
	}
	return ""
}
