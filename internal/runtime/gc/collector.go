package gc

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/verification"
)

const (
	// ObservationInterval is the time between calls of Collector.CollectIfDue. A
	// container that exists for less time may never be observed.
	ObservationInterval = 5 * time.Second
	// absenceFactor times MinAge is how long a container must be gone if no runtime
	// says so. One that returns sooner, as after a reboot, keeps its address.
	absenceFactor = 12
)

// CollectorConfig configures a Collector.
type CollectorConfig struct {
	// RunDirectory contains the runtimes' sockets at their standard relative paths.
	RunDirectory, DataDirectory string
	Interval, MinAge            time.Duration
	// Named, if not nil, replaces the standard sockets. It need not have listed a container before.
	Named Source
	// IsDryRun counts suspected leaks, and releases nothing.
	IsDryRun bool
	// CheckAllocationsUsable, if not nil, returns an error while the host refuses a container that returns. That time is no absence.
	CheckAllocationsUsable func() error
}

// Collector releases the allocations of containers that are gone. It never releases
// one that a scan finds in use, or that a runtime lists. Of the others, it releases
// after MinAge those that their own runtime omits, and after absenceFactor times as
// long those that the kernel shows to be gone.
type Collector struct {
	config          CollectorConfig
	store           *LocalStore
	sources         map[runtimeSocket]Source
	suspectCount    atomic.Int64
	dockerAllocated chan struct{}

	// mutex guards the other fields.
	mutex        sync.Mutex
	observations *observations
	// absenceByID holds, for each container that the run at judgedAt has found missing, how long the runs have observed that.
	absenceByID         map[string]time.Duration
	judgedAt, nextRunAt time.Duration
	// observedUntil is a time up to which every allocation has a known namespace and runtime.
	observedUntil time.Duration
}

// NewCollector returns a collector with the observations saved in config.DataDirectory.
func NewCollector(store *LocalStore, config CollectorConfig, logger *slog.Logger) *Collector {
	collector := &Collector{config: config, store: store, sources: listStandardSources(config.RunDirectory), observations: loadObservations(config.DataDirectory, logger)}
	collector.dockerAllocated, collector.observedUntil = make(chan struct{}, 1), env.DistantPast
	if config.Named != nil {
		collector.sources = map[runtimeSocket]Source{"named": config.Named}
	}
	return collector
}

// CountSuspectedLeaks returns how many allocations the latest run left that are at
// least MinAge old, not in use and not listed. It is safe for concurrent use.
func (c *Collector) CountSuspectedLeaks() int { return int(c.suspectCount.Load()) }

// CollectIfDue collects once per Interval, and returns the leaks that it has released.
// Other calls only record the namespace and the runtime of new allocations.
func (c *Collector) CollectIfDue(ctx context.Context) (released []Candidate, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.store.host.Now()
	selector := request.SelectAll
	if now < c.nextRunAt {
		selector = selectRequestedSince(max(now-c.config.Interval, c.observedUntil))
	}
	allocations, err := c.store.host.Lookup(selector)
	if errors.Is(err, verification.ErrPending) {
		// Every reboot has this phase. The next call collects instead.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	allocations = selectCollectable(allocations)
	if now < c.nextRunAt {
		return nil, c.observeNew(ctx, allocations, now)
	}
	c.observations.retainAllocations(allocations)
	c.nextRunAt = now + c.config.Interval
	report, err := c.findLeaks(ctx, allocations, now, leakPolicy{c.config.MinAge, absenceFactor * c.config.MinAge})
	if c.config.IsDryRun {
		return nil, err
	}
	report, releaseErr := c.releaseLeaks(ctx, c.store, report)
	return report.Released, errors.Join(err, releaseErr)
}

// CollectNow is `ringlet gc` without a source. It does not wait for a container to return.
// It releases through target, which must wrap the collector's store.
func (c *Collector) CollectNow(ctx context.Context, target Store, options Options) (Report, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.store.host.Now()
	allocations, err := c.store.host.Lookup(request.SelectAll)
	if err != nil {
		return Report{}, err
	}
	collectable := selectCollectable(allocations)
	report, err := c.findLeaks(ctx, collectable, now, leakPolicy{minAge: options.MinAge})
	if err != nil {
		return Report{}, err
	}
	report.DryRun, report.OtherCount = options.DryRun, len(allocations)-len(collectable)
	return c.releaseLeaks(ctx, target, report)
}

func selectCollectable(allocations []allocator.Allocation) []allocator.Allocation {
	return slices.DeleteFunc(allocations, func(allocation allocator.Allocation) bool { return !isCollectable(allocation) })
}

// findLeaks continues after the failure of a runtime, and then returns both a report and an error.
func (c *Collector) findLeaks(ctx context.Context, allocations []allocator.Allocation, now time.Duration, policy leakPolicy) (Report, error) {
	candidates, err := c.store.inspectAllocations(allocations, now)
	if err != nil {
		return Report{}, err
	}
	verdicts, err := c.askRuntimes(ctx, candidates)
	report, absenceByID := Report{Released: []Candidate{}}, map[string]time.Duration{}
	// In a longer gap, as during a pause or failed scans, a container may have returned or been refused.
	observedDuration := min(now-c.judgedAt, 2*c.config.Interval+ObservationInterval)
	canReturn := c.config.CheckAllocationsUsable == nil || c.config.CheckAllocationsUsable() == nil
	for _, candidate := range candidates {
		if isAlive := (candidate.IsInUse && !candidate.IsDetached) || verdicts[candidate.ID] == listed; !isAlive && canReturn {
			absenceByID[candidate.ID] = 0
			if absence, wasMissing := c.absenceByID[candidate.ID]; wasMissing {
				absenceByID[candidate.ID] = min(absence+observedDuration, candidate.Age)
			}
		}
		policy.judgeCandidate(&report, candidate, verdicts[candidate.ID], absenceByID[candidate.ID])
	}
	c.absenceByID, c.judgedAt = absenceByID, now
	c.suspectCount.Store(int64(report.SuspectedCount + len(report.Released)))
	return report, err
}

func (c *Collector) releaseLeaks(ctx context.Context, target Store, report Report) (Report, error) {
	report, err := releaseLeaks(ctx, target, c.store.instance, report)
	if !report.DryRun {
		c.suspectCount.Add(-int64(len(report.Released)))
	}
	return report, err
}

func selectRequestedSince(since time.Duration) request.Selector {
	return func(local *allocator.Allocator) ([]allocator.Allocation, uint64) {
		return local.ListRequestedSince(since)
	}
}

func (c *Collector) observeNew(ctx context.Context, allocations []allocator.Allocation, now time.Duration) error {
	var unlocated []allocator.Allocation
	var unobserved []Candidate
	for _, allocation := range allocations {
		if !allocation.Namespace.IsKnown() {
			unlocated = append(unlocated, allocation)
		}
		isUnnamed := allocation.Name == "" && allocation.Kind == container.KindDocker
		hasUnknownRuntime := c.config.Named == nil && c.observations.socketByID[allocation.ID] == ""
		if isUnnamed || hasUnknownRuntime {
			unobserved = append(unobserved, c.store.describeAllocation(allocation, now))
		}
	}
	if len(unlocated)+len(unobserved) == 0 {
		// The margin covers a request that had not been committed at the lookup.
		c.observedUntil = now - ObservationInterval
	}
	_, scanErr := c.store.inspectAllocations(unlocated, now)
	_, err := c.askRuntimes(ctx, unobserved)
	return errors.Join(scanErr, err)
}

// askRuntimes connects only to the runtimes that could list a candidate.
func (c *Collector) askRuntimes(ctx context.Context, candidates []Candidate) (verdicts map[string]verdict, err error) {
	verdicts, socketByID := map[string]verdict{}, c.observations.socketByID
	for _, socket := range slices.Sorted(maps.Keys(c.sources)) {
		source := c.sources[socket]
		isOwner := func(candidate Candidate) bool { return c.config.Named != nil || socketByID[candidate.ID] == socket }
		covered := slices.DeleteFunc(slices.Clone(candidates), func(candidate Candidate) bool {
			hasOtherOwner := socketByID[candidate.ID] != "" && !isOwner(candidate)
			return !source.Covers(candidate) || hasOtherOwner
		})
		if len(covered) == 0 {
			continue
		}
		live, readErr := source.ReadLiveSet(ctx)
		if readErr != nil {
			// Most standard sockets are absent, and Docker's containerd does not serve CRI.
			if slices.ContainsFunc(covered, isOwner) && !errors.Is(readErr, errDockerStopped) {
				err = errors.Join(err, readErr)
			}
			continue
		}
		err = errors.Join(err, c.store.recordNames(covered, live.Names))
		for _, candidate := range covered {
			switch {
			case live.Contains(candidate):
				verdicts[candidate.ID] = listed
				if c.config.Named == nil {
					socketByID[candidate.ID] = socket
				}
			case isOwner(candidate):
				verdicts[candidate.ID] = omittedByOwner
			case candidate.Kind == container.KindDocker && !candidate.hasOtherEngine:
				verdicts[candidate.ID] = omittedByDocker
			}
		}
	}
	return verdicts, errors.Join(err, c.observations.writeFile())
}
