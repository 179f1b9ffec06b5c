package transfer

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// ListActiveNodes returns the nodes that are active in domain, in ascending order.
func (h *Host) ListActiveNodes(domain hostid.Domain) (nodes []hostid.Node) {
	if newest := h.State.Epoch(domain); newest != nil {
		for _, member := range newest.Members {
			if member.State == epoch.Active {
				nodes = append(nodes, member.ID.Node)
			}
		}
	}
	return slices.Compact(nodes)
}

// CountMembers returns the number of members, and at least 1.
func (h *Host) CountMembers() int { return max(h.State.CountMembers(), 1) }

// IsOwnDomainStalled reports whether the host's domain seems to have no quorum.
func (h *Host) IsOwnDomainStalled() bool {
	own := h.State.Epoch(h.Member.Self().Domain)
	return own != nil && h.IsStalled != nil && h.IsStalled(own)
}

// IsActivePeer reports whether id is an active member, and not the local host.
func (h *Host) IsActivePeer(id hostid.ID) bool {
	newest := h.State.Epoch(id.Domain)
	return id.Node != h.Member.Self().Node && newest != nil && newest.HasState(id, epoch.Active) && !h.State.IsClosed(id.Domain)
}

// ListAdjacentOwners returns the active peers that own the address below span, and the one above it.
func (h *Host) ListAdjacentOwners(span block.Span) (owners []hostid.ID) {
	// At offset 0, the subtraction wraps to an offset outside the ring.
	for _, offset := range []block.Offset{span.First - 1, span.End} {
		if h.State.Ring().Span().Contains(offset) {
			if owner := h.State.Ring().Lookup(offset).Owner; h.IsActivePeer(owner) {
				owners = append(owners, owner)
			}
		}
	}
	return owners
}
