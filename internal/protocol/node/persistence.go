package node

import (
	"fmt"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/changecount"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/verification"
)

// entryNode holds a storedNode as CBOR.
const entryNode = env.NodeEntries

type storedNode struct {
	Node hostid.Node `cbor:"1,keyasint"`
	Site string      `cbor:"2,keyasint"`
	// InheritedEnd is the offset below which the log has recorded every inherited allocation.
	InheritedEnd uint32 `cbor:"3,keyasint,omitempty"`
	// ProvisionalBoot is the boot in which the state has last become provisional, and zero after a confirmation.
	ProvisionalBoot allocator.Boot `cbor:"4,keyasint,omitempty"`
	// ConfirmedBoot is the last boot in which the state was confirmed.
	ConfirmedBoot allocator.Boot `cbor:"5,keyasint,omitempty"`
	// IsPartial is replica.Replica.IsPartial.
	IsPartial bool `cbor:"8,keyasint,omitempty"`
}

// Restore replays one log entry. It does not retain payload.
func (n *Node) Restore(kind env.EntryKind, payload []byte) error {
	switch kind {
	case entryNode:
		n.stored = storedNode{} // Decode keeps the fields that payload omits.
		return codec.Decode(payload, &n.stored)
	case bootstrap.EntryInitVote:
		return n.Founder.Restore(payload)
	case changecount.EntryPeerCounts:
		return n.ChangeCounts.Restore(payload)
	case joiners.EntryJoiner:
		return n.Joiners.Restore(payload)
	case verification.EntryDeferral:
		return n.deferral.Restore(payload)
	}
	switch kind & env.ComponentMask {
	case env.AllocatorEntries, env.AttributeEntries:
		return n.Allocator.Restore(kind, payload)
	case env.ReplicaEntries:
		err := n.Replica.Restore(kind, payload)
		n.Allocator.SetPlan(n.Replica.Plan())
		return err
	case env.MembershipEntries:
		return n.Membership.Restore(kind, payload)
	case env.OwnershipEntries:
		return n.Ownership.Restore(kind, payload)
	default:
		return fmt.Errorf("unknown log entry kind %#x; a later release may have written this data directory", kind)
	}
}

// EmitSnapshot emits entries that replace the log up to the instant at which it
// calls markCut. markCut runs before the first emit and must not block.
func (n *Node) EmitSnapshot(markCut func(), emit env.Emit) { n.CaptureState(markCut)(emit) }

// CaptureState is the part of EmitSnapshot that needs the event loop. Its result
// encodes the ring, the member tables and the allocations, and may run on any goroutine.
func (n *Node) CaptureState(markCut func()) (emitEntries func(env.Emit)) {
	allocations := n.Allocator.CaptureSnapshot(markCut)
	stored, emitReplica := codec.Encode(n.stored), n.Replica.CaptureSnapshot()
	var others env.EntryBuffer
	n.emitOtherComponents(others.AddEntry)
	return func(emit env.Emit) {
		emit(entryNode, stored)
		// The genesis precedes the allocator's entries, so that a changed --cidr is
		// reported as such before any offset is checked against it.
		emitReplica(emit)
		allocations.EmitEntries(emit)
		others.EmitEntries(emit)
	}
}

func (n *Node) emitOtherComponents(emit env.Emit) {
	n.Founder.EmitSnapshot(emit)
	n.Membership.EmitSnapshot(emit)
	n.Ownership.EmitSnapshot(emit)
	n.ChangeCounts.EmitSnapshot(emit)
	n.deferral.EmitSnapshot(emit)
	n.Joiners.EmitSnapshot(emit)
}
