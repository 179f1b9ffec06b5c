package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	groupInterval = 50 * time.Millisecond
	// siteInterval is longer, because each site total crosses the links between sites many times.
	siteInterval       = 150 * time.Millisecond
	siteTotalsInterval = 200 * time.Millisecond
)

// totalsExchange keeps a matchmaker's tables current, and sends their sums on: the
// group's to the site's other matchmakers, the site's to other sites, and the
// totals of all sites to the hosts.
type totalsExchange struct {
	host               *transfer.Host
	self               hostid.Node
	sources            *sourceTables
	election           election
	group, site, fleet *publisher
}

func newTotalsExchange(host *transfer.Host, self hostid.Node, sources *sourceTables, canExport func() bool) *totalsExchange {
	e := &totalsExchange{host: host, self: self, sources: sources}
	e.group = newPublisher(host, groupInterval, func() []inventory {
		return []inventory{sources.hosts.sumInventories()}
	}, func(current []inventory) { e.sendTotals(scopeGroup, current[0], e.listRecipients(scopeGroup)...) })
	e.site = newPublisher(host, siteInterval, func() []inventory {
		if !canExport() {
			return []inventory{sources.sumSite().stripOffer()}
		}
		return []inventory{sources.sumSite()}
	}, func(current []inventory) { e.sendTotals(scopeSite, current[0], e.listRecipients(scopeSite)...) })
	e.fleet = newPublisher(host, siteTotalsInterval, func() []inventory { return sources.buildSiteTotals() }, func(current []inventory) {
		encoded := siteTotals(current).encodeCounts()
		for _, known := range sources.hosts.sources {
			host.Network.Send(known.node, messaging.KindSpaceTotals, encoded)
		}
	})
	return e
}

// attachInventory returns reply with the publisher's current inventory in each result.
func (p *publisher) attachInventory(reply func(result)) func(result) {
	return func(answer result) {
		current := p.buildForOne()[0]
		answer.Counts, answer.Classes = current.encodeCounts(), current.sizeClasses
		reply(answer)
	}
}

// listRecipients returns the matchmakers of the election, and those that have
// reported, which may have held another.
func (e *totalsExchange) listRecipients(described scope) []hostid.Node {
	var nodes []hostid.Node
	if described == scopeSite {
		nodes = slices.Clone(e.election.counterparts)
	} else if e.election.isElected {
		nodes = slices.Clone(e.election.matchmakers)
	}
	for _, known := range e.sources.getTable(described).sources {
		nodes = append(nodes, known.node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (e *totalsExchange) sendTotals(described scope, current inventory, nodes ...hostid.Node) {
	for _, node := range nodes {
		if node != e.self && canMatchWith(e.host, e.self, node) {
			e.host.Network.Send(node, messaging.KindInventoryReport, newReport(described, current))
		}
	}
}

// sendInitialSum sends node, which has just become reachable or known, the sum that it needs.
func (e *totalsExchange) sendInitialSum(described scope, node hostid.Node) {
	switch described {
	case scopeGroup:
		e.sendTotals(scopeGroup, e.group.buildForOne()[0], node)
	case scopeSite:
		e.sendTotals(scopeSite, e.site.buildForOne()[0], node)
	default:
		e.host.Network.Send(node, messaging.KindSpaceTotals, e.sources.buildSiteTotals().encodeCounts())
	}
}

func (e *totalsExchange) setElection(current election) {
	listAll := func() [][]hostid.Node {
		return [][]hostid.Node{scopeGroup: e.listRecipients(scopeGroup), scopeSite: e.listRecipients(scopeSite)}
	}
	previous := listAll()
	e.election = current
	// A report that is handled after its link has closed leaves a source behind.
	for described := range scopeFleet {
		table := e.sources.getTable(described)
		table.sources = slices.DeleteFunc(table.sources, func(known *source) bool { return !canMatchWith(e.host, e.self, known.node) })
	}
	for described, nodes := range listAll() {
		for _, node := range nodes {
			if !slices.Contains(previous[described], node) {
				e.sendInitialSum(scope(described), node)
			}
		}
	}
}

// storeInventory reports whether node's free count has changed.
func (e *totalsExchange) storeInventory(described scope, node hostid.Node, current inventory) bool {
	table := e.sources.getTable(described)
	known := table.findSource(node)
	hasChanged := known == nil || known.FreeCount != current.FreeCount
	isOfOtherDomain := !e.host.IsOwnDomain(current.Domain) && !e.host.Member.Self().IsZero()
	if described == scopeHost && (current.HostCount == 0 || isOfOtherDomain) {
		table.removeSource(node)
	} else if table.storeInventory(node, current); known == nil {
		e.sendInitialSum(described, node)
	}
	return hasChanged
}

func (e *totalsExchange) handleLinkChange(node hostid.Node) {
	isLinked := canMatchWith(e.host, e.self, node)
	for described := range scopeFleet {
		if table := e.sources.getTable(described); !isLinked && table.findSource(node) != nil {
			table.removeSource(node)
			e.publishTotals()
		} else if isLinked && described != scopeHost && slices.Contains(e.listRecipients(described), node) {
			e.sendInitialSum(described, node)
		}
	}
}

func (e *totalsExchange) publishTotals() {
	e.group.publishInventories()
	e.site.publishInventories()
	e.fleet.publishInventories()
}
