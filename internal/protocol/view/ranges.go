package view

import (
	"iter"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/node"
)

// IterateRanges yields the ranges of snapshot in order. It may run on any goroutine.
func IterateRanges(addresses block.Block, snapshot *ring.Ring) iter.Seq[api.Range] {
	return func(yield func(api.Range) bool) {
		for record := range snapshot.Ranges(snapshot.Span()) {
			if !yield(api.Range{First: addresses.ToAddress(record.First), Last: addresses.ToAddress(record.End - 1), Owner: record.Owner.String()}) {
				return
			}
		}
	}
}

// ListLocalRoutes returns the routes of the local host. The list is empty while
// the host has no identity.
func ListLocalRoutes(host *node.Node) []api.HostRoutes {
	self := host.Membership.Self()
	if self.IsZero() {
		return []api.HostRoutes{}
	}
	var spans []block.Span
	for _, record := range host.Replica.Ring().ListOwnedRanges(self) {
		spans = appendJoined(spans, record.Span)
	}
	routes := describeRoutes(host.Replica, self, spans)
	routes.Name, routes.Endpoint = host.Peer().Name, host.Peer().Endpoint
	return []api.HostRoutes{routes}
}

// ListFleetRoutes returns the routes of every owner, sorted by CompareHosts.
func ListFleetRoutes(host *node.Node) []api.HostRoutes {
	ownership, spansByOwner := host.Replica.Ring(), map[hostid.ID][]block.Span{}
	for record := range ownership.Ranges(ownership.Span()) {
		spansByOwner[record.Owner] = appendJoined(spansByOwner[record.Owner], record.Span)
	}
	routes := make([]api.HostRoutes, 0, len(spansByOwner))
	for owner, spans := range spansByOwner {
		routes = append(routes, describeRoutes(host.Replica, owner, spans))
	}
	slices.SortFunc(routes, func(left, right api.HostRoutes) int { return CompareHosts(left.Host, right.Host) })
	return routes
}

func appendJoined(spans []block.Span, next block.Span) []block.Span {
	if last := len(spans) - 1; last >= 0 && spans[last].End == next.First {
		spans[last].End = next.End
		return spans
	}
	return append(spans, next)
}

// omitExclusions yields spans without the excluded addresses, which may belong to
// other machines. The network, gateway and broadcast addresses stay, to save routes.
func omitExclusions(addresses block.Block, spans []block.Span) iter.Seq[block.Span] {
	gateway, _ := addresses.ToOffset(addresses.Gateway)
	isExclusion := func(reserved block.Span) bool {
		for offset := reserved.First; offset < reserved.End; offset++ {
			if offset != 0 && offset != gateway && offset != addresses.Size()-1 {
				return true
			}
		}
		return false
	}
	return func(yield func(block.Span) bool) {
		for _, span := range spans {
			for _, reserved := range addresses.Reserved {
				overlap := span.Intersect(reserved)
				if overlap.Count() == 0 || !isExclusion(reserved) {
					continue
				}
				if span.First < overlap.First && !yield(block.NewSpan(span.First, overlap.First)) {
					return
				}
				span.First = overlap.End
			}
			if span.Count() > 0 && !yield(span) {
				return
			}
		}
	}
}

func describeRoutes(state *replica.Replica, owner hostid.ID, spans []block.Span) api.HostRoutes {
	member, addresses := describeMember(state, owner), state.Block()
	routes := api.HostRoutes{Host: member.Host, Endpoint: member.Endpoint, CIDRs: []netip.Prefix{}}
	for span := range omitExclusions(addresses, spans) {
		routes.CIDRs = netipx.IPRangeFrom(addresses.ToAddress(span.First), addresses.ToAddress(span.End-1)).AppendPrefixes(routes.CIDRs)
	}
	return routes
}
