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

// isShared reports whether the owner of offset protects it for this host too. It stays gated
// here without a finding, so that it is not free if this host takes over its owner's space.
func (g *Gate) isShared(offset block.Offset) bool {
	_, isListed := g.sharedSince[offset]
	return isListed && g.latest.isOnlyOnHost(offset) && !g.isOwned(offset) && !g.local.Plan().IsReserved(offset)
}

// ListSharedOffsets returns the offsets that another host owns and protects for this host too.
func (g *Gate) ListSharedOffsets() *block.Set {
	offsets := block.NewSet()
	for offset := range g.sharedSince {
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
		return isInside && g.isShared(offset)
	})
}

// recordClaim takes the result of the claim of offset. Only an answer of the owner changes whether it is shared.
func (g *Gate) recordClaim(offset block.Offset, err error) {
	var holder *allocator.RemoteHolderError
	switch {
	case errors.Is(err, allocator.ErrGated):
		g.environment.Counters.Increment("gate.addresses_claimed")
	case errors.As(err, &holder) && holder.IsHostInterface() && g.latest.isOnlyOnHost(offset):
		g.sharedSince[offset] = g.environment.Now()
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
