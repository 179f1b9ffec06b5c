package scan

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/gate"
)

func (s *Scanner) readNamespaces(ticket quarantine.Ticket) gate.Scan {
	if s.config.Mode == Off {
		return gate.Scan{Restriction: gate.DisabledRestriction}
	}
	plan := s.config.Allocator.Plan()
	if s.config.RecentReleases != nil {
		s.config.RecentReleases.recordScan(ticket, plan)
	}
	request := s.buildRequest(ticket, plan)
	isSearchPending := ticket.IsExhaustive && !ticket.IsSearchAwaited
	if isSearchPending {
		s.holders.requestSearch()
	} else if ticket.IsExhaustive {
		request.SearchHolders = func() (err error) {
			isSearchPending, err = s.holders.awaitNeededSearch()
			return err
		}
	}
	scan := convertScan(s.namespaces.ReadNamespaces(request), plan)
	scan.IsSearchPending = isSearchPending
	if s.config.Mode == Peers {
		scan.Restriction = gate.PeersRestriction
	}
	if ticket.IsAwaited {
		taps, err := s.namespaces.ListGuestTaps()
		for _, index := range taps {
			scan.Sandboxes = append(scan.Sandboxes, container.Namespace{Path: fmt.Sprint("the guest of the tap interface with index ", index)})
		}
		scan.Err = cmp.Or(scan.Err, err)
	}
	s.guests.addGuestAddresses(&scan, ticket, plan)
	return scan
}

func (s *Scanner) buildRequest(ticket quarantine.Ticket, plan *block.Plan) netns.Request {
	newPredicate := func(offsets *block.Set) func(netip.Addr) bool {
		return func(address netip.Addr) bool {
			offset, isInside := plan.ToOffset(address)
			return isInside && offsets.Contains(offset)
		}
	}
	request := netns.Request{
		// The guard of `block enable-ipv6` needs the IPv6 addresses before the plan has a prefix.
		IncludesIPv6: plan.IPv6Prefix.IsValid() || len(ticket.Commands) > 0, IsThorough: ticket.IsAwaited,
		IsInBlock: func(address netip.Addr) bool {
			// No container gets a block's own broadcast address.
			offset, isInside := plan.ToOffset(address)
			return isInside && offset+1 < plan.FindEntry(offset).Span().End
		},
		GetNamespace: func(address netip.Addr) (recorded netns.Reference) {
			if offset, isInside := plan.ToOffset(address); isInside && ticket.Assigned.Contains(offset) {
				recorded = netns.Reference(s.config.Allocator.LookupNamespace(offset))
			}
			return recorded
		},
		IsAssigned: newPredicate(ticket.Assigned), IsGated: newPredicate(ticket.Gated),
	}
	for _, entry := range ticket.Attachable {
		release := netns.Release{Namespace: netns.Reference(entry.Namespace), Address: plan.ToAddress(entry.Offset)}
		request.Releases = append(request.Releases, release)
	}
	return request
}

func convertScan(scan netns.Scan, plan *block.Plan) gate.Scan {
	converted := gate.Scan{
		Configured: make(map[block.Offset][]container.Namespace, len(scan.Namespaces)),
		Private:    map[block.Offset][]container.Namespace{},
		Namespaces: make([]container.Namespace, len(scan.Namespaces)),
		Addresses:  make([]netip.Addr, 0, 2*len(scan.Namespaces)),

		Err: scan.Err, Restriction: scan.Restriction,
	}
	for index, namespace := range scan.Namespaces {
		reference := container.Namespace(namespace.Reference)
		if index == 0 {
			converted.Host = reference
		}
		if namespace.IsSandbox {
			converted.Sandboxes = append(converted.Sandboxes, reference)
		}
		converted.Namespaces[index] = reference
		converted.Addresses = append(converted.Addresses, namespace.Addresses...)
		addHolder(converted.Configured, reference, namespace.Addresses, plan)
		addHolder(converted.Private, reference, namespace.PrivateAddresses, plan)
		for _, address := range namespace.Broadcasts {
			if offset, isUsable := plan.ToUsableOffset(address); isUsable && index > 0 {
				converted.Broadcasts = append(converted.Broadcasts, offset)
			}
		}
	}
	for _, address := range scan.Attached {
		if offset, isInside := plan.ToOffset(address); isInside {
			converted.Attached = append(converted.Attached, offset)
		}
	}
	return converted
}

func addHolder(holders map[block.Offset][]container.Namespace, holder container.Namespace, addresses []netip.Addr, plan *block.Plan) {
	for _, address := range addresses {
		if offset, isInside := plan.ToOffset(address); isInside && !slices.Contains(holders[offset], holder) {
			holders[offset] = append(holders[offset], holder)
		}
	}
}
