package node

import (
	"net/netip"
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
)

// A state that has served and then proves stale has acknowledged allocations whose containers still run. The next state
// holds them without owning their addresses, as a host does after false evidence: it claims each from its
// owner, and its epochs list them, so that a takeover gives them to this host.

// Inheritance holds the allocations that a stale state passes to the state that replaces it.
type Inheritance struct {
	// Node is that of the stale state.
	Node        hostid.Node           `cbor:"1,keyasint"`
	Allocations []InheritedAllocation `cbor:"2,keyasint"`
	// LatestReset numbers the operator's last reset before the state proved stale. The driver sets it.
	LatestReset int `cbor:"3,keyasint,omitempty"`
}

// InheritedAllocation has an address instead of an offset, because an empty state lacks the added blocks.
type InheritedAllocation struct {
	ID         string               `cbor:"1,keyasint"`
	Address    netip.Addr           `cbor:"2,keyasint"`
	Boot       allocator.Boot       `cbor:"3,keyasint"`
	Attributes allocator.Attributes `cbor:"4,keyasint"`
}

func (n *Node) listUnownedOffsets(reported *block.Set) []block.Offset {
	offsets := n.Allocator.CollectUnowned(reported)
	offsets.AndNot(&n.Gate.ListSharedOffsets().Bitmap)
	return offsets.ToArray()
}

// recordServingBoot logs the phase, which the loss of the runtime directory would otherwise erase.
func (n *Node) recordServingBoot() {
	previous := n.stored
	if phase := n.Verifier.Progress().Phase; phase == verification.Confirmed {
		n.stored.ProvisionalBoot, n.stored.ConfirmedBoot = 0, n.config.Boot
	} else if phase == verification.Provisional {
		n.stored.ProvisionalBoot = n.config.Boot
	}
	if n.stored != previous {
		n.environment.Log.Append(entryNode, codec.Encode(n.stored))
	}
}

// BuildInheritance runs on a stale node. It omits what may belong to another machine: every allocation of a state
// that has not served, and those that a provisional state or a superseded clone has not served during this boot.
func (n *Node) BuildInheritance() Inheritance {
	inheritance := Inheritance{Node: n.stored.Node}
	phase := n.Verifier.Progress().Phase
	wasProvisional := n.stored.ProvisionalBoot != 0 && n.stored.ProvisionalBoot == n.config.Boot
	// Without the runtime directory, an original equals a backup of this boot. Undoing a release is the lesser harm.
	wasConfirmed := !phase.AllowsAllocation() && n.stored.ConfirmedBoot != 0 && n.stored.ConfirmedBoot == n.config.Boot
	if !phase.AllowsAllocation() && !wasProvisional && !wasConfirmed {
		return inheritance
	}
	isOriginal := wasConfirmed || (phase == verification.Confirmed && n.Verifier.SupersededReason() == "")
	allocations, _ := n.Allocator.ListAllocations()
	for _, allocation := range allocations {
		// An image has released such an address, which may have another container by now.
		isLost := n.Membership.HasLostRange() && n.Replica.Ring().Lookup(allocation.Offset).Owner.Node != n.stored.Node
		if isLost && (n.config.Boot == 0 || allocation.Boot != n.config.Boot) {
			continue
		}
		if isOriginal || allocation.Boot == n.config.Boot {
			address := n.Allocator.Plan().ToAddress(allocation.Offset)
			inheritance.Allocations = append(inheritance.Allocations, InheritedAllocation{allocation.ID, address, allocation.Boot, allocation.Attributes})
		}
	}
	return inheritance
}

// InheritAllocations must run in the same event as Start, after it. It calls done once the log
// holds every allocation whose address is in a block, and the driver must keep them until then.
func (n *Node) InheritAllocations(allocations []InheritedAllocation, done func()) {
	pending, isFinished := slices.Clone(allocations), false
	// The first call sets InheritedEnd before the admission. So an earlier release, whose
	// snapshots omit that field, has served from this state and may have released any of them.
	if n.stored.InheritedEnd == 0 && !n.Membership.Self().IsZero() {
		pending = nil
	}
	var syncLog func()
	syncLog = func() {
		n.config.SyncLog(n.Allocator.GetLastSequence(), func(err error) {
			if err != nil {
				n.environment.AfterFunc(verification.WitnessTimeout, syncLog)
			} else {
				done()
			}
		})
	}
	inheritPending := func() {
		if isFinished {
			return
		}
		plan, hasInherited := n.Allocator.Plan(), false
		pending = slices.DeleteFunc(pending, func(inherited InheritedAllocation) bool {
			offset, isInside := plan.ToOffset(inherited.Address)
			// An allocation that an earlier start has recorded may have been released since.
			if isInside && offset >= n.stored.InheritedEnd {
				hasInherited = true
				n.Allocator.InheritAllocation(allocator.Allocation{ID: inherited.ID, Offset: offset, Boot: inherited.Boot, Attributes: inherited.Attributes})
			}
			return isInside
		})
		if hasInherited || n.stored.InheritedEnd == 0 {
			n.stored.InheritedEnd = plan.Size()
			n.environment.Log.AppendDurable(entryNode, codec.Encode(n.stored))
		}
		// An admitted host has its cluster's plan, and has logged the attributes.
		isFinished = !n.Membership.Self().IsZero()
		n.published.hasPendingInheritance.Store(len(pending) > 0 && !isFinished)
		if isFinished {
			syncLog()
		}
	}
	n.Replica.Subscribe(func(replica.Change) { inheritPending() })
	n.Membership.Subscribe(inheritPending)
	inheritPending()
}
