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
	successor.inherited, successor.isExcluded, successor.requestCount = inheritance.Allocations, h.isExcluded, h.requestCount
	adopted, held := h.adopted.Copy(), h.held.Copy()
	for _, allocation := range inheritance.Allocations {
		offset, _ := h.Node.Replica.Plan().ToOffset(allocation.Address)
		adopted.Remove(offset)
		held.Remove(offset)
		delete(h.containers, allocation.ID)
	}
	h.updateLedger(adopted, held)
}
