package refill

import "ringlet/internal/core/hostid"

// minReportingPercent is the share of a domain's active hosts that must report to a
// matchmaker for the domain to count as reachable.
const minReportingPercent = 95

// returnPolicy is the handover.Policy of a host.
type returnPolicy struct {
	*demand
	topology *topology
}

// CountExportable returns the host's share of what its site can give to others
// without starting to order from them.
func (p returnPolicy) CountExportable() int {
	own := p.sites.findInventory(p.host.Member.Self().Domain)
	return max(0, int(own.computeMeanFree()-rebalanceStopRatio*p.sites.computeTargetMean(own)))
}

// IsScarce reports whether the own site is over 90% full, or its state is unknown.
func (p returnPolicy) IsScarce() bool {
	own := p.sites.findInventory(p.host.Member.Self().Domain)
	return 9*own.FreeCount <= own.HeldCount
}

// IsReachable relies on the totals, which count only the hosts that have a link to a matchmaker.
func (p returnPolicy) IsReachable(domain hostid.Domain) bool {
	hostCount := p.topology.countActive(domain)
	reportCount := hostCount * min(linkCount, hostCount)
	return len(p.topology.matchmakerLinks.listHealthy()) > 0 && 100*p.sites.findInventory(domain).HostCount >= minReportingPercent*reportCount
}
