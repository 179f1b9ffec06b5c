package refill

// A site rebalances only while it is below rebalanceStopRatio of its target, and gives for rebalancing only what it has
// above that. Each site judges by its own totals, so even if those differ, every move reduces the sum of the sites'
// deficits, and the moves end. A hub may give more to a spoke, so that sum counts a spoke's deficit twice.

// minRelayRatio is the part of its target that a hub keeps from a spoke. It is below rebalanceStartRatio, so the hub
// then collects the surplus of the spokes that the recipient's parents do not know.
const minRelayRatio = 2.0 / 3

// countSurplus returns the spare addresses of minClass that site has above its target.
func (o siteTotals) countSurplus(site inventory, minClass int) int {
	return min(site.Spare[minClass], int((site.computeMeanFree()-o.computeTargetMean(site))*float64(site.HostCount))) / linkCount
}

// selectSurplus is selectSource for a rebalancing order, of which matchedCount addresses already have a source.
func (m *matching) selectSurplus(requested order, matchedCount int) (selected *source, count, class int) {
	sites, local := m.buildSiteTotals(), requested
	local.IsLocal = true
	if !m.host.IsOwnDomain(requested.Recipient.ID.Domain) {
		ratio := rebalanceStopRatio
		if requested.Scope == scopeFleet {
			ratio = minRelayRatio
		}
		own := sites.findInventory(m.host.Member.Self().Domain)
		surplus := (own.computeMeanFree() - ratio*sites.computeTargetMean(own)) * float64(m.search.topology.countActive(own.Domain))
		local.Count = min(local.Count, int(surplus)-matchedCount)
	}
	if local.Count >= 1<<local.MinClass && m.canMatchFor(requested.Recipient) {
		if selected, count, class = m.sources.selectSource(local, m.excluded); selected != nil {
			return selected, min(count, local.Count), class
		}
	}
	if requested.IsLocal || requested.Scope != scopeFleet || requested.Count < 1<<requested.MinClass {
		return nil, 0, 0
	}
	countSurplus := func(site inventory) int {
		if site.Domain == requested.Recipient.ID.Domain {
			return 0
		}
		return roundDownToClass(max(0, sites.countSurplus(site, requested.MinClass)), requested.MinClass)
	}
	for _, table := range []*sourceTable{&m.sources.sites, &m.sources.foreign} {
		if selected = table.drawSource(m.excluded, countSurplus); selected != nil {
			return selected, countSurplus(selected.inventory), requested.MinClass
		}
	}
	return nil, 0, 0
}
