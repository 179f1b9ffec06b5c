package gc

import (
	"context"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/request"
)

const (
	// minReplacedAge protects a container whose namespace no scan can find during its setup.
	minReplacedAge = 3 * time.Second
	// replacementTimeout limits a question to Docker while a request waits.
	replacementTimeout = 500 * time.Millisecond
	// claimedLeakTimeout limits the delay of the answer to another host's claim of an allocated address.
	claimedLeakTimeout = 400 * time.Millisecond
)

// ReleaseClaimedLeaks lets containers of another host take the static addresses of those that are gone.
// It blocks until the releases have ended, but calls done after claimedLeakTimeout at the latest.
func (c *Collector) ReleaseClaimedLeaks(ctx context.Context, offsets []block.Offset, done func()) {
	ctx, cancel := context.WithTimeout(ctx, claimedLeakTimeout)
	defer cancel()
	context.AfterFunc(ctx, done)
	var releases sync.WaitGroup
	for _, offset := range offsets {
		releases.Go(func() { c.ReleaseIfGone(ctx, offset, container.KindPlain) })
	}
	releases.Wait()
}

// ReleaseIfGone releases the holder of offset, whose address a new container of claimantKind
// asks for, if the holder's container is gone. It is safe for concurrent use.
func (c *Collector) ReleaseIfGone(ctx context.Context, offset block.Offset, claimantKind container.Kind) (isReleased bool) {
	holders, err := c.store.host.Lookup(request.SelectOffset(offset))
	if err != nil || len(holders) == 0 || !isCollectable(holders[0]) {
		return false
	}
	scan, err := c.store.host.Scan()
	if err != nil || !c.IsReplaceable(ctx, holders[0], scan, allocator.Attributes{Kind: claimantKind}) || ctx.Err() != nil {
		return false
	}
	released, err := c.store.ReleaseUnchanged(ctx, Batch{c.store.instance, []Candidate{c.store.describeAllocation(holders[0], 0)}})
	return err == nil && len(released.Candidates) > 0
}

// IsReplaceable reports whether claimant may take the address of allocation, because that one's container
// is gone. scan must have begun after allocation was read. It is safe for concurrent use.
func (c *Collector) IsReplaceable(ctx context.Context, allocation allocator.Allocation, scan gate.Scan, claimant allocator.Attributes) bool {
	holder, _ := c.store.inspectAllocation(allocation, scan, c.store.host.Now())
	if c.config.IsDryRun || !isCollectable(allocation) || scan.Err != nil || (holder.IsInUse && !holder.IsDetached) {
		return false
	}
	policy, runtimes := leakPolicy{minAge: minReplacedAge}, verdict(0)
	switch {
	case holder.Kind != container.KindDocker:
	case holder.isGone:
		// The namespace of a Docker container is recorded only after its start.
		policy.minAge = 0
	case !holder.hasOtherEngine:
		runtimes, policy.minAge = c.askDocker(ctx, holder, claimant)
	}
	if allocation.Boot != c.store.boot {
		policy.minAge = 0
	}
	var report Report
	policy.judgeCandidate(&report, holder, runtimes, 0)
	return len(report.Released) > 0
}

// askDocker also returns the age below which an omitted holder may still be starting.
//
// Docker lists an endpoint only some time after the driver has returned its address, but
// holds the network's lock for that time. It also holds it during the claim. So if one
// network alone can have the address, no other endpoint with that address is starting.
func (c *Collector) askDocker(ctx context.Context, holder Candidate, claimant allocator.Attributes) (_ verdict, minAge time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	for _, source := range c.sources {
		if !source.Covers(holder) {
			continue
		}
		switch live, err := source.ReadLiveSet(ctx); {
		case err != nil:
		case live.Contains(holder):
			return listed, 0
		case holder.IsDetached, claimant.Kind == container.KindDocker && claimant.Name != OtherEngineName && live.countNetworks(holder) == 1:
			return omittedByDocker, 0
		default:
			return omittedByDocker, c.config.MinAge
		}
	}
	return 0, 0
}
