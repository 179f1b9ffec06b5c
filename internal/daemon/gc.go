package daemon

import (
	"errors"
	"fmt"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/reconcile"
)

const minGCInterval = time.Second

// GCConfig configures periodic garbage collection.
type GCConfig struct {
	// Runtime is empty by default, which turns collection off, because the list of
	// the wrong runtime omits live containers. Set it on every host that runs
	// containers, to recover lost releases. See journal/reconciliation.md.
	Runtime          string
	SocketPath       string
	Networks         []string
	Interval, MinAge time.Duration
}

func (i *instance) startGC() error {
	config := i.config.Runtimes.GC
	switch {
	case config.Runtime == "" && (config.SocketPath != "" || len(config.Networks) > 0):
		return errors.New("--gc-socket and --gc-network require --gc-runtime")
	case config.Runtime == "":
		return nil
	case config.Interval < minGCInterval:
		return fmt.Errorf("--gc-interval is %s, expected at least %s", config.Interval, minGCInterval)
	case config.MinAge < 0:
		return fmt.Errorf("--gc-min-age %s is negative", config.MinAge)
	}
	source, err := reconcile.NewRuntimeSource(config.Runtime, config.SocketPath, config.Networks)
	if err != nil {
		return fmt.Errorf("--gc-runtime and --gc-network: %w", err)
	}
	// Prometheus sees the first failure only if the counter starts at zero.
	i.loop.Post(func() { i.environment.Counters["gc.failed"] = 0 })
	i.goroutines.Go(func() {
		for {
			select {
			case <-i.lifetime.Done():
				return
			case <-time.After(config.Interval):
				i.collectGarbage(source, config.MinAge)
			}
		}
	})
	return nil
}

func (i *instance) collectGarbage(source reconcile.Source, minAge time.Duration) {
	report, err := reconcile.CollectGarbage(i.lifetime, i.runtimes.gcStore, source, reconcile.Options{MinAge: minAge})
	if err != nil && i.lifetime.Err() == nil {
		i.logger.Warn("garbage collection failed", "error", err)
		i.loop.Post(func() { i.environment.Counters.Increment("gc.failed") })
	}
	i.loop.Post(func() { i.environment.Counters["gc.released"] += uint64(len(report.Released)) })
}

func (i *instance) listGCCandidates(api.Empty) (reconcile.Batch, error) {
	return i.runtimes.gcStore.ListCandidates(i.lifetime)
}

func (i *instance) releaseGCCandidates(batch reconcile.Batch) (reconcile.Batch, error) {
	return i.runtimes.gcStore.ReleaseUnchanged(i.lifetime, batch)
}
