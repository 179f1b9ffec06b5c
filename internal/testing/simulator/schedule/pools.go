package schedule

import (
	"net/netip"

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

// requireFullPools allocates every unused address of each pool on one host that may use it.
func (r *run) requireFullPools(hosts []*simulator.Host) {
	plan := hosts[0].Node.Replica.Plan()
	for _, pool := range plan.Pools {
		var permitted []*simulator.Host
		for _, host := range hosts {
			if pool.PermitsSite(host.Config.Site) {
				permitted = append(permitted, host)
			}
		}
		if len(permitted) > 0 && pool.HasState(block.RangeActive) {
			r.survivor.Counters.Increment("schedule.pool_filled")
			r.RequireFullPool(drawElement(r, permitted), pool.Name)
		}
	}
}
