package daemon

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/netns"
	"ringlet/internal/runtime/gc"
)

const minGCInterval = time.Second

// GCConfig configures periodic garbage collection.
type GCConfig struct {
	// Runtime is "cri", "docker", "podman", "none" or "auto". Empty means "auto".
	Runtime          string
	SocketPath       string
	Networks         []string
	Interval, MinAge time.Duration
}

// collector runs one garbage collection and returns the released allocations.
type collector func() ([]gc.Candidate, error)

func (i *instance) startGC() error {
	config := i.config.Runtimes.GC
	isAutomatic := config.Runtime == "" || strings.EqualFold(config.Runtime, "auto")
	switch {
	case strings.EqualFold(config.Runtime, "none"):
		return nil
	case isAutomatic && (config.SocketPath != "" || len(config.Networks) > 0):
		return errors.New("--gc-socket and --gc-network require --gc-runtime cri, docker or podman")
	case config.Runtime == "" && config.Interval == 0:
		// The zero GCConfig selects the defaults.
		config.Interval, config.MinAge = gc.DefaultInterval, gc.DefaultMinAge
	case config.Interval < minGCInterval:
		return fmt.Errorf("--gc-interval is %s, expected at least %s", config.Interval, minGCInterval)
	case config.MinAge < 0:
		return fmt.Errorf("--gc-min-age %s is negative", config.MinAge)
	}
	if isAutomatic {
		return i.startDetector(config)
	}
	source, err := gc.NewRuntimeSource(config.Runtime, config.SocketPath, config.Networks)
	if err != nil {
		return fmt.Errorf("--gc-runtime and --gc-network: %w", err)
	}
	i.scheduleCollector(config.Interval, func() ([]gc.Candidate, error) {
		report, err := gc.CollectGarbage(i.lifetime, i.runtimes.gcStore, source, gc.Options{MinAge: config.MinAge})
		return report.Released, err
	})
	return nil
}

// startDetector looks for the runtimes' sockets in the parent of the runtime directory, which is /run by default.
func (i *instance) startDetector(config GCConfig) error {
	runtimeDirectory, err := filepath.Abs(i.config.Storage.RuntimeDirectory)
	if err != nil {
		return err
	}
	detector := gc.NewDetector(i.runtimes.gcStore, gc.DetectorConfig{
		RunDirectory: filepath.Dir(runtimeDirectory), DataDirectory: i.config.Storage.DataDirectory,
		Interval: config.Interval, MinAge: config.MinAge, ListConfiguredAddresses: netns.ListProcessAddresses,
	}, i.logger)
	i.scheduleCollector(min(config.Interval, gc.ObservationInterval), func() ([]gc.Candidate, error) {
		return detector.CollectIfDue(i.lifetime, time.Now())
	})
	return nil
}

func (i *instance) scheduleCollector(interval time.Duration, collectGarbage collector) {
	// Prometheus sees the first failure only if the counter starts at zero.
	i.loop.Post(func() { i.environment.Counters["gc.failed"] = 0 })
	i.goroutines.Go(func() {
		for {
			select {
			case <-i.lifetime.Done():
				return
			case <-time.After(interval):
				i.recordCollection(collectGarbage())
			}
		}
	})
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

func (i *instance) listGCCandidates(api.Empty) (gc.Batch, error) {
	return i.runtimes.gcStore.ListCandidates(i.lifetime)
}

func (i *instance) releaseGCCandidates(batch gc.Batch) (gc.Batch, error) {
	return i.runtimes.gcStore.ReleaseUnchanged(i.lifetime, batch)
}
