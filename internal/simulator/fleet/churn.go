package fleet

import (
	"slices"
	"time"

	"ringlet/internal/simulator"
)

const (
	evidenceDelay                        = 10 * time.Minute
	minContainerCount, maxContainerCount = 5, 600
	// referenceHostCount hosts fill half of the block with those container counts.
	referenceHostCount = 1800
	// maxBacklogCount is what "level" means: the departed hosts that still have a
	// row or a range never exceed the departures of 90 minutes.
	maxBacklogCount = 75
	// periodCount is the number of reports. The split covers two of the periods.
	periodCount, firstSplitPeriod = 14, 4
)

// ChurnOptions are the parameters of RunChurn.
type ChurnOptions struct {
	Seed      uint64
	HostCount int
	Duration  time.Duration
	// BatchSize hosts depart, and as many join, at the same instant. With 1 the
	// departures are a Poisson process; larger batches are evenly spaced.
	BatchSize int
}

// Extent is the minimum and the maximum of a quantity's samples.
type Extent struct{ Min, Max int }

// Period summarizes the samples, one a minute, of a fourteenth of the duration.
type Period struct {
	End            time.Duration
	IsSplit        bool
	DepartureCount int
	// Stranded counts the addresses of departed hosts, pools and the machine that
	// is down, as each site sees its own.
	Stranded, MemberRows, Ranges Extent
}

type churn struct {
	*simulator.Cluster
	options ChurnOptions
	// observers holds one host of each site. They are the seeds and never depart.
	observers      []*simulator.Host
	replaceable    []*simulator.Host
	departureCount int
}

// RunChurn runs complete nodes through 50 departures and joins an hour. Half of
// the departing hosts leave; the others are destroyed, with evidence from the
// fence hook ten minutes later. One machine is down without evidence throughout,
// and all sites are split for the third seventh of the duration. It panics with a
// *simulator.Violation unless the backlog stays level and all space returns.
func RunChurn(options ChurnOptions, reportPeriod func(Period)) {
	c := &churn{options: options, Cluster: simulator.New(simulator.Options{
		Seed: options.Seed, CIDR: cidr, IsLarge: true, HasFenceHook: true, EvidenceDelay: evidenceDelay,
	})}
	for _, site := range sites {
		c.observers = append(c.observers, c.AddHost(site.name))
	}
	unavailable := c.AddHost(sites[0].name)
	for index := len(c.Hosts); index < options.HostCount; index++ {
		c.joinHost(selectSite(index))
	}
	c.Bootstrap()
	unavailable.AllocateMany(maxContainerCount / 2)
	unavailable.CutPower()
	c.scheduleBatch()
	for index := range periodCount {
		isSplit := index == firstSplitPeriod || index == firstSplitPeriod+1
		c.ReplaceCuts(func() {
			if isSplit {
				c.IsolateSite(sites[0].name)
				c.IsolateSite(sites[1].name)
			}
		})
		reportPeriod(c.runPeriod(isSplit))
	}
	unavailable.Start()
	c.RunFor(evidenceDelay + time.Minute)
	c.RequireWithin(time.Minute, c.ExplainStrandedSpace)
}

func (c *churn) joinHost(site string) {
	host := c.AddHost(site)
	host.Disk.DiscardsEntries = true
	c.replaceable = append(c.replaceable, host)
	containerCount := minContainerCount + c.Random.IntN(maxContainerCount-minContainerCount)
	c.AfterFunc(30*time.Second, func() {
		for range containerCount * referenceHostCount / max(referenceHostCount, c.options.HostCount) {
			host.AllocateNext()
		}
	})
}

func (c *churn) scheduleBatch() {
	delay := churnInterval * time.Duration(c.options.BatchSize)
	if c.options.BatchSize == 1 {
		delay = time.Duration(c.Random.ExpFloat64() * float64(delay))
	}
	if c.Now()+delay > c.options.Duration {
		return
	}
	c.AfterFunc(delay, func() {
		var departed []*simulator.Host
		for range c.options.BatchSize {
			index := c.Random.IntN(len(c.replaceable))
			departed = append(departed, c.replaceable[index])
			c.replaceable = slices.Delete(c.replaceable, index, index+1)
		}
		for _, host := range departed {
			c.removeHost(host)
			c.joinHost(host.Config.Site)
		}
		c.scheduleBatch()
	})
}

func (c *churn) removeHost(host *simulator.Host) {
	if c.departureCount++; c.departureCount%2 == 0 {
		host.Destroy()
	} else {
		host.ReleaseAll()
		host.Leave()
	}
	// The machine is removed even if its leave has failed.
	c.AfterFunc(time.Minute, host.Discard)
}

func (c *churn) runPeriod(isSplit bool) Period {
	var strandedCounts, rowCounts, rangeCounts []int
	for end := c.Now() + c.options.Duration/periodCount; c.Now() < end; {
		c.RunFor(min(time.Minute, end-c.Now()))
		strandedCount, rowCount := c.sampleBacklog()
		strandedCounts, rowCounts = append(strandedCounts, strandedCount), append(rowCounts, rowCount)
		rangeCounts = append(rangeCounts, c.observers[0].Node.Replica.Ring().CountRanges())
	}
	computeExtent := func(samples []int) Extent { return Extent{slices.Min(samples), slices.Max(samples)} }
	return Period{c.Now(), isSplit, c.departureCount, computeExtent(strandedCounts), computeExtent(rowCounts), computeExtent(rangeCounts)}
}

func (c *churn) sampleBacklog() (strandedCount, rowCount int) {
	ownerCount := 0
	for _, observer := range c.observers {
		local, domain := observer.Node.Replica, observer.ID().Domain
		rowCount += len(local.Epoch(domain).Members)
		for _, owner := range local.Ring().ListOwners() {
			if owner.Domain == domain && (owner.IsPool() || !c.FindHost(owner.Node).IsRunning()) {
				ownerCount++
				strandedCount += local.Ring().CountOwned(owner)
			}
		}
	}
	if ownerCount > maxBacklogCount || max(rowCount-c.options.HostCount, c.options.HostCount-rowCount) > maxBacklogCount {
		c.ReportViolation(simulator.Liveness, "%d absent hosts own ranges, and %d hosts have %d rows", ownerCount, c.options.HostCount, rowCount)
	}
	return strandedCount, rowCount
}
