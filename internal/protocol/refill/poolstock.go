package refill

import (
	"slices"

	"ringlet/internal/core/block"
)

// A site's matchmakers hold the addresses of a named pool that no host uses: its stock. A host's first order then
// needs no donor, a host that has stopped using the pool closes its market, and its fragments coalesce.

// minStockDifference is the least difference between two matchmakers' stocks that an order evens out.
const minStockDifference = 8

// collectStock sends at most one order inside the site, and reports whether it has.
func (b *balancer) collectStock() bool {
	if b.election.role == roleNone || !b.sender.CanTrade() {
		return false
	}
	sources, matchmakers := b.matchmaker.sources, b.election.getRoster(b.election.domain).matchmakers
	for _, known := range sources.hosts.sources {
		// A host that uses the pool retains an address. Only its first matchmaker gets its CoveredCount.
		isUnused := known.HeldCount == 0 && known.FreeCount > 0 && known.Spare[0] == known.FreeCount
		if isUnused && known.CoveredCount > 0 && b.mayOrderFrom(known) && !slices.Contains(matchmakers, known.node) {
			b.sendOrder(known, known.FreeCount, 0)
			return true
		}
	}
	// The ring shows the other matchmakers' stocks only while no address is allocated.
	if sources.sumSite(0).HeldCount > 0 {
		return false
	}
	ownedCounts := b.election.countAddressesByOwner()
	for _, group := range sources.groups.sources {
		difference := min(ownedCounts[group.node], group.Spare[0]) - ownedCounts[b.election.self]
		if difference >= max(minStockDifference, ownedCounts[b.election.self]) && b.mayOrderFrom(group) {
			group.emptyOrderCount++
			b.sendOrder(&source{inventory: group.inventory, node: group.node, scope: scopeHost, table: &sources.hosts},
				difference/len(matchmakers), 0)
			return true
		}
	}
	return false
}

func (b *balancer) mayOrderFrom(known *source) bool {
	return known.emptyOrderCount < maxEmptyOrderCount && !known.table.isSilent(known, b.host.Now())
}

// findOwnStock returns the source of the matchmaker's own host in a named pool, and else nil.
func (t *sourceTables) findOwnStock() *source {
	if t.hosts.host.Pool == block.DefaultPool {
		return nil
	}
	return t.hosts.findSource(t.hosts.host.Member.Self().Node)
}
