package fleet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

const (
	evidenceDelay  = 10 * time.Minute
	sampleInterval = time.Minute
	// maxBacklogCount is what "level" means: the departed hosts that still have a
	// row or a range never exceed the departures of one hour.
	maxBacklogCount = 50
	periodCount     = 14
)

// ChurnOptions are the parameters of RunChurn.
type ChurnOptions struct {
	Seed      uint64
	HostCount int
	// The split separates all sites, from two sevenths of Duration.
	Duration, SplitDuration time.Duration
	// UsesCompleteNodes runs node.Node on package simulator. Otherwise an ideal
	// network replaces the overlay, and a fixed policy replaces package refill.
	UsesCompleteNodes bool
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

// churnModel is a running fleet in which hosts depart and join until ChurnOptions.Duration.
type churnModel interface {
	// advanceTime runs for sampleInterval.
	advanceTime(isSplit bool)
	takeSample() sample
	restartUnavailableHost()
	checkUniqueness() error
}

type sample struct {
	departureCount, absentOwnerCount, strandedCount, rowCount, rangeCount int
}

// addDomain counts a domain's rows and stranded space in the replica of one of its hosts.
func (s *sample) addDomain(local *replica.Replica, domain hostid.Domain, isRunning func(hostid.Node) bool) {
	s.rowCount += len(local.Epoch(domain).Members)
	s.rangeCount = max(s.rangeCount, local.Ring().CountRanges())
	for _, owner := range local.Ring().ListOwners() {
		if owner.Domain == domain && (owner.IsPool() || !isRunning(owner.Node)) {
			s.absentOwnerCount++
			s.strandedCount += local.Ring().CountOwned(owner)
		}
	}
}

// RunChurn simulates 50 departures and joins an hour. Half of the departing hosts
// leave; the others are destroyed, with evidence from the fence hook ten minutes
// later. One machine is down without evidence throughout. It fails unless the
// backlog stays level and all space returns once that machine is back. With
// complete nodes, the simulator's own checks panic with a *simulator.Violation.
func RunChurn(options ChurnOptions, reportPeriod func(Period)) error {
	createModel := newIdealFleet
	if options.UsesCompleteNodes {
		createModel = newCompleteFleet
	}
	model, splitStart := createModel(options), options.Duration*2/7
	var samples []sample
	for now := sampleInterval; now <= options.Duration; now += sampleInterval {
		isSplit := now > splitStart && now <= splitStart+options.SplitDuration
		model.advanceTime(isSplit)
		last := model.takeSample()
		if max(last.absentOwnerCount, last.rowCount-options.HostCount, options.HostCount-last.rowCount) > maxBacklogCount {
			return fmt.Errorf("after %v, %d absent hosts own ranges and %d hosts have %d rows", now, last.absentOwnerCount, options.HostCount, last.rowCount)
		}
		if err := model.checkUniqueness(); err != nil {
			return err
		}
		if samples = append(samples, last); time.Duration(len(samples))*sampleInterval*periodCount >= options.Duration {
			reportPeriod(summarizeSamples(samples, now, isSplit))
			samples = nil
		}
	}
	model.restartUnavailableHost()
	for range evidenceDelay/sampleInterval + 2 {
		model.advanceTime(false)
	}
	if last := model.takeSample(); last.strandedCount > 0 || last.rowCount != options.HostCount {
		return fmt.Errorf("at the end, %d addresses are stranded and %d hosts have %d rows", last.strandedCount, options.HostCount, last.rowCount)
	}
	return model.checkUniqueness()
}

func summarizeSamples(samples []sample, end time.Duration, isSplit bool) Period {
	var strandedCounts, rowCounts, rangeCounts []int
	for _, next := range samples {
		strandedCounts, rowCounts = append(strandedCounts, next.strandedCount), append(rowCounts, next.rowCount)
		rangeCounts = append(rangeCounts, next.rangeCount)
	}
	computeExtent := func(values []int) Extent { return Extent{slices.Min(values), slices.Max(values)} }
	return Period{end, isSplit, samples[len(samples)-1].departureCount, computeExtent(strandedCounts), computeExtent(rowCounts), computeExtent(rangeCounts)}
}

// drawInterval returns the time to the next event of a Poisson process.
func drawInterval(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}
