package ownership

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

func (o *Ownership) handleChange(change replica.Change) {
	if change.Plan != nil || change.Genesis != nil {
		o.local.SetPlan(o.state.Plan())
	}
	o.recordConflicts(change.Conflicts)
	if !o.isStarted {
		return
	}
	if change.Epoch != nil {
		o.applyListedHolders()
	}
	defer o.poolNetworkAddress()
	o.rewriteAfterTransfer(change.Changed)
	isFirstOwnEpoch := change.Epoch != nil && change.Previous == nil && change.Epoch.Domain == o.self.Domain
	mayChangeQuarantines := len(o.quarantines) > 0 && (change.Epoch != nil || len(change.Conflicts) > 0)
	affectsClosedDomain := change.Closures != nil || (change.Epoch != nil && o.state.IsClosed(change.Epoch.Domain))
	if isFirstOwnEpoch || mayChangeQuarantines || affectsClosedDomain {
		o.reconcileAll()
		return
	}
	if change.Epoch != nil && change.Epoch.Domain == o.self.Domain {
		o.scheduleRewrite()
	}
	var affected ring.Records
	for _, record := range change.Changed {
		if record.Owner == o.self || o.adopted.CountInSpan(record.Span) > 0 {
			// An earlier observer may have superseded record already.
			affected = slices.AppendSeq(affected, o.state.Ring().Ranges(record.Span))
		}
	}
	if len(affected) > 0 && o.reconcileRanges(affected) {
		if o.mayWrite() && slices.ContainsFunc(affected, o.hasForeignOrRetiredAuthor) {
			o.scheduleRewrite()
		}
		o.notifyObservers()
	}
}

func (o *Ownership) handleIdentityChange() {
	if o.isStarted && o.self != o.member.Self() {
		o.reconcileAll()
	}
}

// reconcileAll makes the adopted addresses equal to those that the current
// identity may use. It scans the whole ring.
func (o *Ownership) reconcileAll() {
	o.self = o.member.Self()
	o.applyListedHolders()
	o.endQuarantines(o.hasEnded)
	var owned ring.Records
	if !o.self.IsZero() {
		owned = o.state.Ring().ListOwnedRanges(o.self)
	}
	unusable := o.adopted.Copy()
	unusable.AndNot(&o.collectInherited().Bitmap)
	for _, record := range owned {
		unusable.AndNot(&o.selectUsable(record).Bitmap)
	}
	for span := range unusable.Spans() {
		o.revokeSpan(span)
	}
	o.reconcileRanges(owned)
	o.poolNetworkAddress()
	o.scheduleRewrite()
	o.notifyObservers()
}

// reconcileRanges adopts, refuses or revokes the addresses of ranges, which are
// current in the ring. It reports whether the adopted addresses or their locks have changed.
func (o *Ownership) reconcileRanges(ranges ring.Records) (hasChanged bool) {
	var pooled ring.Records
	for _, record := range ranges {
		adoptedCount := o.adopted.CountInSpan(record.Span)
		if adoptedCount > 0 && !o.isOwnIdentity(record.Owner) {
			o.environment.Counters.Increment("ownership.ranges_lost")
			o.environment.Logger.Error("the ring gives adopted addresses to another host",
				"addresses", o.state.Plan().FormatSpan(record.Span), "owner", record.Owner, "author", record.Author)
			o.revokeSpan(record.Span)
			hasChanged = true
		}
		// A takeover of adopted addresses ends their lock.
		hasChanged = hasChanged || (adoptedCount > 0 && record.Kind() == ring.Takeover)
		if record.Owner != o.self || adoptedCount == record.Count() || !o.mayWrite() || o.isLocked(record.Register) {
			continue
		}
		candidates := o.selectUsable(record)
		candidates.AndNot(&o.adopted.Bitmap)
		refused := candidates
		if o.mayAdopt(record.Register) {
			refused = o.selectSealed(record.Register, candidates)
			candidates.Subtract(refused)
			for span := range candidates.Spans() {
				o.adoptSpan(span, record.IsPinned)
				hasChanged = true
			}
		}
		for span := range refused.Spans() {
			o.environment.Counters.Increment("ownership.grants_pooled")
			pooled = append(pooled, o.buildPoolRecord(span, record.Version))
			pooled[len(pooled)-1].IsPinned = record.IsPinned
		}
	}
	o.writeRecords(pooled)
	return hasChanged
}

// selectUsable returns the addresses of record that are neither exported nor quarantined.
func (o *Ownership) selectUsable(record ring.Record) *block.Set {
	var usable block.Set
	usable.AddSpan(record.Span)
	o.removeExported(&usable, record.Version)
	o.removeQuarantined(&usable, record.Version)
	return &usable
}

func (o *Ownership) adoptSpan(span block.Span, isPinned bool) {
	o.environment.Counters.Increment("ownership.ranges_adopted")
	for offset := span.First; isPinned && offset < span.End; offset++ {
		// No request, and no prefix of the log, has the address without its pin.
		o.local.PinOnAdoption(offset)
	}
	o.local.Adopt(span)
	o.adopted.AddSpan(span)
}

func (o *Ownership) revokeSpan(span block.Span) {
	o.environment.Counters.Increment("ownership.ranges_revoked")
	o.local.Revoke(span)
	o.adopted.RemoveSpan(span)
	// The cause precedes the barrier, and Start repeats the revocation from it.
	o.environment.Log.RaiseBarrier()
}

// poolNetworkAddress makes a round of the local domain take epoch.NetworkOffset
// over, which selects the domain that decides the address plan.
func (o *Ownership) poolNetworkAddress() {
	span := block.NewSpan(epoch.NetworkOffset, epoch.NetworkOffset+1)
	if o.state.Plan().Domain != 0 || !o.adopted.Contains(span.First) || !o.mayWrite() {
		return
	}
	if register := o.state.Ring().Lookup(span.First); !o.isLocked(register) && o.relinquishSpan(span) {
		o.writeRecords(ring.Records{o.buildPoolRecord(span, register.Version)})
	}
}
