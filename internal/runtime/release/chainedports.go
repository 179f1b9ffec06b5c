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
	unallocated := map[portrecord.PendingDelete]time.Time{}
	for _, pending := range portrecord.ListPendingDeletes(r.runtimeDirectory) {
		unallocated[pending] = r.attemptedAt[pending]
	}
	if r.attemptedAt = unallocated; len(unallocated) == 0 {
		return nil
	}
	allocations, _ := r.local.ListAllocations()
	for _, allocation := range allocations {
		delete(unallocated, portrecord.LocatePendingDelete(r.runtimeDirectory, allocation.ID))
	}
	for pending, attemptedAt := range unallocated {
		if time.Since(attemptedAt) < chainedRetryInterval {
			continue
		}
		unallocated[pending] = time.Now()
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
