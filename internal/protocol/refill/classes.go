package refill

import (
	"math/bits"

	"ringlet/internal/core/block"
)

const (
	// maxClass is the largest size class, a /26. Class k holds the CIDRs of at least 1<<k addresses.
	maxClass = 6
	// wholeRouteBonus is the number of classes that a CIDR gains by being a route of its
	// own already, which can move without adding one.
	wholeRouteBonus = 4
	// scarceMeanFree is the mean of free addresses per host below which optional
	// transfers take CIDRs of any size, because large ones no longer exist.
	scarceMeanFree = 32
)

// classCounts holds the number of addresses in each size class. Index 0 counts all.
type classCounts [maxClass + 1]int

// countByClass classifies the fewest CIDRs that make up free, which is a subset of owned.
func countByClass(free, owned *block.Set) (counts classCounts) {
	for _, cidr := range listFreeCIDRs(free, owned) {
		for class := range cidr.classifyPart(cidr.Count()) + 1 {
			counts[class] += cidr.Count()
		}
	}
	return counts
}

// classifyPart returns the highest class of a part of f that has size addresses.
func (f freeCIDR) classifyPart(size int) int {
	class := bits.Len(uint(size)) - 1
	if size == f.enclosingCount {
		class += wholeRouteBonus
	}
	return min(class, maxClass)
}

// assumeContiguous returns the classes of count addresses in one aligned range.
func assumeContiguous(count int) (counts classCounts) {
	for class := range counts {
		counts[class] = roundDownToClass(count, class)
	}
	return counts
}

// limitTo returns what each class can contribute to at most maxCount addresses.
func (c classCounts) limitTo(maxCount int) classCounts {
	for class, limit := range assumeContiguous(max(0, maxCount)) {
		c[class] = min(c[class], limit)
	}
	return c
}

func roundDownToClass(count, class int) int { return count >> class << class }

func roundUpToClass(count, class int) int { return roundDownToClass(count+1<<class-1, class) }

// selectMinClass returns the MinClass of an order from a site with meanFree free addresses per host.
func selectMinClass(meanFree float64) int {
	if meanFree < scarceMeanFree {
		return 0
	}
	return maxClass
}
