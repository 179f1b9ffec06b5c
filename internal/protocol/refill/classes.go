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
	wholeRouteBonus = 5
	// Below scarceMeanFree free addresses per host, large CIDRs no longer exist, and optional
	// transfers take those of scarceClass. Below exhaustedMeanFree they take single addresses.
	scarceMeanFree    = 32
	scarceClass       = 2
	exhaustedMeanFree = 6
)

// classCounts holds the number of addresses in each size class. Index 0 counts all.
type classCounts [maxClass + 1]int

// alignedBits has, for each class, the bits of a block.Word at which its CIDRs begin.
var alignedBits = [maxClass + 1]uint64{
	0xffffffffffffffff, 0x5555555555555555, 0x1111111111111111, 0x0101010101010101, 0x0001000100010001, 0x0000000100000001, 1,
}

// countByClass classifies the fewest CIDRs that make up free, which is a subset of owned. It
// handles a word at a time, so its cost does not depend on the number of CIDRs in the word.
func countByClass(free *block.Set, owned []block.Word) (counts classCounts) {
	for word := range free.Words() {
		for owned[0].End <= word.First {
			owned = owned[1:]
		}
		// These have the first bit of each CIDR of 1<<class addresses that is entirely free, or owned.
		freeBits, ownedBits := word.Bits, owned[0].Bits
		for class := 0; class < maxClass && freeBits != 0; class++ {
			size := 1 << class
			freeParents, ownedParents := freeBits&(freeBits>>size)&alignedBits[class+1], ownedBits&(ownedBits>>size)&alignedBits[class+1]
			maximal, wholeRoutes := freeBits&^(freeParents|freeParents<<size), freeBits&^(ownedParents|ownedParents<<size)
			counts[class] += size * bits.OnesCount64(maximal&^wholeRoutes)
			counts[min(class+wholeRouteBonus, maxClass)] += size * bits.OnesCount64(wholeRoutes)
			freeBits, ownedBits = freeParents, ownedParents
		}
		counts[maxClass] += int(freeBits) * word.Count()
	}
	for class := maxClass; class > 0; class-- {
		counts[class-1] += counts[class]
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
	switch {
	case meanFree < exhaustedMeanFree:
		return 0
	case meanFree < scarceMeanFree:
		return scarceClass
	}
	return maxClass
}
