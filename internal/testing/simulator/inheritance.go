package simulator

import "ringlet/internal/protocol/node"

// replaceStaleState is WipeDisk for a stale state. The containers of inheritance pass to the Successor.
func (h *Host) replaceStaleState(inheritance node.Inheritance) {
	if !h.IsAlive() {
		return
	}
	successor := h.WipeDisk()
	if len(inheritance.Allocations) == 0 {
		return
	}
	h.Counters.Increment("simulator.allocations_inherited")
	h.passed = inheritance.Allocations
	successor.inherited, successor.isExcluded, successor.requestCount = inheritance.Allocations, h.isExcluded, h.requestCount
	adopted, held := h.adopted.Copy(), h.held.Copy()
	for _, allocation := range inheritance.Allocations {
		offset, _ := h.Node.Replica.Plan().ToOffset(allocation.Address)
		h.passedOffsets.Add(offset)
		adopted.Remove(offset)
		held.Remove(offset)
		delete(h.containers, allocation.ID)
	}
	h.updateLedger(adopted, held)
}

// hasInheritedFrom reports whether the allocations of predecessor, whose disk is gone, have passed to h.
func (h *Host) hasInheritedFrom(predecessor *Host) bool {
	return predecessor != nil && len(predecessor.passed) > 0 && (predecessor.Successor == h || h.hasInheritedFrom(predecessor.Successor))
}

// ListPassedContainers returns the IDs of the containers of h that still run under its Successor.
func (h *Host) ListPassedContainers() (ids []string) {
	for _, allocation := range h.passed {
		if h.Successor.holdsOrHasPassedID(allocation.ID) {
			ids = append(ids, allocation.ID)
		}
	}
	return ids
}

func (h *Host) holdsOrHasPassedID(id string) bool {
	if len(h.passed) > 0 {
		return h.Successor.holdsOrHasPassedID(id)
	}
	if h.IsDestroyed() || h.Node == nil {
		return !h.IsDestroyed()
	}
	_, isHeld := h.Node.Allocator.LookupID(id)
	return isHeld
}
