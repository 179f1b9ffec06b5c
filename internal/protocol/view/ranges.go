package view

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/node"
)

// IterateRanges yields the ranges of snapshot in order. It may run on any goroutine.
func IterateRanges(plan *block.Plan, snapshot *ring.Ring) iter.Seq[api.Range] {
	return func(yield func(api.Range) bool) {
		for _, entry := range slices.SortedFunc(slices.Values(plan.Entries), compareAddresses) {
			for record := range snapshot.Ranges(entry.Span()) {
				if !yield(api.Range{First: plan.ToAddress(record.First), Last: plan.ToAddress(record.End - 1), Owner: record.Owner.String()}) {
					return
				}
			}
		}
	}
}

func compareAddresses(left, right block.Entry) int {
	return left.Block.Prefix.Addr().Compare(right.Block.Prefix.Addr())
}

// ListLocalRoutes returns the routes of the local host. The list is empty while
// the host has no identity.
func ListLocalRoutes(host *node.Node) []api.HostRoutes {
	self := host.Membership.GetNewestOwnerID()
	if self.IsZero() {
		return []api.HostRoutes{}
	}
	var spans []block.Span
	for _, owner := range append(host.Membership.ListClosedIdentities(), self) {
		for _, record := range host.Replica.Ring().ListOwnedRanges(owner) {
			if isRouted(host.Replica, record) {
				spans = append(spans, record.Span)
			}
		}
	}
	routes := describeRoutes(host.Replica, self, spans, collectUnrouted(host.Replica.Plan()))
	routes.Name, routes.Endpoint = host.Peer().Name, host.Peer().Endpoint
	return []api.HostRoutes{routes}
}

// ListNeighborRoutes returns the routes of the hosts with which host has a link.
func ListNeighborRoutes(host *node.Node) []api.HostRoutes {
	var owners []hostid.ID
	for _, neighbor := range host.Overlay.Neighbors() {
		if member := epoch.FindConfirmedMember(host.Replica.Epochs(), neighbor.Node); member != nil {
			owners = append(owners, member.ID)
		}
	}
	if len(owners) == 0 {
		return nil
	}
	var offsets block.Set
	for record := range host.Replica.Ring().IterateOwnedRanges(owners...) {
		offsets.AddSpan(record.Span)
	}
	return listRoutesIn(host, &offsets)
}

// ListFleetRoutes returns the routes of every owner, sorted by CompareHosts.
func ListFleetRoutes(host *node.Node) []api.HostRoutes {
	return listRoutesIn(host, block.NewSet(host.Replica.Ring().Span()))
}

func listRoutesIn(host *node.Node, offsets *block.Set) []api.HostRoutes {
	spansByOwner := map[hostid.ID][]block.Span{}
	for span := range offsets.Spans() {
		for record := range host.Replica.Ring().Ranges(span) {
			if isRouted(host.Replica, record) {
				spansByOwner[record.Owner] = appendJoined(spansByOwner[record.Owner], record.Span)
			}
		}
	}
	routes, unrouted := make([]api.HostRoutes, 0, len(spansByOwner)), collectUnrouted(host.Replica.Plan())
	for owner, spans := range spansByOwner {
		survivor := resolveSurvivor(host, owner)
		described := describeRoutes(host.Replica, survivor, spans, unrouted)
		described.Endpoint = host.Endpoints.GetEndpoint(survivor)
		routes = append(routes, described)
	}
	slices.SortFunc(routes, func(left, right api.HostRoutes) int { return CompareHosts(left.Host, right.Host) })
	return routes
}

// resolveSurvivor returns the identity under which the host of a closed owner now runs, or else owner.
func resolveSurvivor(host *node.Node, owner hostid.ID) hostid.ID {
	if !host.Replica.IsClosed(owner.Domain) {
		return owner
	}
	if owner.Node == host.Peer().Node {
		return cmp.Or(host.Membership.GetNewestOwnerID(), owner)
	}
	if survivor := epoch.FindConfirmedMember(host.Replica.Epochs(), owner.Node); survivor != nil {
		return survivor.ID
	}
	return owner
}

// isRouted is false during an import for the addresses that no host has claimed,
// because the old allocator may still assign them on any host.
func isRouted(state *replica.Replica, record ring.Record) bool {
	return !record.Version.IsUnclaimed() || !state.IsImporting()
}

func appendJoined(spans []block.Span, next block.Span) []block.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].End == next.First {
		spans[last].End = next.End
		return spans
	}
	return append(spans, next)
}

// collectUnrouted returns the excluded and reserved addresses, which may belong to
// other machines. It omits lone network, gateway and broadcast addresses, to save routes.
func collectUnrouted(plan *block.Plan) *block.Set {
	reserved, _ := plan.ListUnavailable()
	var implicit, unrouted block.Set
	for _, entry := range plan.Entries {
		gateway, _ := plan.ToOffset(entry.Block.Gateway)
		implicit.AddMany([]block.Offset{entry.Base, gateway, entry.Span().End - 1})
	}
	for span := range reserved.Spans() {
		if implicit.CountInSpan(span) < span.Count() {
			unrouted.AddSpan(span)
		}
	}
	return &unrouted
}

// ListUnroutedPrefixes returns the prefixes that get no route, and those of them that are excluded.
func ListUnroutedPrefixes(plan *block.Plan) (unrouted, excluded []netip.Prefix) {
	listPrefixes := func(plan *block.Plan) (prefixes []netip.Prefix) {
		for span := range collectUnrouted(plan).Spans() {
			prefixes = append(prefixes, plan.ToPrefixes(span)...)
		}
		return prefixes
	}
	return listPrefixes(plan), listPrefixes(&block.Plan{Entries: plan.Entries})
}

func describeRoutes(state *replica.Replica, owner hostid.ID, spans []block.Span, unrouted *block.Set) api.HostRoutes {
	member := describeMember(state, owner)
	routes := api.HostRoutes{Host: member.Host, Endpoint: member.Endpoint, CIDRs: []netip.Prefix{}}
	var routed block.Set
	for _, span := range spans {
		routed.AddSpan(span)
	}
	routed.AndNot(&unrouted.Bitmap)
	for span := range routed.Spans() {
		routes.CIDRs = append(routes.CIDRs, state.Plan().ToPrefixes(span)...)
	}
	return routes
}
