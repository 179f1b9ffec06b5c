package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

// publishedSilence is how long a source must be silent to drop out of the published sums. Under
// overload every source is silent for a while, and each such change would cost a round of reports.
const publishedSilence = time.Second

// totalsExchange keeps a matchmaker's tables current, and sends their sums on: the group's to its
// parents and the site's other roots, the site's to other sites, and the totals of all sites down.
type totalsExchange struct {
	host               *transfer.Host
	topology           *topology
	sources            *sourceTables
	parents            *reporter
	group, site, fleet *publisher
	// informed holds the peers and counterparts of the election that have got a first sum, by scope.
	informed [scopeFleet][]hostid.Node
	// handleSpare runs after a host has reported spare addresses.
	handleSpare func()
}

func newTotalsExchange(shared *topology, local *matchmaker) *totalsExchange {
	host, sources := local.host, local.sources
	e := &totalsExchange{host: host, topology: shared, sources: sources}
	local.buildSiteTotals = e.buildSiteTotals
	limitToExports := func(current inventory) inventory {
		if !local.sender.CanExport() {
			return current.stripOffer()
		}
		return current
	}
	e.parents = newReporter(host, shared.parentLinks, scopeChild, siteTiming, func() inventory {
		switch group := sources.sumGroup(publishedSilence); shared.role {
		case roleLeaf:
			return group
		case roleSpoke:
			return limitToExports(group)
		default:
			// A root's offers reach its parents in the sum of its site.
			return group.stripOffer()
		}
	})
	buildGroup := func() []inventory {
		group := sources.sumGroup(publishedSilence)
		isPending, isOverdue := local.checkPendingOrders(&sources.hosts, &sources.leaves)
		awaitsExport := !local.exports.isEmpty()
		// A last resort debits the pins although it spares them, so their count cannot end the flag.
		if (awaitsExport || isPending) && (local.exports.isPublished || sources.sumSite(0).PinnedCount > 0) {
			if group.AwaitsExport = awaitsExport || isOverdue; isPending {
				// No message marks the time at which an order becomes overdue, or expires.
				e.group.task.ScheduleWithin(minOrderTimeout)
			}
		}
		local.exports.isPublished = group.AwaitsExport
		return []inventory{group}
	}
	e.group = newPublisher(host, groupTiming, buildGroup,
		func(current []inventory) int {
			return e.sendSum(scopeGroup, current[0], e.listRecipients(scopeGroup)...)
		})
	e.site = newPublisher(host, siteTiming, func() []inventory { return []inventory{limitToExports(sources.sumSite(publishedSilence))} },
		func(current []inventory) int { return e.sendSum(scopeSite, current[0], e.listRecipients(scopeSite)...) })
	e.fleet = newPublisher(host, totalsTiming, func() []inventory { return e.buildSiteTotals() }, func(current []inventory) int {
		return e.sendTotals(current, slices.Concat(sources.hosts.listReporting(), sources.leaves.listReporting(), sources.foreign.listReporting())...)
	})
	return e
}

// buildSiteTotals adds, on a root, an entry of domain 0 for all spokes. Without it, each would take as much per host
// as the hubs have, and the first would leave nothing to the others.
func (e *totalsExchange) buildSiteTotals() siteTotals {
	sites := e.sources.buildSiteTotals(e.parents.findCurrentTotals())
	named, hostCount := sites.sumNamed(), linkCount*e.topology.spokeHostCount
	switch {
	case named.HostCount == 0 || e.host.Pool != block.DefaultPool:
	case hostCount > 0:
		sites = append(sites, inventory{HostCount: hostCount, HeldCount: linkCount * named.SpokeHeldCount, FreeCount: linkCount * named.SpokeFreeCount})
	case sites[0].Domain == 0:
		// That entry includes this spoke, whose target would otherwise rise with its own free count.
		spokes, own := &sites[0], sites.findInventory(e.topology.domain)
		spokes.HostCount, spokes.HeldCount = max(0, spokes.HostCount-own.HostCount), max(0, spokes.HeldCount-own.HeldCount)
		spokes.FreeCount = max(0, spokes.FreeCount-own.FreeCount)
	}
	return sites
}

// selectGroupPublisher returns the publisher whose recipients send the orders with scopeGroup.
func (e *totalsExchange) selectGroupPublisher() *publisher {
	if e.topology.role == roleLeaf {
		return e.parents.publisher
	}
	return e.group
}

// listRecipients returns the roots of the election, and those that have reported, which may have held another.
func (e *totalsExchange) listRecipients(described scope) []hostid.Node {
	nodes := slices.Concat(e.topology.peers, e.sources.groups.listReporting())
	if described == scopeSite {
		nodes = slices.Concat(e.topology.counterparts, e.sources.sites.listReporting())
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (e *totalsExchange) sendSum(described scope, current inventory, nodes ...hostid.Node) int {
	for _, node := range nodes {
		if node != e.topology.self && e.isLinked(node) {
			sendReport(e.host, node, described, current, false)
		}
	}
	return len(nodes)
}

func (e *totalsExchange) sendTotals(sites siteTotals, nodes ...hostid.Node) int {
	encoded := sites.encodeCounts()
	for _, node := range nodes {
		e.host.Counters.Increment("matchmaking.totals_sent")
		e.host.Network.Send(node, messaging.KindSpaceTotals, encoded)
	}
	return len(nodes)
}

// sendFirstSum sends node, which has just become reachable or known, the sum that it needs.
func (e *totalsExchange) sendFirstSum(described scope, node hostid.Node) {
	switch described {
	case scopeGroup:
		e.sendSum(scopeGroup, e.group.buildForOne()[0], node)
	case scopeSite:
		e.sendSum(scopeSite, e.site.buildForOne()[0], node)
	default:
		e.sendTotals(e.buildSiteTotals(), node)
	}
}

func (e *totalsExchange) isLinked(node hostid.Node) bool {
	return canMatchWith(e.host, e.topology.self, node)
}

// updateRecipients must follow every change of the topology or of a link. reconnected, if not 0, may have lost its sum.
func (e *totalsExchange) updateRecipients(reconnected hostid.Node) {
	e.parents.updateRecipients(reconnected)
	// A report that is handled after its link has closed leaves a source behind.
	for _, table := range []*sourceTable{&e.sources.hosts, &e.sources.leaves, &e.sources.foreign, &e.sources.groups, &e.sources.sites} {
		table.sources = slices.DeleteFunc(table.sources, func(known *source) bool { return known.isReporting() && !e.isLinked(known.node) })
	}
	// After a closure, the matchmakers of one domain may join different ones.
	e.sources.groups.sources = slices.DeleteFunc(e.sources.groups.sources, func(known *source) bool { return e.isOfOtherDomain(&known.inventory) })
	e.sources.parents.sources = slices.DeleteFunc(e.sources.parents.sources, func(known *source) bool {
		return !slices.Contains(e.parents.recipients, known.node)
	})
	for _, described := range []scope{scopeGroup, scopeSite} {
		nodes := e.listRecipients(described)
		for _, node := range nodes {
			if node == reconnected || !slices.Contains(e.informed[described], node) {
				e.sendFirstSum(described, node)
			}
		}
		e.informed[described] = nodes
	}
	e.publishTotals()
}

// isOfOtherDomain is false while this host has no identity.
func (e *totalsExchange) isOfOtherDomain(current *inventory) bool {
	return !e.host.IsOwnDomain(current.Domain) && !e.host.Member.Self().IsZero()
}

// storeReport stores or withdraws the inventory of node.
func (e *totalsExchange) storeReport(described scope, node hostid.Node, current inventory, needsTotals bool) {
	isOfOtherDomain := e.isOfOtherDomain(&current)
	table := &e.sources.hosts
	switch {
	case described == scopeGroup && isOfOtherDomain:
		e.sources.groups.removeSource(node)
		return
	case described == scopeGroup:
		table = &e.sources.groups
	case described == scopeSite:
		table = &e.sources.sites
	case described == scopeChild && current.Domain == 0:
		e.sources.leaves.removeSource(node)
		e.sources.foreign.removeSource(node)
		return
	case described == scopeChild && isOfOtherDomain:
		table = &e.sources.foreign
	case described == scopeChild:
		table = &e.sources.leaves
	case current.HostCount == 0 || isOfOtherDomain:
		table.removeSource(node)
		return
	}
	if !e.isLinked(node) && !slices.Contains(e.host.ListActiveNodes(current.Domain), node) {
		// The report has outlasted its sender's link and row, whose end would have removed the source.
		return
	}
	known := table.findSource(node)
	isFirst := known == nil || !known.isReporting()
	table.storeInventory(node, current)
	if described == scopeHost && current.Spare[0] > 0 {
		e.handleSpare()
	}
	if isFirst || needsTotals {
		e.sendFirstSum(described, node)
	}
}

// storeParentTotals reports whether node is a parent.
func (e *totalsExchange) storeParentTotals(node hostid.Node, sites siteTotals) bool {
	if !e.parents.storeTotals(node, sites) {
		return false
	}
	// A spoke takes all hubs together for one site of another domain.
	current := sites.sumNamed()
	current.Spare = assumeContiguous(current.FreeCount)
	if e.topology.role == roleLeaf {
		current.Domain = e.topology.domain
	}
	e.sources.parents.storeInventory(node, current)
	return true
}

func (e *totalsExchange) publishTotals() {
	if len(e.parents.recipients) > 0 {
		e.parents.publishInventories()
	}
	e.group.publishInventories()
	e.site.publishInventories()
	e.fleet.publishInventories()
}
