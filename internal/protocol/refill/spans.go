package refill

import (
	"cmp"
	"math/bits"
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// maxBackgroundPartCount and maxUrgentPartCount limit the CIDRs of one grant.
	maxBackgroundPartCount = 32
	maxUrgentPartCount     = 1024
	// minAgeClassSeconds is the width of the oldest class of delayed addresses.
	minAgeClassSeconds = 4
)

// SelectOffsets chooses at least minCount and at most maxCount free addresses for
// recipient, as few CIDRs, oldest first. It leaves out excluded, and takes pinned
// addresses only to reach minCount.
func SelectOffsets(host *transfer.Host, excluded *block.Set, recipient hostid.ID, maxCount, minCount int) *block.Set {
	space := host.Allocator.CopySpace()
	candidates := collectOldest(space.Ready, host.Allocator.ListDelays(), excluded, max(minCount, (maxCount+1)/2))
	space.Pinned.AndNot(&excluded.Bitmap)
	pinned := space.Pinned.ToArray()
	candidates.AddMany(pinned[len(pinned)-min(len(pinned), max(0, minCount-candidates.Count())):])
	isNextToRecipient := func(span block.Span) bool { return slices.Contains(host.ListAdjacentOwners(span), recipient) }
	return selectParts(listFreeCIDRs(candidates, space.Owned, isNextToRecipient), maxCount, minCount)
}

// collectOldest returns ready and the oldest of delays that make up minCount, without
// excluded. It adds whole age classes, each twice as wide as the last, because the
// strictly oldest addresses are scattered.
func collectOldest(ready *block.Set, delays []allocator.Delay, excluded *block.Set, minCount int) *block.Set {
	ready.AndNot(&excluded.Bitmap)
	classEnd := uint32(0)
	for _, delay := range delays {
		if delay.RemainingSeconds > classEnd {
			if ready.Count() >= minCount {
				break
			}
			classEnd = delay.RemainingSeconds + max(minAgeClassSeconds, delay.RemainingSeconds-delays[0].RemainingSeconds)
		}
		ready.Or(&block.NewSet(delay.Spans...).Bitmap)
		ready.AndNot(&excluded.Bitmap)
	}
	return ready
}

// freeCIDR is a maximal aligned span of free addresses.
type freeCIDR struct {
	block.Span
	// enclosingCount is the size of the donor's CIDR that contains it. Giving away a
	// part adds one CIDR to the routing table for each halving of that size.
	enclosingCount    int
	isNextToRecipient bool
}

func listFreeCIDRs(free, owned *block.Set, isNextToRecipient func(block.Span) bool) (cidrs []freeCIDR) {
	enclosing := owned.ListAligned()
	for _, span := range free.ListAligned() {
		for enclosing[0].End <= span.First {
			enclosing = enclosing[1:]
		}
		cidrs = append(cidrs, freeCIDR{span, enclosing[0].Count(), isNextToRecipient(span)})
	}
	return cidrs
}

// cutPart returns the largest CIDR of at most count addresses at the upper end. The
// donor allocates from the lower.
func (f freeCIDR) cutPart(count int) block.Span {
	return block.NewSpan(f.End-block.Offset(min(f.Count(), 1<<(bits.Len(uint(count))-1))), f.End)
}

// computeScore returns the addresses that the part for count moves per CIDR that it adds.
func (f freeCIDR) computeScore(count int) float64 {
	size := f.cutPart(count).Count()
	cost := float64(bits.Len(uint(f.enclosingCount / size)))
	if f.isNextToRecipient {
		cost -= 0.5
	}
	return float64(size) / (cost + 1)
}

// selectParts takes the best parts of cidrs until it has minCount and over half of maxCount.
func selectParts(cidrs []freeCIDR, maxCount, minCount int) *block.Set {
	slices.SortFunc(cidrs, func(first, second freeCIDR) int {
		return cmp.Or(cmp.Compare(second.computeScore(maxCount), first.computeScore(maxCount)), cmp.Compare(second.First, first.First))
	})
	var selected block.Set
	selectedCount, partCount := 0, 0
	for _, candidate := range cidrs {
		for !candidate.IsEmpty() {
			isEnough := selectedCount >= minCount && (3*selectedCount >= 2*maxCount || partCount >= maxBackgroundPartCount)
			if isEnough || partCount >= maxUrgentPartCount {
				return &selected
			}
			part := candidate.cutPart(maxCount - selectedCount)
			selected.AddSpan(part)
			candidate.End, selectedCount, partCount = part.First, selectedCount+part.Count(), partCount+1
		}
	}
	return &selected
}
