package epoch

import (
	"cmp"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// maxTakeoverCount limits the takeover records of one epoch, so that a proposal
// fits in one message. The remaining ranges cause further rounds.
const maxTakeoverCount = 16384

// IsReclaimable reports whether owner is e's pool, or a retired identity of e's domain.
func (e *Epoch) IsReclaimable(owner hostid.ID) bool {
	return owner.Domain == e.Domain && (owner.IsPool() || e.IsRetired(owner)) && !e.IsTakeoverDeferred(owner)
}

// ShouldTakeOver reports whether the round that builds e from polled takes over a range with register.
func (e *Epoch) ShouldTakeOver(register ring.Register, polled *Epoch, closures *Closures) bool {
	switch {
	case e.HasGap() && (closures.IsLocked(register) || polled.FindMember(register.Owner) == nil):
		return false
	case closures.IsLocked(register):
		return e.TakesOverLockedRanges(closures)
	case !e.IsReclaimable(register.Owner):
		return false
	default:
		return e.IsReleased() || !polled.mayBeLateRecord(register)
	}
}

// computeRecords returns the exports and takeovers of e, the successor of polled,
// whose members and voters are final.
func (e *Epoch) computeRecords(polled *Epoch, poll *PollResult) ring.Records {
	merged, exports := applyExports(poll.Checkpoint, poll.Exports)
	retained, spans := e.selectTakeovers(merged, polled, poll)
	spans = append(spans, e.updateSeals(merged, polled, poll)...)
	spans = e.omitUnlistedWhileTruncated(spans, poll.Epochs)
	held, spans := e.takeOverForHolders(spans)
	takeovers := slices.Concat(retained, held, e.distributeSpans(spans, merged, e.listNewOwners(poll)))
	return slices.Concat(exports, copyPins(takeovers, merged))
}

// copyPins divides takeovers, so that each address keeps the pin that it has in merged. It adds at most about
// maxTakeoverCount records, and the addresses beyond those lose their pins.
func copyPins(takeovers ring.Records, merged *ring.Ring) (divided ring.Records) {
	for index, rest := range takeovers {
		for replaced := range merged.Ranges(rest.Span) {
			if !replaced.IsPinned || len(divided)-index >= maxTakeoverCount {
				continue
			}
			if rest.First < replaced.First {
				divided = append(divided, ring.Record{Span: block.NewSpan(rest.First, replaced.First), Register: rest.Register})
			}
			pinned := ring.Record{Span: replaced.Span, Register: rest.Register}
			pinned.IsPinned = true
			divided, rest.First = append(divided, pinned), replaced.End
		}
		if !rest.IsEmpty() {
			divided = append(divided, rest)
		}
	}
	return divided
}

// applyExports returns a ring that holds checkpoint and exports, and the parts
// of exports that checkpoint lacks.
func applyExports(checkpoint *ring.Ring, exports ring.Records) (*ring.Ring, ring.Records) {
	if len(exports) == 0 {
		return checkpoint, nil
	}
	merged := checkpoint.Clone()
	return merged, merged.Merge(exports...).Changed
}

// listNewOwners returns the responders that takeovers may name: the active
// members, or else the borrowed voters, or else those of either that are leaving or drained.
func (e *Epoch) listNewOwners(poll *PollResult) []hostid.ID {
	var members, borrowed, leaving []hostid.ID
	for _, id := range poll.listResponders() {
		isBorrowed := id.Domain != e.Domain && slices.Contains(e.Voters, id)
		switch {
		case !isBorrowed && !e.HasState(id, Active):
		case poll.Responders[id].IsLeaving, poll.Responders[id].IsDrained:
			leaving = append(leaving, id)
		case isBorrowed:
			borrowed = append(borrowed, id)
		default:
			members = append(members, id)
		}
	}
	for _, owners := range [][]hostid.ID{members, borrowed} {
		if len(owners) > 0 {
			return owners
		}
	}
	return leaving
}

// distributeSpans gives each of spans to the owner of an
// adjacent range, which can then coalesce, until that owner has received an even
// share. Other spans go in turn to the candidates that own the least.
func (e *Epoch) distributeSpans(spans []block.Span, merged *ring.Ring, candidates []hostid.ID) ring.Records {
	if len(spans) == 0 || len(candidates) == 0 {
		return nil
	}
	addressCount := block.NewSet(spans...).Count()
	compareOwnedCounts := func(first, second hostid.ID) int {
		return cmp.Compare(merged.CountOwned(first), merged.CountOwned(second))
	}
	slices.SortStableFunc(candidates, compareOwnedCounts)
	remainingShares := make(map[hostid.ID]int, len(candidates))
	for _, id := range candidates {
		remainingShares[id] = (addressCount + len(candidates) - 1) / len(candidates)
	}
	var records ring.Records
	turn := 0
	for _, span := range spans {
		adjacent := slices.DeleteFunc(listAdjacentOwners(merged, span), func(id hostid.ID) bool { return remainingShares[id] <= 0 })
		var owner hostid.ID
		if len(adjacent) > 0 {
			owner = slices.MinFunc(adjacent, compareOwnedCounts)
		}
		// The shares add up to at least addressCount, so one of them is positive.
		for ; remainingShares[owner] <= 0; turn++ {
			owner = candidates[turn%len(candidates)]
		}
		remainingShares[owner] -= span.Count()
		records = append(records, e.createTakeover(span, owner))
	}
	return records
}

func (e *Epoch) createTakeover(span block.Span, owner hostid.ID) ring.Record {
	return ring.Record{Span: span, Register: ring.Register{
		Version: ring.Version{Generation: e.Generation}, Owner: owner, Author: hostid.NewPoolID(e.Domain),
	}}
}

// selectTakeovers returns the takeovers of the locked ranges that stay with their hosts, and the spans that need a new owner.
func (e *Epoch) selectTakeovers(merged *ring.Ring, polled *Epoch, poll *PollResult) (retained ring.Records, spans []block.Span) {
	if !e.TakesOverLockedRanges(poll.Closures) && !slices.ContainsFunc(merged.ListOwners(), e.IsReclaimable) {
		return nil, nil
	}
	for record := range merged.Ranges(merged.Span()) {
		if !e.ShouldTakeOver(record.Register, polled, poll.Closures) {
			continue
		}
		var holder hostid.ID
		if poll.Closures.IsLocked(record.Register) {
			holder = findLockedRangeHolder(record.Owner, poll)
		}
		switch last := len(spans) - 1; {
		case holder.IsZero() && last >= 0 && spans[last].End == record.First:
			spans[last].End = record.End
		case len(retained)+len(spans) == maxTakeoverCount:
			return retained, spans
		case holder.IsZero():
			spans = append(spans, record.Span)
		default:
			retained = append(retained, e.createTakeover(record.Span, holder))
		}
	}
	return retained, spans
}

func listAdjacentOwners(merged *ring.Ring, span block.Span) []hostid.ID {
	var owners []hostid.ID
	if span.First > 0 {
		owners = append(owners, merged.Lookup(span.First-1).Owner)
	}
	if span.End < merged.Span().End {
		owners = append(owners, merged.Lookup(span.End).Owner)
	}
	return owners
}
