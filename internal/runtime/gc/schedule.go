package gc

import (
	"context"
	"time"

	"ringlet/internal/platform/wakeup"
)

// dockerStartTime is how long Docker usually takes to configure an address.
const dockerStartTime = time.Second

// Run calls CollectIfDue until ctx ends, and passes each result to record.
func (c *Collector) Run(ctx context.Context, record func(released []Candidate, err error)) {
	for c.awaitNextRun(ctx) {
		record(c.CollectIfDue(ctx))
	}
}

// RecordDockerAllocation advances the next run, because only a scan can tell the namespace of a Docker allocation.
func (c *Collector) RecordDockerAllocation() {
	wakeup.SendSignal(c.dockerAllocated)
}

// awaitNextRun returns false once ctx has ended.
func (c *Collector) awaitNextRun(ctx context.Context) bool {
	timer := time.NewTimer(wakeup.ComputeTickDelay(min(c.config.Interval, ObservationInterval)))
	defer timer.Stop()
	for dockerAllocated := c.dockerAllocated; ; dockerAllocated = nil {
		select {
		case <-ctx.Done():
			return false
		case <-timer.C:
			return true
		case <-dockerAllocated:
			timer.Reset(dockerStartTime)
		}
	}
}
