package gate

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/block"
)

// sharedClaimInterval is the least time between two claims of an address that hosts share.
// Those claims only let its route follow a virtual IP.
const sharedClaimInterval = 10 * time.Second

func (s Scan) isOnlyOnHost(offset block.Offset) bool {
	namespaces := s.Configured[offset]
	return len(namespaces) == 1 && namespaces[0].Matches(s.Host)
}

// isShared reports whether offset is only on the host's own interfaces, and its reservation
// protects it for every host that has it. It stays gated here without a finding.
func (g *Gate) isShared(offset block.Offset) bool {
	if !g.latest.isOnlyOnHost(offset) {
		return false
	}
	reservation, _ := g.local.Plan().LookupReservation(offset)
	return reservation.IsShared
}

// ListReservedWithoutAllocation returns the addresses that a container has without an allocation, and that a reservation covers.
// The gate ignores those, because a reservation is also how an operator declares a router.
func (g *Gate) ListReservedWithoutAllocation() (addresses []netip.Addr) {
	plan := g.local.Plan()
	for _, offset := range slices.Sorted(maps.Keys(g.latest.Configured)) {
		reservation, isFound := plan.LookupReservation(offset)
		if _, isAllocated := g.local.LookupOffset(offset); isFound && !reservation.IsStatic && !isAllocated && !g.latest.isOnlyOnHost(offset) {
			addresses = append(addresses, plan.ToAddress(offset))
		}
	}
	return addresses
}

// ListSharedOffsets returns the offsets of this host's interfaces that are protected for every host that has them.
func (g *Gate) ListSharedOffsets() *block.Set {
	offsets := block.NewSet()
	for offset := range g.latest.Configured {
		if g.isShared(offset) {
			offsets.Add(offset)
		}
	}
	return offsets
}
