package metrics

import "ringlet/internal/api"

// The metrics of the pools. A host has series only for the pools that it takes part in, except for their state.
var (
	_ = definePoolGauge("pool_allocated_addresses", "Addresses of each pool that are allocated on this host.",
		func(pool api.PoolStatus) (int, bool) { return pool.AllocatedCount, pool.AllocatedCount > 0 })
	_ = definePoolGauge("pool_free_addresses", "Addresses of each pool that this host can allocate without a peer.",
		func(pool api.PoolStatus) (int, bool) { return pool.FreeCount, pool.PoolCounts != api.PoolCounts{} })
	_ = definePoolGauge("pool_foreign_addresses", "Allocations on this host that are older than their CIDR of each pool.",
		func(pool api.PoolStatus) (int, bool) { return pool.ForeignCount, pool.ForeignCount > 0 })
	_ = definePoolGauge("pool_addresses", "Size of each pool.",
		func(pool api.PoolStatus) (int, bool) { return pool.Size, pool.ReachableFreeCount != nil })
	_ = definePoolGauge("pool_reachable_free_addresses", "Estimate of each pool's free addresses on all hosts in reach.",
		func(pool api.PoolStatus) (int, bool) {
			if pool.ReachableFreeCount == nil {
				return 0, false
			}
			return *pool.ReachableFreeCount, true
		})
	_ = definePoolGauge("pool_changing", "1 for a pool with a pending or draining CIDR.",
		func(pool api.PoolStatus) (int, bool) { return 1, pool.IsChanging() })
)

func definePoolGauge(name, help string, getValue func(api.PoolStatus) (value int, hasSeries bool)) *Definition {
	return defineLabeledGauge(name, help, "ringlet_pool", func(overview *api.Overview) map[string]int {
		values := map[string]int{}
		for _, pool := range overview.Pools {
			if value, hasSeries := getValue(pool); hasSeries {
				values[pool.Name] = value
			}
		}
		return values
	})
}
