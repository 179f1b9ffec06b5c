package release

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"ringlet/internal/runtime/cni/portrecord"
)

// chainedRetryInterval spaces the runs of the plugin for a container that outlives its allocation.
// With pollInterval, it is below the default reuse delay.
const chainedRetryInterval = 20 * time.Second

// maxChainedFailureCount ends the attempts on a host without iptables, where portmap always fails. The plugin then deletes a listed mapping itself.
const maxChainedFailureCount = 30

type removalAttempts struct {
	latestAt     time.Time
	failureCount int
}

// chainedPortRemover sends portmap the DEL of each attachment whose allocation has ended without one.
type chainedPortRemover struct {
	runtimeDirectory string
	retained         *retention
	attempts         map[portrecord.PendingDelete]*removalAttempts
	// isMissing has the files that the last writeMissingRecords did not find.
	isMissing map[portrecord.PendingDelete]bool
}

func (r *chainedPortRemover) removeMappings(ctx context.Context) (lastErr error) {
	paths, earlierAttempts := portrecord.ListPendingDeletes(r.runtimeDirectory), r.attempts
	if r.attempts = map[portrecord.PendingDelete]*removalAttempts{}; len(paths) == 0 {
		return nil
	}
	allocations, _ := r.retained.local.ListAllocations()
	r.writeMissingRecords(allocations, paths)
	isAllocated := make(map[string]bool, len(allocations))
	for _, allocation := range allocations {
		isAllocated[portrecord.HashID(allocation.ID)] = true
	}
	for _, pending := range paths {
		if idHash, _ := pending.ParseName(); isAllocated[idHash] {
			continue
		}
		attempts := cmp.Or(earlierAttempts[pending], &removalAttempts{})
		if r.attempts[pending] = attempts; time.Since(attempts.latestAt) < chainedRetryInterval {
			continue
		}
		attempts.latestAt = time.Now()
		if err := r.retained.removeMappings(ctx, pending); err != nil {
			if attempts.failureCount++; attempts.failureCount >= maxChainedFailureCount {
				err = errors.Join(err, finishWithoutPortmap(ctx, pending))
			}
			lastErr = err
		}
	}
	return lastErr
}

// finishWithoutPortmap removes pending, unless a listed mapping cannot be deleted.
func finishWithoutPortmap(ctx context.Context, pending portrecord.PendingDelete) error {
	switch {
	case hasListedMapping(ctx, pending):
		return removeChainedMappings(ctx, pending, portrecord.BypassVariable+"=true")
	case ctx.Err() != nil:
		return nil
	}
	return pending.RemoveFile()
}

// removeChainedMappings does nothing if pending has had its DEL. Each of variables is NAME=VALUE.
func removeChainedMappings(ctx context.Context, pending portrecord.PendingDelete, variables ...string) error {
	invocation, err := pending.ReadFile()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	invocation.Environment = append(invocation.Environment, variables...)
	return runRemoval(ctx, invocation, portrecord.ChainedRemovalCommand, pending.RemoveFile)
}
