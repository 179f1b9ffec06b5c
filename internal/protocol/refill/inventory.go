package refill

import (
	"cmp"
	"slices"

	"ringlet/internal/core/hostid"
)

// inventory describes the addresses of one host, of a matchmaker's hosts or of a
// site. It reserves nothing. A host reports to two matchmakers, so sums count it
// twice, and only their means are exact.
type inventory struct {
	Domain                          hostid.Domain
	HostCount, HeldCount, FreeCount int
	// AvailableCount is what urgent demand can take. It excludes pinned addresses.
	AvailableCount int
	// SpokeFreeCount is the free count of the spokes below, each counted once.
	SpokeFreeCount int
	sizeClasses
	fallbackCounts
}

// fallbackCounts matter once a site has no available address. Commit 4c224661 omits them.
type fallbackCounts struct {
	// ForeignCount is the AvailableCount of the sources in other domains that only this matchmaker knows.
	ForeignCount int `cbor:"1,keyasint,omitempty"`
	// LastResortCount counts all addresses that can be given, also the pinned, withheld and foreign ones.
	LastResortCount int `cbor:"2,keyasint,omitempty"`
	// CoveredCount is the number of active hosts whose addresses are counted. Each counts at
	// only one of its matchmakers, so a sum shows exactly whether any host is missing.
	CoveredCount int `cbor:"3,keyasint,omitempty"`
	// SpokeHeldCount is SpokeFreeCount for the allocated addresses. Commit 6a547762 omits it.
	SpokeHeldCount int `cbor:"4,keyasint,omitempty"`
	// PinnedCount is a part of LastResortCount. Commit 6a547762 omits it.
	PinnedCount int `cbor:"5,keyasint,omitempty"`
	// AwaitsExport means, in the sum of a group, that its site has pins and its matchmaker awaits another site or a slow donor.
	AwaitsExport bool `cbor:"6,keyasint,omitempty"`
}

// sizeClasses counts the addresses that any demand can take.
type sizeClasses struct {
	_ struct{} `cbor:",toarray"`
	// Spare excludes the reserves, and Ready also the addresses in their reuse delay.
	Spare, Ready classCounts
}

// inventoryCounts is the encoding of an inventory. The array cannot grow, so the
// sizeClasses have a key of their own in each message but the site totals.
type inventoryCounts struct {
	_                                      struct{} `cbor:",toarray"`
	Domain                                 hostid.Domain
	HostCount, HeldCount, FreeCount        int
	AvailableCount, SpareCount, ReadyCount int
	// SpokeFreeCount has another meaning for commit 4c224661, and counts only from cluster version 5.
	SpokeFreeCount int
}

// maxInventoryCount keeps sums of the counts in messages from overflowing.
const maxInventoryCount = 1 << 40

func (i inventory) encodeCounts() inventoryCounts {
	return inventoryCounts{
		Domain: i.Domain, HostCount: i.HostCount, HeldCount: i.HeldCount, FreeCount: i.FreeCount,
		AvailableCount: i.AvailableCount, SpareCount: i.Spare[0], ReadyCount: i.Ready[0], SpokeFreeCount: i.SpokeFreeCount,
	}
}

// decodeInventory takes the space of a sender that has omitted classes to be contiguous.
func decodeInventory(counts inventoryCounts, classes sizeClasses, fallback fallbackCounts) (inventory, error) {
	if classes == (sizeClasses{}) {
		classes.Spare, classes.Ready = assumeContiguous(counts.SpareCount), assumeContiguous(counts.ReadyCount)
	}
	decoded := inventory{
		counts.Domain, counts.HostCount, counts.HeldCount, counts.FreeCount, counts.AvailableCount, counts.SpokeFreeCount, classes, fallback,
	}
	return decoded, cmp.Or(checkCounts(counts.HostCount, counts.HeldCount, counts.FreeCount, counts.AvailableCount),
		checkCounts(fallback.ForeignCount, fallback.LastResortCount, fallback.CoveredCount, fallback.SpokeHeldCount, fallback.PinnedCount, counts.SpokeFreeCount),
		checkCounts(classes.Spare[:]...), checkCounts(classes.Ready[:]...))
}

func (i *inventory) addInventory(other *inventory) {
	i.HostCount += other.HostCount
	i.HeldCount += other.HeldCount
	i.FreeCount += other.FreeCount
	i.AvailableCount += other.AvailableCount
	i.SpokeFreeCount += other.SpokeFreeCount
	i.SpokeHeldCount += other.SpokeHeldCount
	i.ForeignCount += other.ForeignCount
	i.LastResortCount += other.LastResortCount
	i.PinnedCount += other.PinnedCount
	i.CoveredCount += other.CoveredCount
	for class := range i.Spare {
		i.Spare[class] += other.Spare[class]
		i.Ready[class] += other.Ready[class]
	}
}

// subtractAvailable subtracts count from what can be given. The statistics stay.
func (i inventory) subtractAvailable(count int) inventory {
	i.ForeignCount = max(0, i.ForeignCount-max(0, count-i.AvailableCount))
	i.AvailableCount, i.LastResortCount = max(0, i.AvailableCount-count), max(0, i.LastResortCount-count)
	i.PinnedCount = min(i.PinnedCount, i.LastResortCount)
	for class := range i.Spare {
		i.Spare[class], i.Ready[class] = max(0, i.Spare[class]-count), max(0, i.Ready[class]-count)
	}
	return i
}

// stripOffer returns only the statistics.
func (i inventory) stripOffer() inventory {
	return inventory{
		Domain: i.Domain, HostCount: i.HostCount, HeldCount: i.HeldCount, FreeCount: i.FreeCount, SpokeFreeCount: i.SpokeFreeCount,
		fallbackCounts: fallbackCounts{SpokeHeldCount: i.SpokeHeldCount},
	}
}

// countUnpinned returns what a last resort can take without a pin.
func (i inventory) countUnpinned() int { return max(0, i.LastResortCount-i.PinnedCount) }

// canGive reports whether any order could take an address.
func (i inventory) canGive() bool { return i.AvailableCount > 0 || i.LastResortCount > 0 }

func (i inventory) computeMeanFree() float64 {
	return float64(i.FreeCount) / float64(max(i.HostCount, 1))
}

// maxSmallChange is the difference of a count that never justifies a report by itself.
const maxSmallChange = 2

// isCloseTo reports whether no count has changed by over a quarter, and no order could go astray for lack of a source.
func (i inventory) isCloseTo(other inventory) bool {
	// A host's other counts follow its free count. In a sum, half an address per host is noise.
	minTolerance := max(maxSmallChange, i.HostCount/2)
	if i.HostCount == 1 {
		minTolerance = max(minTolerance, i.FreeCount/4)
	}
	isClose := func(first, second int) bool {
		return max(first-second, second-first) <= max(minTolerance, first/4, second/4)
	}
	// A preferred class matters only in proportion to all spare addresses.
	isClassClose := func(first, second int) bool {
		return max(first-second, second-first) <= max(minTolerance, i.Spare[0]/4, other.Spare[0]/4)
	}
	hasSameFallback := (i.ForeignCount == 0) == (other.ForeignCount == 0) && isClose(i.ForeignCount, other.ForeignCount) &&
		(i.LastResortCount == 0) == (other.LastResortCount == 0) &&
		(i.countUnpinned() == 0) == (other.countUnpinned() == 0) &&
		i.AwaitsExport == other.AwaitsExport && i.CoveredCount == other.CoveredCount
	if (i.AvailableCount == 0) != (other.AvailableCount == 0) || (i.AvailableCount == 0 && !hasSameFallback) {
		return false
	}
	return i.Domain == other.Domain && 4*min(i.HostCount, other.HostCount) >= 3*max(i.HostCount, other.HostCount) &&
		isClose(i.FreeCount, other.FreeCount) && isClose(i.AvailableCount, other.AvailableCount) &&
		slices.EqualFunc(i.Spare[:], other.Spare[:], isClassClose) && slices.EqualFunc(i.Ready[:], other.Ready[:], isClassClose)
}

// siteTotals holds one inventory for each domain that a matchmaker reaches.
type siteTotals []inventory

// encodedSiteTotals is the message that has a matchmaker's siteTotals.
type encodedSiteTotals []inventoryCounts

func (o siteTotals) encodeCounts() (encoded encodedSiteTotals) {
	for _, site := range o {
		encoded = append(encoded, site.encodeCounts())
	}
	return encoded
}

func (o siteTotals) findInventory(domain hostid.Domain) inventory {
	if index := slices.IndexFunc(o, func(site inventory) bool { return site.Domain == domain }); index >= 0 {
		return o[index]
	}
	return inventory{}
}

func (o siteTotals) sumInventories() (total inventory) {
	for _, site := range o {
		total.addInventory(&site)
	}
	return total
}

// sumNamed omits the entry for all spokes.
func (o siteTotals) sumNamed() inventory {
	return slices.DeleteFunc(slices.Clone(o), func(site inventory) bool { return site.Domain == 0 }).sumInventories()
}

// computeTargetMean returns the fair number of free addresses per host of site. A
// site's weight is its addresses in use plus a quarter of an even share for each
// host, so hosts decide in an empty block and demand in a full one.
func (o siteTotals) computeTargetMean(site inventory) float64 {
	fleet := o.sumInventories()
	computeWeight := func(part inventory) float64 {
		return float64(part.HeldCount)/float64(max(part.HostCount, 1)) + float64(fleet.HeldCount+fleet.FreeCount)/float64(4*max(fleet.HostCount, 1))
	}
	return fleet.computeMeanFree() * computeWeight(site) / max(computeWeight(fleet), 1)
}
