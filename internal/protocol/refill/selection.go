package refill

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

// minLenderFreeCount is the free count from which one host's replacement reserve is a small part of a site's.
const minLenderFreeCount = 8 * maxStallWatermark

// sourceTables holds all that a matchmaker knows.
type sourceTables struct {
	// hosts and leaves are below the matchmaker in its own domain, and foreign holds the spokes below it.
	// A donor that has answered a probe is in hosts or foreign.
	hosts, leaves, foreign sourceTable
	// groups holds the other roots of the domain, and sites those of other domains.
	groups, sites sourceTable
	// parents report no offers. They get each order that the other sources cannot fill.
	parents sourceTable
}

func newSourceTables(host *transfer.Host) *sourceTables {
	const remoteLatency = exportTimeout / 4
	return &sourceTables{
		hosts:   sourceTable{host: host, scope: scopeHost},
		leaves:  sourceTable{host: host, scope: scopeGroup},
		foreign: sourceTable{host: host, scope: scopeGroup, latency: remoteLatency},
		groups:  sourceTable{host: host, scope: scopeGroup},
		sites:   sourceTable{host: host, scope: scopeSite, latency: remoteLatency},
		parents: sourceTable{host: host, scope: scopeFleet, latency: remoteLatency},
	}
}

// sumGroup returns the sum of the sources below the matchmaker.
func (t *sourceTables) sumGroup(minSilence time.Duration) inventory {
	total, leaves, foreign := t.hosts.sumInventories(minSilence), t.leaves.sumInventories(minSilence), t.foreign.sumInventories(minSilence)
	// A leaf reports to linkCount roots, whose sums together must count each host as often as without leaves.
	leaves.HostCount, leaves.HeldCount, leaves.FreeCount = leaves.HostCount/linkCount, leaves.HeldCount/linkCount, leaves.FreeCount/linkCount
	total.addInventory(&leaves)
	foreign.ForeignCount += foreign.AvailableCount
	total.addInventory(&inventory{fallbackCounts: foreign.fallbackCounts})
	if t.foreign.host.Pool != "" {
		// No status needs the SpokeFreeCount of a named pool, and its changes would postpone the small updates.
		return total
	}
	for _, spoke := range t.foreign.sources {
		total.SpokeFreeCount += int(math.Round(spoke.computeMeanFree() * float64(spoke.CoveredCount)))
		total.SpokeHeldCount += spoke.HeldCount * spoke.CoveredCount / max(spoke.HostCount, 1)
	}
	return total
}

func (t *sourceTables) sumSite(minSilence time.Duration) inventory {
	total, others := t.sumGroup(minSilence), t.groups.sumInventories(minSilence)
	total.addInventory(&others)
	return total
}

// countCovered returns the number of active hosts whose addresses the matchmaker can order.
func (t *sourceTables) countCovered() int {
	total, counts := t.sumSite(0).CoveredCount, map[hostid.Domain]int{}
	for _, known := range t.sites.sources {
		if previousCount := counts[known.Domain]; known.CoveredCount > previousCount && !t.sites.isSilent(known, t.sites.host.Now()) {
			total, counts[known.Domain] = total+known.CoveredCount-previousCount, known.CoveredCount
		}
	}
	return total
}

// buildSiteTotals takes each site's inventory from the sum, counterpart or entry of inherited that knows the most hosts.
func (t *sourceTables) buildSiteTotals(inherited siteTotals) siteTotals {
	sites := append(siteTotals{t.sumSite(0)}, inherited...)
	for _, known := range t.sites.sources {
		sites = append(sites, known.inventory)
	}
	for index := range sites {
		sites[index] = sites[index].stripOffer()
	}
	slices.SortStableFunc(sites, func(first, second inventory) int {
		return cmp.Or(cmp.Compare(first.Domain, second.Domain), cmp.Compare(second.HostCount, first.HostCount))
	})
	return slices.CompactFunc(sites, func(first, second inventory) bool { return first.Domain == second.Domain })
}

// selectSource returns the preferred source for requested, or nil, and the count and
// size class to order from it. Only urgent demand takes reserves, and it ignores the reuse delay.
func (t *sourceTables) selectSource(requested order, excluded []*source) (selected *source, count, class int) {
	own, others := t.sumGroup(0), inventory{}
	if requested.Scope > scopeGroup {
		others = t.groups.sumInventories(0)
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
	parent := t.selectParent(requested)
	// The parent of a leaf knows the spare addresses of the whole site, and also the leaf's reserves.
	if requested.UrgentCount > 0 && (parent == nil || parent.isForeign()) {
		countAvailable := func(current inventory) int { return current.AvailableCount }
		if selected = t.selectInSite(requested, excluded, others.AvailableCount > 0, countAvailable); selected != nil {
			return selected, selected.AvailableCount, requested.MinClass
		}
	}
	if parent != nil {
		return parent, requested.Count, requested.MinClass
	}
	selected, count = t.selectSite(requested, excluded)
	return selected, count, requested.MinClass
}

// selectParent returns a silent parent only if all are silent. Demand that is not urgent leaves the site only for a richer one.
func (t *sourceTables) selectParent(requested order) *source {
	if requested.Scope != scopeFleet || len(t.parents.sources) == 0 {
		return nil
	}
	selected := t.parents.selectBest(nil, func(inventory) int { return 1 })
	if selected == nil {
		selected = t.parents.sources[t.parents.host.Random.IntN(len(t.parents.sources))]
	}
	if selected.isForeign() && (requested.IsLocal || (requested.UrgentCount == 0 && !requested.mayTakeSpare(selected.inventory, t.sumSite(0)))) {
		return nil
	}
	return selected
}

// mayTakeSpare reports whether demand that is not urgent may take the spare addresses of the site other. That must
// have more free ones per host than own. For a replacement, over half as many suffice if other has more hosts
// and minLenderFreeCount, because own cannot return the addresses while its deferral lasts.
func (o order) mayTakeSpare(other, own inventory) bool {
	if o.IsReplacement && other.HostCount > own.HostCount && other.FreeCount/linkCount >= minLenderFreeCount {
		return other.computeMeanFree() > own.computeMeanFree()/2
	}
	return other.computeMeanFree() > own.computeMeanFree()
}

// drawInScope draws from the nearest table that requested may use, and that has a source with a positive count.
func (t *sourceTables) drawInScope(requested order, excluded []*source, countUsable func(inventory) int) (*source, int) {
	tables := []*sourceTable{&t.hosts, &t.leaves}
	if requested.Scope > scopeGroup {
		tables = append(tables, &t.groups)
	}
	if tables = append(tables, &t.foreign); requested.Scope == scopeFleet {
		tables = append(tables, &t.sites)
	}
	for _, table := range tables {
		if selected := table.drawSource(excluded, countUsable); selected != nil {
			return selected, min(countUsable(selected.inventory), requested.UrgentCount)
		}
	}
	return nil, 0
}

// selectInSite prefers the own hosts to the other groups.
func (t *sourceTables) selectInSite(requested order, excluded []*source, includesGroups bool, countUsable func(inventory) int) *source {
	own, neededCount := t.findOwnStock(), cmp.Or(requested.UrgentCount, requested.Count)
	if own != nil && countUsable(own.inventory) >= neededCount && !slices.Contains(excluded, own) {
		return own
	}
	selected := t.hosts.selectBest(excluded, func(current inventory) int {
		if count := countUsable(current); count > 0 {
			return 8*(min(count, requested.Count)+min(current.Ready[0], requested.Count)) + count
		}
		return 0
	})
	if selected == nil {
		selected = t.leaves.drawSource(excluded, countUsable)
	}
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
		if current.computeMeanFree() <= 2*own.computeMeanFree() || t.sites.host.IsStalledSibling(current.Domain) {
			return 0
		}
		return current.Spare[0] / linkCount
	})
}

// selectSite draws another site. Demand that is not urgent takes only spare addresses.
// Only a last resort, which does not come here, tries a stalled sibling.
func (t *sourceTables) selectSite(requested order, excluded []*source) (*source, int) {
	class, own := 0, t.sumSite(0)
	if requested.RequiredCount == 0 {
		class = requested.MinClass
	}
	countUsable := func(current inventory) int {
		if t.sites.host.IsStalledSibling(current.Domain) {
			return 0
		}
		if requested.UrgentCount > 0 {
			return max(current.Spare[0], min(current.AvailableCount, requested.UrgentCount*linkCount))
		}
		// A parent that returned a spoke's order to that spoke would only move addresses between its hosts.
		if current.Domain != requested.Recipient.ID.Domain && requested.mayTakeSpare(current, own) {
			return current.Spare[class]
		}
		return 0
	}
	if requested.IsLocal || requested.Count < 1<<class {
		return nil, 0
	}
	var selected *source
	if requested.Scope == scopeFleet {
		selected = t.sites.drawSource(nil, countUsable)
	}
	if selected == nil {
		selected = t.foreign.drawSource(excluded, countUsable)
	}
	if selected != nil {
		return selected, countUsable(selected.inventory)
	}
	if requested.UrgentCount == 0 {
		return nil, 0
	}
	return t.drawInScope(requested, excluded, func(current inventory) int { return current.ForeignCount })
}
