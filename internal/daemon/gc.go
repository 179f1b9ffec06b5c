package daemon

import (
	"context"
	"path/filepath"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/runtime/gc"
	"ringlet/internal/runtime/scan"
)

// GCConfig configures periodic garbage collection.
type GCConfig = gc.Settings

// startGC looks for the runtimes' sockets in the parent of the runtime directory, which is /run by default.
func (i *instance) startGC() error {
	runtimeDirectory, err := filepath.Abs(i.config.Storage.RuntimeDirectory)
	if err != nil {
		return err
	}
	config, err := i.config.Runtimes.GC.BuildCollectorConfig()
	if err != nil {
		return err
	}
	config.RunDirectory, config.DataDirectory = filepath.Dir(runtimeDirectory), i.config.Storage.DataDirectory
	config.CheckAllocationsUsable = i.node.CheckAllocationsUsable
	collector := gc.NewCollector(i.runtimes.gcStore, config, i.logger)
	i.runtimes.collector.Store(collector)
	// Prometheus sees the first failure only if the counter starts at zero.
	i.loop.Post(func() { i.environment.Counters["gc.failed"] = 0 })
	releaseLeaks := func(offsets []block.Offset, done func()) {
		i.goroutines.Go(func() { collector.ReleaseClaimedLeaks(i.lifetime, offsets, func() { i.loop.Post(done) }) })
	}
	i.loop.Post(func() { i.node.Claims.SetLeakRelease(releaseLeaks) })
	i.goroutines.Go(func() { collector.Run(i.lifetime, i.recordCollection) })
	return nil
}

func (i *instance) recordCollection(released []gc.Candidate, err error) {
	if err != nil && i.lifetime.Err() == nil {
		i.logger.Warn("garbage collection failed", "error", err)
		i.loop.Post(func() { i.environment.Counters.Increment("gc.failed") })
	}
	if len(released) > 0 {
		i.loop.Post(func() { i.environment.Counters["gc.released"] += uint64(len(released)) })
	}
}

func (i *instance) collectGarbage(options gc.Options) (gc.Report, error) {
	return i.runtimes.collector.Load().CollectNow(i.lifetime, operatorStore{i.runtimes.gcStore, i}, options)
}

func (i *instance) listGCCandidates(api.Empty) (gc.Batch, error) {
	return i.runtimes.gcStore.ListCandidates(i.lifetime)
}

func (i *instance) releaseGCCandidates(batch gc.Batch) (gc.Batch, error) {
	return operatorStore{i.runtimes.gcStore, i}.ReleaseUnchanged(i.lifetime, batch)
}

// operatorStore is the gc.Store of `ringlet gc`, whose --min-age may be too short for a container's start.
type operatorStore struct {
	gc.Store
	instance *instance
}

func (s operatorStore) ReleaseUnchanged(ctx context.Context, batch gc.Batch) (gc.Batch, error) {
	for _, candidate := range batch.Candidates {
		// A CNI candidate's namespace is gone, so its container is not starting.
		if allocation, _ := s.instance.node.Allocator.LookupID(candidate.ID); allocation.Kind == container.KindDocker {
			scan.ProtectStartingContainer(s.instance.node.Allocator, candidate.ID, s.instance.loop.Now())
		}
	}
	return s.Store.ReleaseUnchanged(ctx, batch)
}
