package simulator

import (
	"fmt"
	"time"

	"ringlet/internal/core/env"
)

// RestTimeout is how long a small, healthy cluster without demand may take to fall silent.
const RestTimeout = 5 * time.Minute

// IdlePeriod bounds the moves of a cluster without demand. Each rebalanced address reduces the sum of the sites'
// deficits, which counts an unused address at most twice. Each returned fragment removes a range or a CIDR.
type IdlePeriod struct {
	cluster         *Cluster
	startedAt       time.Duration
	initialCounters env.Counters
	// unusedCount and cidrCount are the highest so far, because an earlier change of the address plan may still take effect.
	unusedCount, cidrCount int
}

// BeginIdlePeriod must follow the last request and the last change of membership.
func (c *Cluster) BeginIdlePeriod() *IdlePeriod {
	period := &IdlePeriod{cluster: c, startedAt: c.Now(), initialCounters: c.SumCounters()}
	period.measureSpace()
	return period
}

func (p *IdlePeriod) measureSpace() {
	unusedCount, cidrCount := 0, 0
	for _, host := range p.cluster.FilterHosts((*Host).IsRunning) {
		space := host.Node.Allocator.CopySpace()
		unusedCount, cidrCount = unusedCount+space.Owned.CopyDifference(space.Held).Count(), cidrCount+len(space.Owned.ListAligned())
	}
	p.unusedCount, p.cidrCount = max(p.unusedCount, unusedCount), max(p.cidrCount, cidrCount)
}

// WaitForRest is WaitForQuiescence, and reports a violation once the period has exceeded RestTimeout or its bounds.
func (p *IdlePeriod) WaitForRest(timeout time.Duration) bool {
	isQuiescent, counters, excess := p.cluster.WaitForQuiescence(timeout), p.cluster.SumCounters(), ""
	countSinceStart := func(name string) int { return int(counters[name] - p.initialCounters[name]) }
	switch p.measureSpace(); {
	case countSinceStart("refill.addresses_rebalanced") > 2*p.unusedCount:
		excess = "has rebalanced more addresses than its sites can have lacked"
	// The last moves for demand can make each unused address a range of its own.
	case countSinceStart("refill.fragments_returned") > 2*(p.cidrCount+p.unusedCount):
		excess = "has returned more fragments than its ring can have had"
	case !isQuiescent && p.cluster.Now() > p.startedAt+RestTimeout:
		excess = fmt.Sprint("still sends frames after ", RestTimeout)
	}
	if excess != "" {
		p.cluster.ReportViolation(Liveness, "an idle cluster %s", excess)
	}
	return isQuiescent
}
