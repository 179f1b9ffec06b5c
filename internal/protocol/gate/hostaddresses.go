package gate

import (
	"errors"
	"maps"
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

// recordClaim takes the result of the claim of offset.
func (g *Gate) recordClaim(offset block.Offset, err error) {
	delete(g.sharedSince, offset)
	var holder *allocator.RemoteHolderError
	switch {
	case errors.Is(err, allocator.ErrGated):
		g.environment.Counters.Increment("gate.addresses_claimed")
	case errors.As(err, &holder) && holder.IsHostInterface() && g.latest.isOnlyOnHost(offset):
		g.sharedSince[offset] = g.environment.Now()
	case err != nil:
		g.claimErrors[offset] = err
	}
}

// listDueShared returns the shared addresses whose owner must be asked again, since it may have released them.
func (g *Gate) listDueShared() []block.Offset {
	maps.DeleteFunc(g.sharedSince, func(offset block.Offset, _ time.Duration) bool {
		return g.isOwned(offset) || (g.latest.Err == nil && !g.latest.isOnlyOnHost(offset))
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.sharedSince)), func(offset block.Offset) bool {
		return g.environment.Now()-g.sharedSince[offset] < sharedClaimInterval
	})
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
		if _, isShared := g.sharedSince[offset]; !isShared && g.claimErrors[offset] == nil && g.latest.isOnlyOnHost(offset) {
			return true
		}
	}
	return false
}
