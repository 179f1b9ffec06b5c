package ownership

import (
	"fmt"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// Recipient is a host that has asked for space or agreed to take it.
type Recipient struct {
	_  struct{} `cbor:",toarray"`
	ID hostid.ID
	// EligibleEpoch is the highest epoch under which the host is eligible.
	EligibleEpoch uint32
}

// DescribeSelf returns the local host as a recipient. It returns false while the
// host may neither get a grant nor transfer space.
func (o *Ownership) DescribeSelf() (Recipient, bool) {
	return Recipient{ID: o.self, EligibleEpoch: o.member.EligibleEpoch()}, o.mayWrite() && o.isDonorEligible()
}

// CanReceive reports whether the host may ask for space. A suspended host gets it by export.
func (o *Ownership) CanReceive() bool { return o.mayWrite() }

// NeedsExport reports whether a transfer to recipient needs a quorum write, because
// no epoch would link the two hosts.
func (o *Ownership) NeedsExport(recipient Recipient) bool {
	return recipient.ID.Domain != o.self.Domain || o.state.Epoch(o.self.Domain) == nil || !o.isRecipientEligible(recipient)
}

// CanTransferTo reports whether the rules allow a transfer to recipient now.
func (o *Ownership) CanTransferTo(recipient Recipient) bool {
	newest := o.state.Epoch(recipient.ID.Domain)
	if !o.mayWrite() || !o.isDonorEligible() || newest == nil || recipient.ID.Node == 0 || recipient.ID.Node == o.self.Node {
		return false
	}
	if !o.NeedsExport(recipient) {
		return true
	}
	// An export to a dead host is safe, but its range is unusable until a takeover.
	return !newest.IsFencedOrRetired(recipient.ID) && !o.state.IsClosed(newest.Domain)
}

// Transfer grants or exports the disjoint spans to recipient, and returns the
// number of addresses that it has given up. It skips any part of a span that is
// not adopted and free. Unless the result is 0, it calls done once the records
// may be sent: at once for a grant, and after the quorum write for an export.
func (o *Ownership) Transfer(spans []block.Span, recipient Recipient, done func(ring.Records)) int {
	if !o.CanTransferTo(recipient) {
		o.environment.Counters.Increment("ownership.transfers_forbidden")
		return 0
	}
	isExport := o.NeedsExport(recipient)
	register := ring.Register{Owner: recipient.ID, Author: o.self}
	if !isExport {
		register.AuthorEpoch = o.member.EligibleEpoch()
	}
	var records ring.Records
	addressCount := 0
	for _, span := range spans {
		for _, planned := range o.planWrites(span) {
			if !o.relinquishSpan(planned.span) {
				o.environment.Counters.Increment("ownership.spans_taken_before_transfer")
				continue
			}
			// During an import, space moves only for a claim, or because this host is leaving.
			register.Version = o.computeNextVersion(planned.highest, o.local.Mode() == allocator.Closed)
			register.IsPinned = planned.isPinned
			records = append(records, ring.Record{Span: planned.span, Register: register})
			addressCount += planned.span.Count()
		}
	}
	for _, observer := range o.transferObservers {
		observer(records)
	}
	switch {
	case len(records) == 0:
	case isExport:
		o.environment.Counters.Increment("ownership.exports_written")
		if recipient.ID.Domain == o.self.Domain {
			o.environment.Counters.Increment("ownership.exports_to_suspended_hosts")
		}
		o.state.NumberRecords(records)
		o.member.Export(records, func() { done(records) })
		o.handleTransfer()
	default:
		o.environment.Counters.Increment("ownership.grants_written")
		o.writeRecords(records)
		done(records)
		o.handleTransfer()
	}
	return addressCount
}

// Coalesce rewrites adjacent adopted ranges as single records, and the ranges whose pins have changed. It returns false
// if the generation cap or a deferral has kept some apart, which a later epoch may change.
func (o *Ownership) Coalesce() (isComplete bool) {
	if !o.mayWrite() {
		return false
	}
	writable := o.adopted
	if isComplete = o.local.Counts().Deferred == 0; !isComplete {
		// A new record would supersede a grant that a restored disk lacks, and so the proof that the disk is stale.
		writable = o.adopted.Copy()
		writable.AndNot(&o.local.CopySpace().Deferred.Bitmap)
	}
	var records ring.Records
	for span := range writable.Spans() {
		writes := o.planWrites(span)
		for index, planned := range writes {
			isComplete = isComplete && (index == 0 || writes[index-1].isPinned != planned.isPinned)
			if planned.rangeCount > 1 || planned.hasPinChanged {
				o.environment.Counters.Increment("ownership.coalesces_written")
				records = append(records, o.buildOwnRecord(planned))
			}
		}
	}
	o.writeRecords(records)
	return isComplete
}

func (o *Ownership) buildOwnRecord(planned plannedWrite) ring.Record {
	version := o.computeNextVersion(planned.highest, planned.highest.IsUnclaimed())
	return ring.Record{Span: planned.span, Register: ring.Register{Version: version, Owner: o.self, Author: o.self, IsPinned: planned.isPinned}}
}

// computeNextVersion returns the version of a write over highest. It records isUnclaimed only during an import.
func (o *Ownership) computeNextVersion(highest ring.Version, isUnclaimed bool) ring.Version {
	if o.state.IsImporting() {
		return highest.NextMarked(isUnclaimed)
	}
	return highest.Next()
}

// plannedWrite is a run of adjacent owned ranges that one record may replace.
type plannedWrite struct {
	span       block.Span
	highest    ring.Version
	rangeCount int
	// isPinned is the allocator's state of span, and hasPinChanged means that its first range has the other.
	isPinned, hasPinChanged bool
}

// planWrites divides the owned addresses of span into the longest runs that the
// generation cap and their pins allow.
func (o *Ownership) planWrites(span block.Span) (writes []plannedWrite) {
	if o.state.Supports(replica.FeaturePinnedRecords) {
		for pinned := range o.local.CollectPins(span).Spans() {
			writes = append(writes, o.planEqualWrites(block.NewSpan(span.First, pinned.First), false)...)
			writes = append(writes, o.planEqualWrites(pinned, true)...)
			span.First = pinned.End
		}
	}
	return append(writes, o.planEqualWrites(span, false)...)
}

// planEqualWrites is planWrites for a span that is pinned entirely or not at all. It may be empty.
func (o *Ownership) planEqualWrites(span block.Span, isPinned bool) (writes []plannedWrite) {
	for record := range o.state.Ring().Ranges(span) {
		if record.Owner != o.self || o.isLocked(record.Register) {
			continue
		}
		if len(writes) > 0 && writes[len(writes)-1].span.End == record.First {
			last := &writes[len(writes)-1]
			isRoutedAlike := !o.state.IsImporting() || last.highest.IsUnclaimed() == record.Version.IsUnclaimed()
			if isRoutedAlike && o.mayShareRecord(last.highest, record.Version) {
				last.span.End = record.End
				last.rangeCount++
				if record.Version.Compare(last.highest) > 0 {
					last.highest = record.Version
				}
				continue
			}
			o.environment.Counters.Increment("ownership.writes_split_by_generation_cap")
		}
		writes = append(writes, plannedWrite{record.Span, record.Version, 1, isPinned, record.IsPinned != isPinned})
	}
	return writes
}

// writeRecords merges records that this host has authored. They are durable
// before any later frame leaves the host.
func (o *Ownership) writeRecords(records ring.Records) {
	if len(records) == 0 {
		return
	}
	o.state.NumberRecords(records)
	if err := o.state.WriteRecords(records); err != nil {
		panic(fmt.Sprintf("ownership: the replica rejected authored records: %v", err))
	}
}
