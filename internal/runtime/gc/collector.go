package gc

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
)

const (
	// ObservationInterval is the time between calls of Collector.CollectIfDue. A
	// container that exists for less time may never be observed.
	ObservationInterval = 5 * time.Second
	// absenceFactor times MinAge is how long a container must be gone if no runtime
	// says so. One that returns sooner, as after a reboot, keeps its address.
	absenceFactor = 12
	// minReplacedAge protects a container whose namespace no scan can find during its setup.
	minReplacedAge = 3 * time.Second
	// replacementTimeout limits a question to Docker while a request waits.
	replacementTimeout = 500 * time.Millisecond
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
}

// Collector releases the allocations of containers that are gone. It never releases
// one that a scan finds in use, or that a runtime lists. Of the others, it releases
// after MinAge those that their own runtime omits, and after absenceFactor times as
// long those that the kernel shows to be gone.
type Collector struct {
	config       CollectorConfig
	store        *LocalStore
	sources      map[runtimeSocket]Source
	suspectCount atomic.Int64

	// Only CollectIfDue uses the other fields.
	observations *observations
	// aliveAt holds the last time at which each allocation was in use or listed.
	aliveAt   map[string]time.Duration
	nextRunAt time.Duration
}

// NewCollector returns a collector with the observations saved in config.DataDirectory.
func NewCollector(store *LocalStore, config CollectorConfig, logger *slog.Logger) *Collector {
	collector := &Collector{config: config, store: store, sources: listStandardSources(config.RunDirectory), observations: loadObservations(config.DataDirectory, logger)}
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
	now := c.store.host.Now()
	selector := request.SelectAll
	if now < c.nextRunAt {
		selector = selectRequestedSince(now - c.config.Interval)
	}
	allocations, err := c.store.host.Lookup(selector)
	if err != nil {
		return nil, err
	}
	allocations = slices.DeleteFunc(allocations, func(allocation allocator.Allocation) bool { return !isCollectable(allocation) })
	if now < c.nextRunAt {
		return nil, c.observeNew(ctx, allocations, now)
	}
	c.observations.retain(allocations)
	c.nextRunAt = now + c.config.Interval
	candidates, err := c.store.inspectAllocations(allocations, now)
	if err != nil {
		return nil, err
	}
	verdicts, err := c.askRuntimes(ctx, candidates)
	leaks, suspectCount := c.selectLeaks(candidates, verdicts, now)
	if len(leaks) > 0 && !c.config.IsDryRun {
		batch, releaseErr := c.store.ReleaseUnchanged(ctx, Batch{Instance: c.store.instance, Candidates: leaks})
		released, err = batch.Candidates, errors.Join(err, releaseErr)
	}
	c.suspectCount.Store(int64(suspectCount - len(released)))
	return released, err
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
		isUnnamed := allocation.Name == "" && allocation.Kind == allocator.KindDocker
		if isUnnamed || c.config.Named == nil && c.observations.socketByID[allocation.ID] == "" {
			unobserved = append(unobserved, c.store.describeAllocation(allocation, now))
		}
	}
	_, scanErr := c.store.inspectAllocations(unlocated, now)
	_, err := c.askRuntimes(ctx, unobserved)
	return errors.Join(scanErr, err)
}

// verdict is what the runtimes say about an allocation. Zero means nothing.
type verdict int

const (
	// omittedByDocker means that Docker omits a docker/ allocation that it has never listed.
	omittedByDocker verdict = iota + 1
	// omittedByOwner means that the runtime that the container belongs to omits it.
	omittedByOwner
	listed
)

// askRuntimes connects only to the runtimes that could list a candidate.
func (c *Collector) askRuntimes(ctx context.Context, candidates []Candidate) (verdicts map[string]verdict, err error) {
	verdicts, socketByID := map[string]verdict{}, c.observations.socketByID
	for _, socket := range slices.Sorted(maps.Keys(c.sources)) {
		source := c.sources[socket]
		isOwner := func(candidate Candidate) bool { return c.config.Named != nil || socketByID[candidate.ID] == socket }
		covered := slices.DeleteFunc(slices.Clone(candidates), func(candidate Candidate) bool {
			return !source.Covers(candidate) || socketByID[candidate.ID] != "" && !isOwner(candidate)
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
			case candidate.Kind == allocator.KindDocker:
				verdicts[candidate.ID] = omittedByDocker
			}
		}
	}
	return verdicts, errors.Join(err, c.observations.save())
}

func (c *Collector) selectLeaks(candidates []Candidate, verdicts map[string]verdict, now time.Duration) (leaks []Candidate, suspectCount int) {
	aliveAt := make(map[string]time.Duration, len(candidates))
	for _, candidate := range candidates {
		verdict := verdicts[candidate.ID]
		aliveAt[candidate.ID] = max(c.aliveAt[candidate.ID], now-candidate.Age)
		if candidate.IsInUse || verdict == listed {
			aliveAt[candidate.ID] = now
		} else if candidate.Age >= c.config.MinAge {
			suspectCount++
			isLongAbsent := now-aliveAt[candidate.ID] >= absenceFactor*c.config.MinAge
			if verdict == omittedByOwner || isLongAbsent && (candidate.isGone || verdict == omittedByDocker) {
				leaks = append(leaks, candidate)
			}
		}
	}
	c.aliveAt = aliveAt
	return leaks, suspectCount
}

// ReleaseIfGone releases the holder of offset, whose address a new container asks for,
// if the holder's container is gone. It is safe for concurrent use.
func (c *Collector) ReleaseIfGone(ctx context.Context, offset block.Offset) (isReleased bool) {
	now := c.store.host.Now()
	holders, err := c.store.host.Lookup(request.SelectOffset(offset))
	if err != nil || c.config.IsDryRun || len(holders) == 0 || !isCollectable(holders[0]) {
		return false
	}
	hasRebooted := holders[0].Boot != c.store.boot
	candidates, err := c.store.inspectAllocations(holders, now)
	if err != nil || candidates[0].IsInUse || candidates[0].Age < minReplacedAge && !hasRebooted {
		return false
	}
	// Docker lists no endpoint that is still starting.
	if holder := candidates[0]; !holder.isGone && (holder.Age < c.config.MinAge && !hasRebooted || !c.isOmittedByDocker(ctx, holder)) {
		return false
	}
	released, err := c.store.ReleaseUnchanged(ctx, Batch{Instance: c.store.instance, Candidates: candidates})
	return err == nil && len(released.Candidates) > 0
}

func (c *Collector) isOmittedByDocker(ctx context.Context, candidate Candidate) bool {
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	for _, source := range c.sources {
		if candidate.Kind == allocator.KindDocker && source.Covers(candidate) {
			live, err := source.ReadLiveSet(ctx)
			return err == nil && !live.Contains(candidate)
		}
	}
	return false
}
