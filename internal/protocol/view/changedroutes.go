package view

import (
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/node"
)

// ListChangedRoutes returns disjoint prefixes, and every owner's routes inside them.
// Each route that a change of owner at the offsets in changed has added or removed
// is inside one of the prefixes. Its cost does not grow with the ring.
func ListChangedRoutes(host *node.Node, changed *block.Set) (scope []netip.Prefix, routes []api.HostRoutes) {
	spans := extendToOwnerBoundaries(host.Replica.Ring(), changed)
	for span := range spans.Spans() {
		scope = append(scope, host.Replica.Plan().ToPrefixes(span)...)
	}
	return scope, listRoutesIn(host, spans)
}

// extendToOwnerBoundaries adds to changed the runs of one owner that touch it, whose CIDRs it may have split or joined.
func extendToOwnerBoundaries(ownership *ring.Ring, changed *block.Set) *block.Set {
	var extended block.Set
	size := ownership.Span().End
	for span := range changed.Spans() {
		if span.First >= size {
			break // The plan has dropped the block.
		}
		first, last := max(span.First, 1)-1, min(span.End, size-1)
		if !extended.Contains(first) {
			first = findRunStart(ownership, first)
		}
		end := last + 1
		if !extended.Contains(last) {
			end = findRunEnd(ownership, last)
		}
		extended.AddSpan(block.NewSpan(first, end))
	}
	return &extended
}

func findRunStart(ownership *ring.Ring, offset block.Offset) block.Offset {
	owner := ownership.Lookup(offset).Owner
	// The ring iterates only forwards, so the search doubles its distance.
	for distance := uint64(64); ; distance *= 2 {
		first, start := offset-block.Offset(min(uint64(offset), distance)), block.Offset(0)
		for record := range ownership.Ranges(block.NewSpan(first, offset)) {
			if record.Owner != owner {
				start = record.End
			}
		}
		if start > 0 || first == 0 {
			return start
		}
	}
}

func findRunEnd(ownership *ring.Ring, offset block.Offset) block.Offset {
	owner := ownership.Lookup(offset).Owner
	for record := range ownership.Ranges(block.NewSpan(offset, ownership.Span().End)) {
		if record.Owner != owner {
			return record.First
		}
	}
	return ownership.Span().End
}
