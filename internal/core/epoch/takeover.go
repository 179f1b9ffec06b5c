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

// IsReclaimable reports whether a round after e takes over the ranges of owner:
// e's pool, or a retired identity of e's domain.
func (e *Epoch) IsReclaimable(owner hostid.ID) bool {
	return owner.Domain == e.Domain && (owner.IsPool() || e.IsRetired(owner)) && !e.IsTakeoverDeferred(owner)
}

// computeRecords returns the exports and takeovers of e, whose members and
// voters are final.
func (e *Epoch) computeRecords(poll *PollResult) ring.Records {
	merged, exports := applyExports(poll.Checkpoint, poll.Exports)
	return append(exports, e.computeTakeovers(merged, e.listNewOwners(poll))...)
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
// members, or else the borrowed voters, or else those of either that are leaving.
func (e *Epoch) listNewOwners(poll *PollResult) []hostid.ID {
	var members, borrowed, leaving []hostid.ID
	for _, id := range poll.listResponders() {
		isBorrowed := id.Domain != e.Domain && slices.Contains(e.Voters, id)
		switch {
		case !isBorrowed && !e.HasState(id, Active):
		case poll.Responders[id].IsLeaving:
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

// computeTakeovers gives each reclaimable span of merged to the owner of an
// adjacent range, which can then coalesce, until that owner has received an even
// share. Other spans go in turn to the candidates that own the least.
func (e *Epoch) computeTakeovers(merged *ring.Ring, candidates []hostid.ID) ring.Records {
	spans, addressCount := e.listReclaimableSpans(merged)
	if len(spans) == 0 || len(candidates) == 0 {
		return nil
	}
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

func (e *Epoch) listReclaimableSpans(merged *ring.Ring) (spans []block.Span, addressCount int) {
	isReclaimable := make(map[hostid.ID]bool)
	for _, owner := range merged.ListOwners() {
		if e.IsReclaimable(owner) {
			isReclaimable[owner] = true
		}
	}
	if len(isReclaimable) == 0 {
		return nil, 0
	}
	for record := range merged.Ranges(merged.Span()) {
		if !isReclaimable[record.Owner] {
			continue
		}
		if last := len(spans) - 1; last >= 0 && spans[last].End == record.First {
			spans[last].End = record.End
		} else if len(spans) < maxTakeoverCount {
			spans = append(spans, record.Span)
		} else {
			break
		}
		addressCount += record.Count()
	}
	return spans, addressCount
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
