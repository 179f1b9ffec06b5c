package simulator

import (
	"net/netip"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
)

// poolPeriod is the time from the first plan in which a range is active to the first later one without that range.
// It is known to the cluster as a whole, and so applies to the hosts that have neither plan.
type poolPeriod struct {
	name string
	span block.Span
	// revision is that of the newest plan that has the range.
	revision uint32
	hasEnded bool
}

// AddPool runs `ringlet pool add`. site may be empty. It panics if cidr is invalid.
func (h *Host) AddPool(name, cidr, site string) *Call[api.PoolChangeResult] {
	return h.RequestPoolAddition(api.PoolAddition{Name: name, CIDR: netip.MustParsePrefix(cidr), Site: site})
}

// RequestPoolAddition sends addition to the daemon, as an API client does.
func (h *Host) RequestPoolAddition(addition api.PoolAddition) *Call[api.PoolChangeResult] {
	return startCall(h, "add pool "+addition.Name, func(call *Call[api.PoolChangeResult]) {
		h.Commands.AddPool(addition, call.sendDurableReply)
	})
}

// RemovePool runs `ringlet pool remove`.
func (h *Host) RemovePool(name string) *Call[api.PoolChangeResult] {
	return startCall(h, "remove pool "+name, func(call *Call[api.PoolChangeResult]) {
		h.Commands.RemovePool(api.PoolRemoval{Name: name}, call.sendDurableReply)
	})
}

// ListPools runs `ringlet pool list`.
func (h *Host) ListPools() *Call[api.PoolUsageList] {
	return startCall(h, "list pools", func(call *Call[api.PoolUsageList]) { h.Commands.Auditor.MeasurePools(call.sendReply) })
}

// AllocateFrom is AllocateNext for an address of pool.
func (h *Host) AllocateFrom(pool string) *Call[block.Offset] {
	return h.AllocateIDFrom(h.generateID(), pool)
}

// AllocateIDFrom is Allocate for an address of pool.
func (h *Host) AllocateIDFrom(id, pool string) *Call[block.Offset] {
	allocation := request.Allocation{ID: id}
	allocation.Pool = pool
	return h.requestAddress(allocation)
}

// ClaimFrom is Claim with the name of pool.
func (h *Host) ClaimFrom(pool string, offset block.Offset) *Call[block.Offset] {
	allocation := request.Allocation{ID: h.generateID(), IsClaim: true, Offset: offset}
	allocation.Pool = pool
	return h.requestAddress(allocation)
}

// AllocateManyFrom is AllocateMany for addresses of pool.
func (h *Host) AllocateManyFrom(pool string, count int) (successCount int) {
	calls := make([]*Call[block.Offset], count)
	for index := range calls {
		calls[index] = h.AllocateFrom(pool)
	}
	for _, call := range calls {
		if call.Wait().Err == nil {
			successCount++
		}
	}
	return successCount
}

// observePools begins and ends the periods of the ranges. Only the newest plan of the cluster does.
func (c *Cluster) observePools(plan *block.Plan) {
	if plan.Revision <= c.poolRevision {
		return
	}
	c.poolRevision = plan.Revision
	for _, pool := range plan.Pools {
		for _, listed := range pool.Ranges {
			span, _ := plan.ToSpan(listed.Prefix)
			index := slices.IndexFunc(c.poolPeriods, func(period *poolPeriod) bool {
				return period.name == pool.Name && period.span == span
			})
			if index >= 0 {
				c.poolPeriods[index].revision = plan.Revision
			} else if listed.State == block.RangeActive {
				c.poolPeriods = append(c.poolPeriods, &poolPeriod{name: pool.Name, span: span, revision: plan.Revision})
			}
		}
	}
	c.poolPeriods = slices.DeleteFunc(c.poolPeriods, func(period *poolPeriod) bool {
		period.hasEnded = period.revision < plan.Revision
		if period.hasEnded {
			c.checkEndedPool(period)
		}
		return period.hasEnded
	})
}

// checkEndedPool reports a container that outlives its range of a pool.
func (c *Cluster) checkEndedPool(period *poolPeriod) {
	for _, host := range c.FilterHosts((*Host).IsRunning) {
		for _, id := range host.ListContainers() {
			allocation, _ := host.Node.Allocator.LookupID(id)
			isOwned := host.Node.Allocator.CheckOwned(allocation) == nil
			if allocation.Pool == period.name && period.span.Contains(allocation.Offset) && isOwned {
				c.ReportViolation(Uniqueness, "pool %q has lost offset %d, which %q on %s holds", period.name, allocation.Offset, id, host)
			}
		}
	}
}

// beginPoolCheck precedes a request, and returns the check of its successful result.
func (h *Host) beginPoolCheck(asked request.Allocation) func(request.Result) {
	c := h.cluster
	periods := slices.Clone(c.poolPeriods)
	return func(result request.Result) {
		if !result.IsNew || asked.IsConfigured {
			return
		}
		isInOwnPool := asked.Pool == block.DefaultPool
		for _, period := range periods {
			if period.name != asked.Pool && period.span.Contains(result.Offset) && !period.hasEnded {
				c.ReportViolation(Uniqueness, "%s gave offset %d of pool %q to a request for pool %q", h, result.Offset, period.name, asked.Pool)
			}
		}
		for _, period := range c.poolPeriods {
			isInOwnPool = isInOwnPool || (period.name == asked.Pool && period.span.Contains(result.Offset))
		}
		if _, isHeld := h.Node.Allocator.LookupID(asked.ID); !isInOwnPool && isHeld {
			c.ReportViolation(Uniqueness, "%s gave offset %d, which is outside pool %q, to a request for it", h, result.Offset, asked.Pool)
		}
	}
}
