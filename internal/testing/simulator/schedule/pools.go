package schedule

import (
	"net/netip"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// poolActions join the actions of a profile with pools.
var poolActions = []action{
	{"schedule.add_pool", 8, (*run).addPool},
	{"schedule.remove_pool", 3, func(r *run) { r.drawHost().RemovePool(r.drawPoolName()) }},
	{"schedule.pool_burst", 10, (*run).allocatePoolBurst},
	{"schedule.pool_claim", 2, func(r *run) { r.drawHost().ClaimFrom(r.drawPoolName(), r.Random.Uint32N(r.Block.Size())) }},
}

func (r *run) drawPoolName() string { return drawElement(r, []string{"red", "red", "blue"}) }

// addPool draws from few names and CIDRs, so that concurrent commands repeat and overlap each other.
func (r *run) addPool() {
	name, site := r.drawPoolName(), ""
	if name == "blue" {
		site = r.sites[0]
	}
	address := r.Block.ToAddress(r.Random.Uint32N(r.Block.Size()))
	r.drawHost().AddPool(name, netip.PrefixFrom(address, r.Block.Prefix.Bits()+2).Masked().String(), site)
}

func (r *run) allocatePoolBurst() {
	host, name := r.drawHost(), r.drawPoolName()
	for range 1 + r.Random.IntN(int(r.Block.Size()/4)) {
		host.AllocateFrom(name)
	}
	if r.Random.IntN(3) > 0 {
		r.scheduleUndo(func() { host.ReleaseAll() })
	}
}

// requireFullPools ends every change of a pool, and then allocates every unused address of each pool on one host.
func (r *run) requireFullPools(hosts []*simulator.Host) {
	listPermitted := func(pool block.Pool) []*simulator.Host {
		return slices.DeleteFunc(slices.Clone(hosts), func(host *simulator.Host) bool { return !pool.PermitsSite(host.Config.Site) })
	}
	for _, pool := range hosts[0].Node.Replica.Plan().Pools {
		if len(listPermitted(pool)) == 0 || (pool.HasState(block.RangeDraining) && r.Random.IntN(4) > 0) {
			r.finishPoolRemoval(hosts, pool)
		} else {
			r.finishPoolAdditions(hosts, pool)
		}
	}
	r.RequireWithin(convergenceTimeout, r.ExplainReplicaDifference)
	plan := hosts[0].Node.Replica.Plan()
	if count := plan.CollectChangingOffsets().Count(); count > 0 {
		r.ReportViolation(simulator.Liveness, "%d addresses are pending or draining after the pools' commands have succeeded", count)
	}
	for _, pool := range plan.Pools {
		r.survivor.Counters.Increment("schedule.pool_filled")
		r.RequireFullPool(drawElement(r, listPermitted(pool)), pool.Name)
	}
}

// finishPoolAdditions repeats `pool add` once for each range of pool that is not active.
func (r *run) finishPoolAdditions(hosts []*simulator.Host, pool block.Pool) {
	for _, listed := range pool.Ranges {
		if listed.State == block.RangeActive {
			continue
		}
		r.survivor.Counters.Increment("schedule.pool_addition_finished")
		if err := drawElement(r, hosts).AddPool(pool.Name, listed.Prefix.String(), pool.Site).Wait().Err; err != nil {
			r.ReportViolation(simulator.Liveness, "the healed cluster cannot add %s to pool %q: %v", listed.Prefix, pool.Name, err)
		}
	}
}

// finishPoolRemoval ends the containers of pool, and runs `pool remove` once.
func (r *run) finishPoolRemoval(hosts []*simulator.Host, pool block.Pool) {
	for _, host := range hosts {
		for _, id := range host.ListContainers() {
			if allocation, _ := host.Node.Allocator.LookupID(id); allocation.Pool == pool.Name {
				host.Release(id).Wait()
			}
		}
	}
	r.survivor.Counters.Increment("schedule.pool_removal_finished")
	if err := drawElement(r, hosts).RemovePool(pool.Name).Wait().Err; err != nil {
		r.ReportViolation(simulator.Liveness, "the healed cluster cannot remove pool %q: %v", pool.Name, err)
	}
}
