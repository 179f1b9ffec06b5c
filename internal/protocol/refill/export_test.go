package refill

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// FindRecentStartCounter returns a function that samples the demand for pool, even after its market has closed.
func (r *Refill) FindRecentStartCounter(pool string) func() int {
	found := r.findMarket(pool).demand
	return func() int {
		found.sampleRate()
		return found.rates.countRecent()
	}
}

// ReportGroup handles node's report of a group of domain, and reports whether the host then counts that group.
func (r *Refill) ReportGroup(node hostid.Node, domain hostid.Domain) bool {
	exchange := r.findMarket(block.DefaultPool).exchange
	exchange.storeReport(scopeGroup, node, inventory{Domain: domain, HostCount: 1}, false)
	return exchange.sources.groups.findSource(node) != nil
}

// KeepsEarlierGroup reports whether a group that was stored while the host was in domain outlasts a change of the topology.
func (r *Refill) KeepsEarlierGroup(node hostid.Node, domain hostid.Domain) bool {
	exchange := r.findMarket(block.DefaultPool).exchange
	exchange.sources.groups.storeInventory(node, inventory{Domain: domain, HostCount: 1})
	exchange.updateRecipients(0)
	return exchange.sources.groups.findSource(node) != nil
}
