package checker

import (
	"net/netip"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

// poolRange is one CIDR of a pool. It may serve that pool's requests from the start of `pool add` to the success of
// `pool remove`, and must serve no others from the success of the former to the start of the latter.
type poolRange struct {
	netip.Prefix
	name                string
	possible, exclusive Interval
}

// PoolReport covers the starts in named pools in the measured phase.
type PoolReport struct {
	// First covers each host's first start in each pool, and Later the others.
	First StartStatistics `json:"first"`
	Later StartStatistics `json:"later"`
}

// applyPoolCommand takes a command whose arguments are "pool", a verb, and for a change the pool's name.
func (r *run) applyPoolCommand(command history.Record, prefix netip.Prefix) {
	if len(command.Arguments) < 3 {
		return
	}
	verb, name := command.Arguments[1], command.Arguments[2]
	begun, succeeded := command.SentAt()-r.skew, command.CompletedAt()+r.skew
	if command.Message != "" {
		succeeded = never
	}
	if verb == "add" {
		r.pools = append(r.pools, poolRange{prefix, name, Interval{begun, never}, Interval{succeeded, never}})
		return
	}
	for index, listed := range r.pools {
		if listed.name == name {
			r.pools[index].exclusive.Until = min(listed.exclusive.Until, begun)
			r.pools[index].possible.Until = min(listed.possible.Until, succeeded)
		}
	}
}

// checkPool reports a new allocation that is outside the pool of its request, or inside another one.
func (r *run) checkPool(verdict *Verdict, h *host, granted request) {
	if granted.isRepeat || granted.mayRepeat {
		return
	}
	isInOwnPool := granted.pool == "" || slices.ContainsFunc(r.pools, func(listed poolRange) bool {
		return listed.name == granted.pool && listed.Contains(granted.Address) &&
			listed.possible.From < granted.Until && granted.From < listed.possible.Until
	})
	isInOtherPool := slices.ContainsFunc(r.pools, func(listed poolRange) bool {
		return listed.name != granted.pool && listed.Contains(granted.Address) &&
			listed.exclusive.From < granted.From && granted.Until < listed.exclusive.Until
	})
	if !isInOwnPool || isInOtherPool {
		verdict.addViolation("wrong pool: container %q on %q asked for pool %q and got %s at %v",
			granted.container, h.Name, granted.pool, granted.Address, granted.Until)
	}
}

// countFree returns the free addresses of pool, which is empty for the default one.
func (s sample) countFree(pool string) int {
	count := s.freeCount
	for _, listed := range s.pools {
		if listed.Name == pool {
			return listed.FreeCount
		}
		count -= listed.FreeCount
	}
	if pool != "" {
		return 0
	}
	return count
}

// measurePools returns nil for a run without a start in a pool.
func (r *run) measurePools() *PoolReport {
	isFirst := map[*request]bool{}
	for _, h := range r.hosts {
		hasStarted := map[string]bool{}
		for index, start := range h.requests {
			if start.pool != "" && !hasStarted[start.pool] {
				isFirst[&h.requests[index]], hasStarted[start.pool] = true, start.Outcome == localapi.OK
			}
		}
	}
	if len(isFirst) == 0 {
		return nil
	}
	var first, later startList
	starts, _ := r.listStarts(r.hosts)
	for _, start := range starts {
		if isFirst[start] {
			first = append(first, start)
		} else if start.pool != "" {
			later = append(later, start)
		}
	}
	return &PoolReport{first.summarizePeriod(0, never), later.summarizePeriod(0, never)}
}
