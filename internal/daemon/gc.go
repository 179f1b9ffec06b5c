package daemon

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/runtime/gc"
)

const (
	minGCInterval = time.Second
	// dockerStartTime is how long Docker usually takes to configure an address.
	dockerStartTime = time.Second
	// claimedLeakTimeout limits the delay of the answer to another host's claim of an allocated address.
	claimedLeakTimeout = 400 * time.Millisecond
)

// GCConfig configures periodic garbage collection.
type GCConfig struct {
	// Runtime is "cri", "docker", "podman", "none" or "auto". Empty means "auto".
	Runtime          string
	SocketPath       string
	Networks         []string
	Interval, MinAge time.Duration
}

// startGC looks for the runtimes' sockets in the parent of the runtime directory, which is /run by default.
func (i *instance) startGC() error {
	runtimeDirectory, err := filepath.Abs(i.config.Storage.RuntimeDirectory)
	if err != nil {
		return err
	}
	config, err := i.config.Runtimes.GC.buildCollectorConfig()
	if err != nil {
		return err
	}
	config.RunDirectory, config.DataDirectory = filepath.Dir(runtimeDirectory), i.config.Storage.DataDirectory
	config.CheckAllocationsUsable = i.node.CheckAllocationsUsable
	collector := gc.NewCollector(i.runtimes.gcStore, config, i.logger)
	i.runtimes.collector.Store(collector)
	// Prometheus sees the first failure only if the counter starts at zero.
	i.loop.Post(func() { i.environment.Counters["gc.failed"] = 0 })
	i.loop.Post(func() { i.node.Claims.SetLeakRelease(i.releaseClaimedLeaks) })
	i.goroutines.Go(func() {
		for i.awaitCollection(min(config.Interval, gc.ObservationInterval)) {
			i.recordCollection(collector.CollectIfDue(i.lifetime))
		}
	})
	return nil
}

// releaseClaimedLeaks lets a container of another host take the static address of one that is gone.
func (i *instance) releaseClaimedLeaks(offsets []block.Offset, done func()) {
	ctx, cancel := context.WithTimeout(i.lifetime, claimedLeakTimeout)
	context.AfterFunc(ctx, func() { i.loop.Post(done) })
	i.goroutines.Go(func() {
		defer cancel()
		var releases sync.WaitGroup
		for _, offset := range offsets {
			releases.Go(func() { i.runtimes.collector.Load().ReleaseIfGone(ctx, offset, allocator.KindPlain) })
		}
		releases.Wait()
	})
}

func (c GCConfig) buildCollectorConfig() (config gc.CollectorConfig, err error) {
	runtime := strings.ToLower(c.Runtime)
	config = gc.CollectorConfig{Interval: c.Interval, MinAge: c.MinAge, IsDryRun: runtime == "none"}
	switch {
	case (runtime == "" || runtime == "auto") && (c.SocketPath != "" || len(c.Networks) > 0):
		err = errors.New("--gc-socket and --gc-network require --gc-runtime cri, docker or podman")
	case (runtime == "" || config.IsDryRun) && c.Interval == 0:
		// The zero GCConfig selects the defaults.
		config.Interval, config.MinAge = gc.DefaultInterval, gc.DefaultMinAge
	case c.Interval < minGCInterval:
		err = fmt.Errorf("--gc-interval is %s, expected at least %s", c.Interval, minGCInterval)
	case c.MinAge < 0:
		err = fmt.Errorf("--gc-min-age %s is negative", c.MinAge)
	case runtime != "" && runtime != "auto" && !config.IsDryRun:
		if config.Named, err = gc.NewRuntimeSource(runtime, c.SocketPath, c.Networks); err != nil {
			err = fmt.Errorf("--gc-runtime and --gc-network: %w", err)
		}
	}
	return config, err
}

// awaitCollection returns false once the instance stops. It returns early after a Docker
// allocation, whose namespace only a scan can tell.
func (i *instance) awaitCollection(interval time.Duration) bool {
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for dockerAllocated := i.runtimes.dockerAllocated; ; dockerAllocated = nil {
		select {
		case <-i.lifetime.Done():
			return false
		case <-timer.C:
			return true
		case <-dockerAllocated:
			timer.Reset(dockerStartTime)
		}
	}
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
		if allocation, _ := s.instance.node.Allocator.LookupID(candidate.ID); allocation.Kind == allocator.KindDocker {
			s.instance.protectStartingContainer(candidate.ID)
		}
	}
	return s.Store.ReleaseUnchanged(ctx, batch)
}
