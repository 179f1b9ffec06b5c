package gate

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

// Hosts may share an address of their own interfaces, such as a bridge's old gateway. An import allocates it
// on one of them, which protects it for all. Only the owner's answer to a claim tells it from a virtual IP.

func (s Scan) isOnlyOnHost(offset block.Offset) bool {
	namespaces := s.Configured[offset]
	return len(namespaces) == 1 && namespaces[0].Matches(s.Host)
}

// isShared reports whether the owner of offset, or else its reservation, protects it for every host
// that has it. It stays gated here without a finding, so that it is never free on this host.
func (g *Gate) isShared(offset block.Offset) bool {
	if !g.latest.isOnlyOnHost(offset) {
		return false
	} else if g.isOwned(offset) {
		return g.isReservedForHosts(offset)
	}
	_, isListed := g.sharedSince[offset]
	return isListed && !g.local.Plan().IsReserved(offset)
}

// isReservedForHosts reports whether offset has the reservation that outlasts the allocation of a shared address.
// One that was made below cluster version 4 has no IsShared.
func (g *Gate) isReservedForHosts(offset block.Offset) bool {
	reservation, _ := g.local.Plan().LookupReservation(offset)
	return reservation.IsShared || (reservation.IsStatic && reservation.Prefix.IsSingleIP() && g.host.HasImported())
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

// ListUnsharedAddresses returns the Addresses of the latest scan, except those that hosts share.
func (g *Gate) ListUnsharedAddresses() []netip.Addr {
	return slices.DeleteFunc(slices.Clone(g.latest.Addresses), func(address netip.Addr) bool {
		offset, isInside := g.local.Plan().ToOffset(address)
		return isInside && (g.isShared(offset) || (g.confirmedShared.Contains(offset) && g.latest.isOnlyOnHost(offset) && g.isReservedForHosts(offset)))
	})
}

// RepeatSharedClaims claims each shared offset that isSelected, without waiting for a scan. A new owner no longer protects it.
func (g *Gate) RepeatSharedClaims(isSelected func(block.Offset) bool) {
	isDue := false
	for offset := range g.sharedSince {
		if isSelected(offset) {
			g.sharedSince[offset], isDue = g.environment.Now()-sharedClaimInterval, true
		}
	}
	if isDue {
		g.environment.Post(g.claimConfigured)
	}
}

// recordClaim takes the result of the claim of offset. Only an answer of the owner changes whether it is shared.
func (g *Gate) recordClaim(offset block.Offset, err error) {
	var holder *allocator.RemoteHolderError
	switch {
	case errors.Is(err, allocator.ErrGated):
		g.environment.Counters.Increment("gate.addresses_claimed")
	case errors.As(err, &holder) && g.latest.isOnlyOnHost(offset) && (holder.IsHostInterface() || (holder.IsUnallocated() && g.isReservedForHosts(offset))):
		g.sharedSince[offset] = g.environment.Now()
		g.confirmedShared.Add(offset)
	case err != nil:
		if g.claimErrors[offset] = err; holder != nil {
			delete(g.sharedSince, offset)
		}
	}
}

// updateShared follows each scan. A restart loses the owners' answers, and an owner may never answer
// again. So after an import, the host's addresses of the first scan count as shared until an answer.
func (g *Gate) updateShared() {
	if g.latest.Err != nil {
		return
	}
	if !g.hasPresumedShared && g.scannedSize == g.local.Plan().Size() && g.host.HasImported() {
		g.hasPresumedShared = true
		for offset := range g.latest.Configured {
			g.sharedSince[offset] = g.environment.Now() - sharedClaimInterval
		}
	}
	for _, offset := range g.confirmedShared.ToArray() {
		if !g.latest.isOnlyOnHost(offset) {
			g.confirmedShared.Remove(offset)
		}
	}
	maps.DeleteFunc(g.sharedSince, func(offset block.Offset, _ time.Duration) bool { return !g.isShared(offset) })
}

// notifyCommands runs the callbacks of allocator.AwaitScan. If the latest scan has found a new
// address on the host's interfaces, they wait for its claim and for another scan.
func (g *Gate) notifyCommands(callbacks []func()) {
	if g.isClaimingNewHostAddress() {
		g.delayedCommands = append(g.delayedCommands, callbacks...)
		return
	}
	for _, callback := range callbacks {
		g.environment.Post(callback)
	}
}

// resumeCommands runs after each claim.
func (g *Gate) resumeCommands() {
	if len(g.delayedCommands) > 0 && !g.isClaimingNewHostAddress() {
		for _, callback := range g.delayedCommands {
			g.local.AwaitScan(callback)
		}
		g.delayedCommands = nil
	}
}

func (g *Gate) isClaimingNewHostAddress() bool {
	for offset := range g.isClaiming {
		if !g.isShared(offset) && g.claimErrors[offset] == nil && g.latest.isOnlyOnHost(offset) {
			return true
		}
	}
	return false
}
