package refill

import (
	"iter"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// iterateActiveMembers yields the active members of newest, which may be nil.
func iterateActiveMembers(newest *epoch.Epoch) iter.Seq[hostid.ID] {
	return func(yield func(hostid.ID) bool) {
		if newest == nil {
			return
		}
		for _, member := range newest.Members {
			if member.State == epoch.Active && !yield(member.ID) {
				return
			}
		}
	}
}

// findNode returns the latest identity of node in newest, which may be nil.
func findNode(newest *epoch.Epoch, node hostid.Node) *epoch.Member {
	if newest == nil {
		return nil
	}
	members := newest.ListNodeMembers(node)
	if len(members) == 0 {
		return nil
	}
	return members[len(members)-1]
}

func (s *Supply) isOwnDomain(domain hostid.Domain) bool { return domain == s.member.Self().Domain }

func (s *Supply) isActiveMember(id hostid.ID) bool {
	newest := s.state.Epoch(id.Domain)
	return newest != nil && newest.HasState(id, epoch.Active)
}

// isReporter reports whether this host is the first active member of its domain,
// which publishes the domain's total and starts its balancing. Two reporters, or
// none, only make these less accurate.
func (s *Supply) isReporter() bool {
	self := s.member.Self()
	for id := range iterateActiveMembers(s.state.Epoch(self.Domain)) {
		return id == self
	}
	return false
}

// findHostName returns the name of node, or its number if it is in no member table.
func (s *Supply) findHostName(node hostid.Node) string {
	for _, newest := range s.state.Epochs() {
		if member := findNode(newest, node); member != nil {
			return member.Name
		}
	}
	return node.String()
}

// listDomainNeighbors returns the overlay neighbors that are active in the own domain.
func (s *Supply) listDomainNeighbors() []hostid.ID {
	var ids []hostid.ID
	newest := s.state.Epoch(s.member.Self().Domain)
	for _, peer := range s.network.Neighbors() {
		if member := findNode(newest, peer.Node); member != nil && member.State == epoch.Active {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// lookupAdjacentOwners returns the owners of the addresses just below and above
// span. Either is zero at an end of the block.
func (s *Supply) lookupAdjacentOwners(span block.Span) (below, above hostid.ID) {
	if span.First > 0 {
		below = s.state.Ring().Lookup(span.First - 1).Owner
	}
	if span.End < s.state.Plan().Size() {
		above = s.state.Ring().Lookup(span.End).Owner
	}
	return below, above
}

// listAdjacentOwners returns the other active hosts that own an address next to span.
func (s *Supply) listAdjacentOwners(span block.Span) []hostid.ID {
	below, above := s.lookupAdjacentOwners(span)
	return slices.DeleteFunc([]hostid.ID{below, above}, func(id hostid.ID) bool { return id.Node == s.self.Node || !s.isActiveMember(id) })
}
