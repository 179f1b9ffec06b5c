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

func (t *sourceTables) sumSite() inventory { return t.hosts.sum().add(t.groups.sum()) }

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

// selectSource returns the preferred source for requested, or nil, and what to order
// from it. It prefers ready addresses, then large grants, and takes reserves only
// for urgent demand. At each step the own hosts come before the other groups.
func (t *sourceTables) selectSource(requested order) (*source, int) {
	site := t.hosts.sum()
	if requested.Scope > scopeGroup {
		site = site.add(t.groups.sum())
	}
	selectInSite := func(countUsable func(inventory) int) (*source, int) {
		selected := t.hosts.selectBest(requested.Recipient.ID.Node, func(current inventory) int {
			if count := countUsable(current); count > 0 {
				return 8*(min(count, requested.Count)+min(current.ReadyCount, requested.Count)) + count
			}
			return 0
		})
		if selected == nil && requested.Scope > scopeGroup {
			selected = t.groups.drawSource(countUsable)
		}
		if selected == nil {
			return nil, 0
		}
		return selected, countUsable(selected.inventory)
	}
	if meanReady := site.ReadyCount / max(site.HostCount, 1); requested.UrgentCount == 0 && meanReady >= minReadyMean {
		if selected, count := selectInSite(func(current inventory) int { return zeroBelow(current.ReadyCount, min(meanReady, requested.Count)) }); selected != nil {
			return selected, count
		}
	}
	largeCount := min(requested.Count, site.MaxSpareCount) / 4
	for _, minCount := range []int{largeCount, 0} {
		selected, count := selectInSite(func(current inventory) int {
			if current.MaxSpareCount < minCount {
				return 0
			}
			return current.SpareCount
		})
		if selected != nil {
			return selected, max(count, min(selected.AvailableCount, requested.UrgentCount))
		}
	}
	if requested.UrgentCount > 0 {
		if selected, count := selectInSite(func(current inventory) int { return current.AvailableCount }); selected != nil {
			return selected, count
		}
	}
	return t.selectSite(requested, site)
}

// selectSite draws another site. Demand that is not urgent takes only spare
// addresses, from a site that has more free ones per host than own.
func (t *sourceTables) selectSite(requested order, own inventory) (*source, int) {
	countUsable := func(current inventory) int {
		if requested.UrgentCount > 0 {
			return max(current.SpareCount, min(current.AvailableCount, requested.UrgentCount*linkCount))
		}
		if current.computeMeanFree() > own.computeMeanFree() {
			return current.SpareCount
		}
		return 0
	}
	if requested.Scope == scopeFleet {
		if selected := t.sites.drawSource(countUsable); selected != nil {
			return selected, countUsable(selected.inventory)
		}
	}
	return nil, 0
}

func zeroBelow(count, minCount int) int {
	if count < minCount {
		return 0
	}
	return count
}
