package view

import (
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/reclaim"
)

// DescribePools returns the pools of plan.
func DescribePools(plan *block.Plan) []api.Pool {
	pools := []api.Pool{}
	for _, pool := range plan.Pools {
		described := api.Pool{Name: pool.Name, Site: pool.Site, Masquerades: pool.Masquerades}
		for _, listed := range pool.Ranges {
			span, _ := plan.ToSpan(listed.Prefix)
			described.Ranges = append(described.Ranges,
				api.PoolRange{CIDR: listed.Prefix, IPv6CIDRs: plan.ToPrefixes(span)[1:], State: listed.State.String()})
		}
		pools = append(pools, described)
	}
	return pools
}

// CountPools returns the counts of each pool of which local has a free or an allocated address.
func CountPools(local *allocator.Allocator) map[string]api.PoolCounts {
	plan, countsByPool := local.Plan(), map[string]api.PoolCounts{}
	if len(plan.Pools) == 0 {
		return countsByPool
	}
	space, ordinary := local.CopySpace(), local.CollectPoolAllocations(block.DefaultPool)
	free, allocated := space.Gated.Copy(), space.Held.CopyDifference(space.Gated)
	for _, tier := range space.ListFreeSets() {
		free.Or(&tier.Bitmap)
	}
	for _, pool := range plan.Pools {
		var counts api.PoolCounts
		for span := range plan.CollectPoolOffsets(pool.Name).Spans() {
			counts.AllocatedCount += allocated.CountInSpan(span)
			counts.ForeignCount += ordinary.CountInSpan(span)
			counts.FreeCount += free.CountInSpan(span)
		}
		if counts != (api.PoolCounts{}) {
			countsByPool[pool.Name] = counts
		}
	}
	return countsByPool
}

// describePoolStatus returns the pools of the plan, with the counts of host.
func describePoolStatus(host *node.Node) (pools []api.PoolStatus) {
	countsByPool := CountPools(host.Allocator)
	for _, pool := range DescribePools(host.Replica.Plan()) {
		status := api.PoolStatus{Pool: pool, PoolCounts: countsByPool[pool.Name]}
		status.Size = int(host.Allocator.ViewPool(pool.Name).Size())
		if count, isKnown := host.Refill.EstimatePoolFreeCount(pool.Name); isKnown {
			status.ReachableFreeCount = &count
		}
		pools = append(pools, status)
	}
	return pools
}

// countPooledBySite returns how many addresses of all pools each site owns, apart from the stranded ones.
func countPooledBySite(state *replica.Replica, unreachable []reclaim.HostReport) map[string]int {
	countByOwner, countBySite := map[hostid.ID]int{}, map[string]int{}
	for _, pool := range state.Plan().Pools {
		for span := range state.Plan().CollectPoolOffsets(pool.Name).Spans() {
			for record := range state.Ring().Ranges(span) {
				countByOwner[record.Owner] += record.Intersect(span).Count()
			}
		}
	}
	for _, report := range unreachable {
		delete(countByOwner, report.ID)
	}
	for owner, count := range countByOwner {
		newest := state.Epoch(owner.Domain)
		if newest != nil && !owner.IsPool() && !newest.IsRetired(owner) && !state.IsClosed(owner.Domain) {
			countBySite[newest.Site] += count
		}
	}
	return countBySite
}
