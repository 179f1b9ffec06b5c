package refill

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

const (
	// maxBackgroundPartCount and maxUrgentPartCount limit the CIDRs of one grant.
	maxBackgroundPartCount = 32
	maxUrgentPartCount     = 1024
	// minAgeClassSeconds is the width of the oldest class of delayed addresses.
	minAgeClassSeconds = 4
)

// selectOffsets chooses free addresses of space for requested, as few CIDRs, oldest
// first. It takes pinned addresses only to reach its UrgentCount.
func selectOffsets(space allocator.Space, delays []allocator.Delay, requested order) *block.Set {
	candidates := collectOldest(space, delays, max(requested.UrgentCount, (requested.Count+1)/2), requested.MinClass)
	pinned := space.Pinned.ToArray()
	candidates.AddMany(pinned[len(pinned)-min(len(pinned), max(0, requested.UrgentCount-candidates.Count())):])
	return selectParts(listFreeCIDRs(candidates, space.Owned), requested)
}

// collectOldest returns the ready addresses of space, and as many of its oldest delayed
// ones as make up minCount in class. It adds whole age classes, each twice as wide as
// the last, because the strictly oldest addresses are scattered.
func collectOldest(space allocator.Space, delays []allocator.Delay, minCount, class int) *block.Set {
	oldest, owned := space.Ready.Copy(), slices.Collect(space.Owned.Words())
	classEnd := uint32(0)
	for _, delay := range delays {
		if delay.RemainingSeconds > classEnd {
			if countByClass(oldest, owned)[class] >= minCount {
				break
			}
			classEnd = delay.RemainingSeconds + max(minAgeClassSeconds, delay.RemainingSeconds-delays[0].RemainingSeconds)
		}
		oldest.Or(&block.NewSet(delay.Spans...).Bitmap)
	}
	return oldest
}

// freeCIDR is a maximal aligned span of free addresses.
type freeCIDR struct {
	block.Span
	// enclosingCount is the size of the donor's CIDR that contains it. Giving away a
	// part adds one CIDR to the routing table for each halving of that size.
	enclosingCount int
}

func listFreeCIDRs(free, owned *block.Set) (cidrs []freeCIDR) {
	enclosing := owned.ListAligned()
	for _, span := range free.ListAligned() {
		for enclosing[0].End <= span.First {
			enclosing = enclosing[1:]
		}
		cidrs = append(cidrs, freeCIDR{span, enclosing[0].Count()})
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
	return float64(size) / (cost + 1)
}

// rankCIDRs iterates over cidrs by descending score for count, and then from the last. Scores have
// few distinct values, and an order needs only the best, so one pass per value costs less than a sort.
func rankCIDRs(cidrs []freeCIDR, count int) iter.Seq[freeCIDR] {
	return func(yield func(freeCIDR) bool) {
		for currentScore := math.Inf(1); currentScore > 0; {
			nextScore := 0.0
			for _, candidate := range slices.Backward(cidrs) {
				if score := candidate.computeScore(count); score < currentScore {
					nextScore = max(nextScore, score)
				} else if score == currentScore && !yield(candidate) {
					return
				}
			}
			currentScore = nextScore
		}
	}
}

// selectParts takes the best parts of cidrs until it has the UrgentCount and two thirds
// of the Count of requested. Parts below its MinClass only make up its RequiredCount.
func selectParts(cidrs []freeCIDR, requested order) *block.Set {
	maxCount, minCount := requested.Count, requested.UrgentCount
	var selected block.Set
	selectedCount, partCount := 0, 0
	for candidate := range rankCIDRs(cidrs, maxCount) {
		for !candidate.IsEmpty() {
			isEnough := selectedCount >= minCount && (3*selectedCount >= 2*maxCount || partCount >= maxBackgroundPartCount)
			if isEnough || partCount >= maxUrgentPartCount {
				return &selected
			}
			part := candidate.cutPart(maxCount - selectedCount)
			if candidate.classifyPart(part.Count()) < requested.MinClass && selectedCount >= requested.RequiredCount {
				break
			}
			selected.AddSpan(part)
			candidate.End, selectedCount, partCount = part.First, selectedCount+part.Count(), partCount+1
		}
	}
	return &selected
}
