package refill

import (
	"cmp"
	"math/bits"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

const (
	// maxBackgroundSpanCount and maxSpanCount limit the spans of one grant, without
	// and with urgent demand.
	maxBackgroundSpanCount = 64
	maxSpanCount           = 1024
	// maxAlignment is the largest block size that a cut is aligned to.
	maxAlignment = 256
)

// freeSpan is a maximal span of free addresses. Each cost is the number of ranges
// that the ring gains at that end if the recipient receives the address there:
// -1 next to the recipient, 1 next to the donor, and 0 otherwise.
type freeSpan struct {
	block.Span
	lowerCost, upperCost int
}

// cutPart returns the cheapest part of at most count addresses, and the number
// of ranges that granting it adds. The upper end wins a tie, because the donor
// allocates from the lower.
func (f freeSpan) cutPart(count int) (part block.Span, cost int) {
	if f.Count() <= count {
		return f.Span, f.lowerCost + f.upperCost
	}
	// Aligned cuts keep the number of CIDRs per range low. They give up under a quarter of count.
	mask := block.Offset(min(1<<bits.Len(uint(count/8)), maxAlignment) - 1)
	if f.lowerCost < f.upperCost {
		return block.NewSpan(f.First, (f.First+block.Offset(count))&^mask), f.lowerCost + 1
	}
	return block.NewSpan((f.End-block.Offset(count)+mask)&^mask, f.End), f.upperCost + 1
}

// computeScore rates the part for count: each added range halves its value.
func (f freeSpan) computeScore(count int) int {
	_, cost := f.cutPart(count)
	return min(f.Count(), count) << (2 - cost)
}

// selectSpans chooses up to maxCount of candidates for request, so that the ring
// gains few ranges. It stops once it has the urgent count and half of maxCount.
func (s *Supply) selectSpans(candidates *block.Set, request *spaceRequest, maxCount int) []block.Span {
	if maxCount == 0 {
		return nil
	}
	minCount := min(maxCount, int(request.UrgentCount))
	costs := map[hostid.ID]int{request.Recipient.ID: -1, s.member.Self(): 1}
	var free []freeSpan
	for span := range candidates.Spans() {
		below, above := s.lookupAdjacentOwners(span)
		free = append(free, freeSpan{span, costs[below], costs[above]})
	}
	slices.SortFunc(free, func(left, right freeSpan) int {
		return cmp.Or(cmp.Compare(right.computeScore(maxCount), left.computeScore(maxCount)), cmp.Compare(right.First, left.First))
	})
	var selected []block.Span
	selectedCount := 0
	for _, candidate := range free[:min(len(free), maxSpanCount)] {
		if selectedCount >= minCount && (2*selectedCount >= maxCount || len(selected) >= maxBackgroundSpanCount) {
			break
		}
		part, cost := candidate.cutPart(maxCount - selectedCount)
		if selectedCount >= minCount && part.Count() < cost*int(request.MinCountPerRange) {
			continue
		}
		selected = append(selected, part)
		selectedCount += part.Count()
	}
	return selected
}
