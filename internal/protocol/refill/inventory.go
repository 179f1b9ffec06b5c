package refill

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

// inventory describes the addresses of one host, of a matchmaker's hosts or of a
// site. It reserves nothing. A host reports to two matchmakers, so sums count it
// twice, and only their means are exact.
type inventory struct {
	Domain                          hostid.Domain
	HostCount, HeldCount, FreeCount int
	// AvailableCount is what urgent demand can take. It excludes pinned addresses.
	AvailableCount int
	sizeClasses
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
	// Unused keeps the array at the length that commit 4c224661 decodes.
	Unused int
}

// maxInventoryCount keeps sums of the counts in messages from overflowing.
const maxInventoryCount = 1 << 40

func (i inventory) encodeCounts() inventoryCounts {
	return inventoryCounts{
		Domain: i.Domain, HostCount: i.HostCount, HeldCount: i.HeldCount, FreeCount: i.FreeCount,
		AvailableCount: i.AvailableCount, SpareCount: i.Spare[0], ReadyCount: i.Ready[0],
	}
}

// decodeInventory takes the space of a sender that has omitted classes to be contiguous.
func decodeInventory(counts inventoryCounts, classes sizeClasses) (inventory, error) {
	if classes == (sizeClasses{}) {
		classes.Spare, classes.Ready = assumeContiguous(counts.SpareCount), assumeContiguous(counts.ReadyCount)
	}
	decoded := inventory{counts.Domain, counts.HostCount, counts.HeldCount, counts.FreeCount, counts.AvailableCount, classes}
	return decoded, cmp.Or(checkCounts(counts.HostCount, counts.HeldCount, counts.FreeCount, counts.AvailableCount),
		checkCounts(classes.Spare[:]...), checkCounts(classes.Ready[:]...))
}

func (i *inventory) addInventory(other *inventory) {
	i.HostCount += other.HostCount
	i.HeldCount += other.HeldCount
	i.FreeCount += other.FreeCount
	i.AvailableCount += other.AvailableCount
	for class := range i.Spare {
		i.Spare[class] += other.Spare[class]
		i.Ready[class] += other.Ready[class]
	}
}

// subtractAvailable subtracts count from what can be given. The statistics stay.
func (i inventory) subtractAvailable(count int) inventory {
	i.AvailableCount = max(0, i.AvailableCount-count)
	for class := range i.Spare {
		i.Spare[class], i.Ready[class] = max(0, i.Spare[class]-count), max(0, i.Ready[class]-count)
	}
	return i
}

func (i inventory) stripOffer() inventory { return i.subtractAvailable(maxInventoryCount) }

func (i inventory) computeMeanFree() float64 {
	return float64(i.FreeCount) / float64(max(i.HostCount, 1))
}

// isCloseTo reports whether no count has changed by over a quarter, or from or to zero.
func (i inventory) isCloseTo(other inventory) bool {
	isClose := func(first, second int) bool {
		return (first == 0) == (second == 0) && max(first, second)-min(first, second) <= max(1, max(first, second)/4)
	}
	// A preferred class matters only in proportion to all spare addresses.
	isClassClose := func(first, second int) bool {
		return max(first, second)-min(first, second) <= max(1, i.Spare[0]/4, other.Spare[0]/4)
	}
	return i.Domain == other.Domain && isClose(i.HostCount, other.HostCount) && isClose(i.FreeCount, other.FreeCount) &&
		isClose(i.AvailableCount, other.AvailableCount) && isClose(i.Spare[0], other.Spare[0]) &&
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

// lazyIntervalFactor is how much longer a publisher delays a small change.
const lazyIntervalFactor = 20

// publisher sends inventories when they change, at most once per interval.
type publisher struct {
	host     *transfer.Host
	interval time.Duration
	build    func() []inventory
	send     func([]inventory)
	task     *env.Task
	sent     []inventory
	sentAt   time.Duration
	// isOutdated means that one recipient has got different counts since sent.
	isOutdated bool
}

func newPublisher(host *transfer.Host, interval time.Duration, build func() []inventory, send func([]inventory)) *publisher {
	p := &publisher{host: host, interval: interval, build: build, send: send, sentAt: env.DistantPast}
	p.task = env.NewTask(host, p.publishInventories)
	return p
}

// buildInventories strips the offers of a resuming host, which is busy, has outdated tables,
// and is probably suspended without knowing it. A search still finds its space.
func (p *publisher) buildInventories() []inventory {
	current := p.build()
	if p.host.Network.IsResuming() {
		for index := range current {
			current[index] = current[index].stripOffer()
		}
	}
	return current
}

// publishInventories must follow every change of the inventories.
func (p *publisher) publishInventories() {
	now := p.host.Now()
	if now < p.sentAt+p.interval {
		p.task.ScheduleWithin(p.sentAt + p.interval - now)
		return
	}
	current, lazyAt := p.buildInventories(), p.sentAt+lazyIntervalFactor*p.interval
	switch {
	case !p.isOutdated && slices.Equal(current, p.sent):
	case !p.isOutdated && now < lazyAt && slices.EqualFunc(current, p.sent, inventory.isCloseTo):
		p.task.ScheduleWithin(lazyAt - now)
	default:
		p.sent, p.sentAt, p.isOutdated = current, now, false
		p.send(current)
	}
}

// buildForOne returns the current inventories, for a message to a single recipient.
func (p *publisher) buildForOne() []inventory {
	current := p.buildInventories()
	if !slices.EqualFunc(current, p.sent, inventory.isCloseTo) {
		p.isOutdated = true
		p.task.ScheduleWithin(max(0, p.sentAt+p.interval-p.host.Now()))
	}
	return current
}
