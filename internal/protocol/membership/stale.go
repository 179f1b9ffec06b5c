package membership

import (
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// A host makes each identity, admission request, answer and record durable
// before it leaves the host. One that comes back from a peer but is not in the
// log proves that the data directory is an old copy. A crash cannot cause that.

// StaleReason is non-empty once a peer has proved that a later state of this
// data directory exists. The host then neither votes nor answers.
func (m *Membership) StaleReason() string { return m.identity.StaleReason }

func (m *Membership) markStale(reason string) {
	m.countEvent("stale_state_proved")
	m.identity.StaleReason = reason
	m.saveIdentity()
	m.notifyObservers()
}

// isLaterIdentity reports whether id belongs to this Node and follows its latest identity.
func (m *Membership) isLaterIdentity(id hostid.ID) bool {
	latest := m.identity.ID
	return id.Node == m.self.Node && (latest.IsZero() || id.Domain == latest.Domain && id.Epoch > latest.Epoch)
}

// detectStaleRecords marks the host stale, and returns true, if change holds a
// record by this host that the host did not have.
func (m *Membership) detectStaleRecords(change replica.Change) bool {
	if change.Source == replica.Local && change.Epoch == nil {
		return false
	}
	for _, record := range change.Changed {
		isOwn := record.Author == m.identity.ID && m.identity.Phase != phaseEnded
		if isOwn && !m.isPendingExport(record) || m.isLaterIdentity(record.Author) {
			m.markStale(fmt.Sprintf("a peer holds a record for %s by %s that the log lacks",
				m.replica.Plan().FormatSpan(record.Span), record.Author))
			return true
		}
	}
	return false
}

// rangeWatch finds grants that the log lacks and that their recipients have
// rewritten since, so that no record by this host remains.
type rangeWatch struct {
	countAdopted func(block.Span) int
	// unconfirmed is a loss of identity unconfirmedID that may instead follow a
	// takeover whose epoch has not arrived yet.
	unconfirmed   string
	unconfirmedID hostid.ID
}

// WatchAdoptedRanges makes the loss of an adopted address a proof of stale state.
// countAdopted returns the number of adopted addresses in a span.
func (m *Membership) WatchAdoptedRanges(countAdopted func(block.Span) int) {
	m.rangeWatch.countAdopted = countAdopted
}

// detectLostRanges marks the host stale, and returns true, if change gives an
// adopted address to another host. Only the owner or a takeover can do that.
func (m *Membership) detectLostRanges(change replica.Change) bool {
	self, watch := m.Self(), &m.rangeWatch
	if watch.countAdopted == nil || self.IsZero() || len(change.Conflicts) > 0 || m.hasEnded(self) {
		return false
	}
	for _, record := range change.Changed {
		if record.Owner == self || record.Author == self || watch.countAdopted(record.Span) == 0 {
			continue
		}
		reason := fmt.Sprintf("%s owns addresses in %s through a grant that the log lacks", record.Owner, m.replica.Plan().FormatSpan(record.Span))
		if record.Version.Generation <= m.replica.Epoch(self.Domain).Generation {
			m.markStale(reason)
			return true
		}
		watch.unconfirmed, watch.unconfirmedID = reason, self
	}
	return false
}

// confirmLostRanges runs when the epochs are complete, and would show a takeover.
func (m *Membership) confirmLostRanges() {
	if watch := m.rangeWatch; watch.unconfirmed != "" && watch.unconfirmedID == m.Self() && m.isRunning() {
		m.markStale(watch.unconfirmed)
	}
}

// detectStaleTable marks the host stale, and returns true, if newest shows an
// action of this Node that the log lacks.
func (m *Membership) detectStaleTable(newest *epoch.Epoch) bool {
	for _, member := range newest.ListNodeMembers(m.self.Node) {
		if action := m.findUnloggedAction(newest, member); action != "" {
			m.markStale(fmt.Sprintf("epoch %d shows %s of %s that the log lacks", newest.Number, action, member.ID))
			return true
		}
	}
	return false
}

func (m *Membership) findUnloggedAction(newest *epoch.Epoch, member *epoch.Member) string {
	logged := m.identity
	if member.ID != logged.ID {
		if m.isLaterIdentity(member.ID) || member.State != epoch.Fenced && !m.isAbandoned(member.ID) {
			return "the first admission"
		}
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
