package simulator

import (
	"fmt"
	"time"
)

// RestTimeout is how long a small, healthy cluster without demand may take to fall silent.
const RestTimeout = 5 * time.Minute

// IdlePeriod bounds the moves of a cluster without demand. Each rebalanced address reduces the sum of the sites'
// deficits, which counts an unused address at most twice. Each returned fragment removes a range or a CIDR.
type IdlePeriod struct {
	cluster                            *Cluster
	startedAt                          time.Duration
	maxRebalancedCount, maxReturnCount uint64
}

// BeginIdlePeriod must follow the last request and the last change of membership.
func (c *Cluster) BeginIdlePeriod() *IdlePeriod {
	counters, addressCount, cidrCount := c.SumCounters(), 0, 0
	for _, host := range c.FilterHosts((*Host).IsRunning) {
		owned := host.Node.Allocator.CopySpace().Owned
		addressCount, cidrCount = addressCount+owned.Count()-host.Node.Allocator.Counts().Held, cidrCount+len(owned.ListAligned())
	}
	return &IdlePeriod{
		cluster: c, startedAt: c.Now(),
		maxRebalancedCount: counters["refill.addresses_rebalanced"] + uint64(2*addressCount),
		// The last moves for demand can make each unused address a range of its own.
		maxReturnCount: counters["refill.fragments_returned"] + uint64(2*(cidrCount+addressCount)),
	}
}

// WaitForRest is WaitForQuiescence, and reports a violation once the period has exceeded RestTimeout or its bounds.
func (p *IdlePeriod) WaitForRest(timeout time.Duration) bool {
	isQuiescent, counters, excess := p.cluster.WaitForQuiescence(timeout), p.cluster.SumCounters(), ""
	switch {
	case counters["refill.addresses_rebalanced"] > p.maxRebalancedCount:
		excess = "has rebalanced more addresses than its sites can have lacked"
	case counters["refill.fragments_returned"] > p.maxReturnCount:
		excess = "has returned more fragments than its ring can have had"
	case !isQuiescent && p.cluster.Now() > p.startedAt+RestTimeout:
		excess = fmt.Sprint("still sends frames after ", RestTimeout)
	}
	if excess != "" {
		p.cluster.ReportViolation(Liveness, "an idle cluster %s", excess)
	}
	return isQuiescent
}
