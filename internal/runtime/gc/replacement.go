package gc

import (
	"context"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
)

const (
	// minReplacedAge protects a container whose namespace no scan can find during its setup.
	minReplacedAge = 3 * time.Second
	// replacementTimeout limits a question to Docker while a request waits.
	replacementTimeout = 500 * time.Millisecond
)

// ReleaseIfGone releases the holder of offset, whose address a new container of claimantKind
// asks for, if the holder's container is gone. It is safe for concurrent use.
func (c *Collector) ReleaseIfGone(ctx context.Context, offset block.Offset, claimantKind allocator.Kind) (isReleased bool) {
	holders, err := c.store.host.Lookup(request.SelectOffset(offset))
	if err != nil || c.config.IsDryRun || len(holders) == 0 || !isCollectable(holders[0]) {
		return false
	}
	candidates, err := c.store.inspectAllocations(holders, c.store.host.Now())
	if err != nil || candidates[0].IsInUse {
		return false
	}
	holder, policy, runtimes := candidates[0], leakPolicy{minAge: minReplacedAge}, verdict(0)
	switch {
	case holder.Kind != allocator.KindDocker:
	case holder.isGone:
		// The namespace of a Docker container is recorded only after its start.
		policy.minAge = 0
	default:
		runtimes, policy.minAge = c.askDocker(ctx, holder, claimantKind)
	}
	if holders[0].Boot != c.store.boot {
		policy.minAge = 0
	}
	var report Report
	policy.judgeCandidate(&report, holder, runtimes, 0)
	report, err = releaseLeaks(ctx, c.store, c.store.instance, report)
	return err == nil && len(report.Released) > 0
}

// askDocker also returns the age below which an omitted holder may still be starting.
//
// Docker lists an endpoint only some time after the driver has returned its address, but
// holds the network's lock for that time. It also holds it during the claim. So if one
// network alone can have the address, no other endpoint with that address is starting.
func (c *Collector) askDocker(ctx context.Context, holder Candidate, claimantKind allocator.Kind) (_ verdict, minAge time.Duration) {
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
		case claimantKind == allocator.KindDocker && live.countNetworks(holder) == 1:
			return omittedByDocker, 0
		default:
			return omittedByDocker, c.config.MinAge
		}
	}
	return 0, 0
}
