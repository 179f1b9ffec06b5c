package ownership

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// This file holds the safety rules, one in each function.

// isDonorEligible is the rule that a suspended host is admitted again before it
// transfers space. Otherwise no epoch would link it to its recipient.
func (o *Ownership) isDonorEligible() bool {
	return o.member.IsEligible()
}

// isRecipientEligible is the rule that a grant names only a host that is
// eligible under the donor's newest epoch. With a gap, the recipient's
// EligibleEpoch may be an epoch that a restored voter has lost.
func (o *Ownership) isRecipientEligible(recipient Recipient) bool {
	newest := o.state.Epoch(o.self.Domain)
	if newest.HasGap() {
		recipient.EligibleEpoch = 0
	}
	return newest.IsEligible(recipient.ID, recipient.EligibleEpoch)
}

// mayAdopt is the rule that a grant is adopted only if its author is eligible
// under the newest local epoch. Otherwise a round may already have recorded this
// host's answer, and take the range over from the author.
func (o *Ownership) mayAdopt(register ring.Register) bool {
	return register.Kind() != ring.Grant || o.state.Epoch(o.self.Domain).IsEligible(register.Author, register.AuthorEpoch)
}

// selectSealed is the rule that no grant of a sealed address is adopted. A round takes that
// address over without waiting for the members that have answered under the seal.
func (o *Ownership) selectSealed(register ring.Register, offsets *block.Set) *block.Set {
	sealed := o.state.Epoch(o.self.Domain).CollectSealed()
	if register.Kind() != ring.Grant || sealed == nil {
		return new(block.Set)
	}
	return offsets.CopyIntersection(sealed)
}

// buildPoolRecord is the rule that a refused grant goes to the pool at its own
// version. With a neighbor's version it could supersede a takeover.
func (o *Ownership) buildPoolRecord(span block.Span, refused ring.Version) ring.Record {
	return ring.Record{Span: span, Register: ring.Register{Version: refused.Next(), Owner: hostid.NewPoolID(o.self.Domain), Author: o.self}}
}

// mayShareRecord is the generation cap: a write raises an address's generation
// only up to that of the newest epoch of the writer's domain, so the takeover
// that follows the writer's destruction supersedes all of its records.
func (o *Ownership) mayShareRecord(left, right ring.Version) bool {
	return left.Generation == right.Generation || max(left.Generation, right.Generation) <= o.state.Epoch(o.self.Domain).Generation
}

// removeExported is the rule that a donor never adopts an exported range again.
// The ring names the donor until the export's quorum write completes.
func (o *Ownership) removeExported(candidates *block.Set, version ring.Version) {
	for _, export := range o.member.PendingExports() {
		if version.Compare(export.Version) <= 0 {
			candidates.RemoveSpan(export.Span)
		}
	}
}

// relinquishSpan is the rule that a donor stops using free addresses before it
// writes their record. It returns false if a container holds one of them.
func (o *Ownership) relinquishSpan(span block.Span) bool {
	if !o.local.Relinquish(span) {
		return false
	}
	o.adopted.RemoveSpan(span)
	return true
}

// isLocked is the rule that a host neither adopts nor rewrites a range whose owner or author
// belongs to a closed domain. The takeover domain could not otherwise know who holds it.
func (o *Ownership) isLocked(register ring.Register) bool {
	return o.state.Closures().IsLocked(register)
}

// isOwnIdentity is the rule that a closed domain's survivor keeps the addresses that it has adopted.
func (o *Ownership) isOwnIdentity(id hostid.ID) bool {
	return id == o.member.Self() || slices.Contains(o.member.ListClosedIdentities(), id)
}

// mayWrite is the rule that a host adopts and writes only under an admitted
// identity, and never from a state that may be an old copy.
func (o *Ownership) mayWrite() bool {
	return !o.isReadOnly && !o.self.IsZero() && o.self == o.member.Self() && o.member.StaleReason() == "" && o.state.Epoch(o.self.Domain) != nil
}
