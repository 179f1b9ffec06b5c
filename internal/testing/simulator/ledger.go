package simulator

import (
	"github.com/RoaringBitmap/roaring/v2"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/node"
)

// ledger maps each offset to the host that has adopted or holds it. A host that
// is down keeps its entries until it restarts or is destroyed.
type ledger []*Host

func newLedger(blockSize uint32) ledger { return make(ledger, blockSize) }

func (h *Host) countAllocatorEntries() uint64 { return h.Disk.AppendCounts[env.AllocatorEntries>>4] }

// checkAllocator checks uniqueness and durability. Every change to an allocator
// appends a log entry, so it needs to run only after such an event or a restart.
func (h *Host) checkAllocator() {
	if h.isRolledBack && h.Node.State() != node.Serving {
		return
	}
	h.isRolledBack = false
	h.checkedAppendCount = h.countAllocatorEntries()
	if err := h.Node.Allocator.CheckInvariants(); err != nil {
		h.cluster.ReportViolation(Uniqueness, "%s: %v", h, err)
	}
	space := h.Node.Allocator.CopySpace()
	h.checkReservations(space)
	space.Held.AndNot(&space.Gated.Bitmap)
	if idCount := h.Node.Allocator.Counts().Held; idCount != space.Held.Count() {
		h.cluster.ReportViolation(Uniqueness, "%d containers of %s share %d addresses", idCount, h, space.Held.Count())
	}
	if h.held.AndCardinality(&space.Held.Bitmap) != h.held.GetCardinality() {
		for offset := range roaring.Values(roaring.AndNot(&h.held.Bitmap, &space.Held.Bitmap)) {
			if expected, isRunning := h.containers[h.lastHolders[offset]]; isRunning {
				h.checkContainer(h.lastHolders[offset], expected)
			}
		}
	}
	h.updateLedger(space.Owned, space.Held)
}

// ExcludeFromLedger ends the uniqueness check for a host that a script takes
// outside the fault model, as false evidence does.
func (h *Host) ExcludeFromLedger() {
	h.updateLedger(new(block.Set), new(block.Set))
	h.isExcluded = true
}

func (h *Host) updateLedger(adopted, held *block.Set) {
	if h.isExcluded {
		return
	}
	c := h.cluster
	// A revoked address stays in use while its container runs.
	adopted.Or(&held.Bitmap)
	previous := h.adopted
	h.adopted, h.held = adopted, held
	if previous.Equals(&adopted.Bitmap) {
		return
	}
	changed := block.Set{Bitmap: *roaring.Xor(&previous.Bitmap, &adopted.Bitmap)}
	for span := range changed.Spans() {
		for offset := span.First; offset < span.End; offset++ {
			switch other := c.ledger[offset]; other {
			case h:
				c.ledger[offset] = nil
				h.recordDonor(offset)
			case nil:
				c.ledger[offset] = h
				h.checkPlanOfRecipient(offset)
			default:
				c.ReportViolation(Uniqueness, "offset %d is adopted by %s (held: %t) and by %s (held: %t)",
					offset, other, other.held.Contains(offset), h, held.Contains(offset))
			}
		}
		for record := range c.history.ring.Ranges(span) {
			c.checkNotSuperseded(record)
		}
	}
}

func (h *Host) recordContainer(id string, offset block.Offset) {
	if previous, found := h.containers[id]; found && previous != offset {
		h.cluster.ReportViolation(Durability, "%s moved container %q from offset %d to offset %d", h, id, previous, offset)
	}
	if _, isRepeated := h.containers[id]; !isRepeated {
		h.checkNotConfigured(id, offset)
	}
	h.containers[id], h.lastHolders[offset] = offset, id
	h.checkContainer(id, offset)
}

func (h *Host) checkContainers() {
	for id, offset := range h.containers {
		h.checkContainer(id, offset)
	}
}

func (h *Host) checkContainer(id string, offset block.Offset) {
	if allocation, found := h.Node.Allocator.LookupID(id); !found || allocation.Offset != offset {
		h.cluster.ReportViolation(Durability, "%s lost the acknowledged allocation of offset %d to %q", h, offset, id)
	}
}

func (h *Host) checkReleases() {
	for id := range h.released {
		if _, found := h.Node.Allocator.LookupID(id); found {
			h.cluster.ReportViolation(Durability, "%s lost the acknowledged release of %q", h, id)
		}
	}
}
