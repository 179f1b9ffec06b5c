package release

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/runtime/cni/portrecord"
)

// chainedRetryInterval spaces the runs of the plugin for a container that outlives its allocation.
// With pollInterval, it is below the default reuse delay.
const chainedRetryInterval = 20 * time.Second

// chainedPortRemover sends portmap the DEL of each attachment whose allocation has ended without one.
type chainedPortRemover struct {
	runtimeDirectory string
	local            *allocator.Allocator
	attemptedAt      map[portrecord.PendingDelete]time.Time
}

func (r *chainedPortRemover) removeMappings(ctx context.Context) (lastErr error) {
	paths, earlierAttempts := portrecord.ListPendingDeletes(r.runtimeDirectory), r.attemptedAt
	if r.attemptedAt = map[portrecord.PendingDelete]time.Time{}; len(paths) == 0 {
		return nil
	}
	allocations, _ := r.local.ListAllocations()
	isAllocated := make(map[string]bool, len(allocations))
	for _, allocation := range allocations {
		isAllocated[portrecord.HashID(allocation.ID)] = true
	}
	for _, pending := range paths {
		if idHash, _ := pending.ParseName(); isAllocated[idHash] {
			continue
		}
		if r.attemptedAt[pending] = earlierAttempts[pending]; time.Since(earlierAttempts[pending]) < chainedRetryInterval {
			continue
		}
		r.attemptedAt[pending] = time.Now()
		invocation, err := pending.ReadFile()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil {
			err = runRemoval(ctx, invocation, portrecord.ChainedRemovalCommand, pending.RemoveFile)
		}
		if err != nil {
			lastErr = err
		}
	}
	return lastErr
}
