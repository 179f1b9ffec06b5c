package refill

import (
	"cmp"
	"slices"

	"ringlet/internal/protocol/refill/transfer"
)

// sourceTables holds all that a matchmaker knows: its hosts, the groups of its
// site's other matchmakers, and the other sites.
type sourceTables struct {
	hosts, groups, sites sourceTable
}

func newSourceTables(host *transfer.Host) *sourceTables {
	return &sourceTables{
		hosts:  sourceTable{host: host, scope: scopeHost},
		groups: sourceTable{host: host, scope: scopeGroup},
		sites:  sourceTable{host: host, scope: scopeSite, latency: exportTimeout / 4},
	}
}

func (t *sourceTables) getTable(described scope) *sourceTable {
	return [...]*sourceTable{&t.hosts, &t.groups, &t.sites}[described]
}

func (t *sourceTables) sumSite() inventory {
	total, others := t.hosts.sumInventories(), t.groups.sumInventories()
	total.addInventory(&others)
	return total
}

// buildSiteTotals takes each other site's inventory from its counterpart that knows the most hosts.
func (t *sourceTables) buildSiteTotals() siteTotals {
	sites := siteTotals{t.sumSite().stripOffer()}
	for _, known := range t.sites.sources {
		sites = append(sites, known.stripOffer())
	}
	slices.SortStableFunc(sites, func(first, second inventory) int {
		return cmp.Or(cmp.Compare(first.Domain, second.Domain), cmp.Compare(second.HostCount, first.HostCount))
	})
	return slices.CompactFunc(sites, func(first, second inventory) bool { return first.Domain == second.Domain })
}

// selectSource returns the preferred source for requested, or nil, and the count and
// size class to order from it. Only urgent demand takes reserves, and it ignores the reuse delay.
func (t *sourceTables) selectSource(requested order, excluded []*source) (selected *source, count, class int) {
	own, others := t.hosts.sumInventories(), inventory{}
	if requested.Scope > scopeGroup {
		others = t.groups.sumInventories()
	}
	if selected = t.selectRicherSite(requested, siteTotals{own, others}.sumInventories()); selected != nil {
		return selected, selected.Spare[0] / linkCount, requested.MinClass
	}
	for _, current := range spareTiers {
		limit := current.computeLimit(requested)
		includesGroups := current.isCommonIn(others)
		if limit == 0 || (current.countIn(own) == 0 && !includesGroups) {
			continue
		}
		if selected = t.selectInSite(requested, excluded, includesGroups, current.countIn); selected != nil {
			urgentCount := min(selected.AvailableCount, requested.UrgentCount)
			return selected, max(min(current.countIn(selected.inventory), limit), urgentCount), current.class
		}
	}
	if requested.UrgentCount > 0 {
		countAvailable := func(current inventory) int { return current.AvailableCount }
		if selected = t.selectInSite(requested, excluded, others.AvailableCount > 0, countAvailable); selected != nil {
			return selected, selected.AvailableCount, requested.MinClass
		}
	}
	selected, count = t.selectSite(requested)
	return selected, count, requested.MinClass
}

// selectInSite prefers the own hosts to the other groups.
func (t *sourceTables) selectInSite(requested order, excluded []*source, includesGroups bool, countUsable func(inventory) int) *source {
	selected := t.hosts.selectBest(excluded, func(current inventory) int {
		if count := countUsable(current); count > 0 {
			return 8*(min(count, requested.Count)+min(current.Ready[0], requested.Count)) + count
		}
		return 0
	})
	if selected == nil && includesGroups {
		return t.groups.drawSource(excluded, countUsable)
	}
	return selected
}

// selectRicherSite draws another site if the hosts of own have so little that the
// urgent count of requested would need several rounds of donors.
func (t *sourceTables) selectRicherSite(requested order, own inventory) *source {
	if requested.Scope != scopeFleet || requested.IsLocal || own.AvailableCount*maxUrgentSourceCount >= requested.UrgentCount*own.HostCount ||
		requested.UrgentCount <= maxUrgentSourceCount {
		return nil
	}
	return t.sites.drawSource(nil, func(current inventory) int {
		if current.computeMeanFree() <= 2*own.computeMeanFree() {
			return 0
		}
		return current.Spare[0] / linkCount
	})
}

// selectSite draws another site. Demand that is not urgent takes only spare
// addresses, from a site that has more free ones per host than the own.
func (t *sourceTables) selectSite(requested order) (*source, int) {
	class, ownMeanFree := 0, t.sumSite().computeMeanFree()
	if requested.RequiredCount == 0 {
		class = requested.MinClass
	}
	countUsable := func(current inventory) int {
		if requested.UrgentCount > 0 {
			return max(current.Spare[0], min(current.AvailableCount, requested.UrgentCount*linkCount))
		}
		if current.computeMeanFree() > ownMeanFree {
			return current.Spare[class]
		}
		return 0
	}
	if requested.Scope == scopeFleet && !requested.IsLocal && requested.Count >= 1<<class {
		if selected := t.sites.drawSource(nil, countUsable); selected != nil {
			return selected, countUsable(selected.inventory)
		}
	}
	return nil, 0
}
