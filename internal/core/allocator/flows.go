package allocator

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// FlowDeleter ends the holds of hold.Flows on offsets, and then calls done on any goroutine. It must not block.
type FlowDeleter func(offsets *block.Set, done func())

// SetFlowDeleter precedes the first SetFlowHold.
func (a *Allocator) SetFlowDeleter(deleteFlows FlowDeleter) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deleteFlows = deleteFlows
}

// SetFlowHold places or ends the hold of hold.Flows on offset.
func (a *Allocator) SetFlowHold(offset block.Offset, isHeld bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isHeld {
		a.holds.AddHold(hold.Flows, offset)
	} else {
		a.holds.RemoveHold(hold.Flows, offset)
	}
}

// EndFlowHolds precedes a transfer of offsets, which the caller must not modify afterwards. It runs on
// the event loop, and so does done: before the call returns, unless an offset has a hold of hold.Flows.
func (a *Allocator) EndFlowHolds(offsets *block.Set, done func()) {
	a.mutex.Lock()
	held, deleteFlows := a.holds.GetHeld(hold.Flows).CopyIntersection(offsets), a.deleteFlows
	if !held.IsEmpty() {
		// The waiting offsets count as free and delay the next scan, whose addresses would then wait as long again.
		a.quarantined.RequestScanOfNewEntries()
	}
	a.mutex.Unlock()
	if held.IsEmpty() {
		done()
	} else {
		deleteFlows(held, func() { a.loop.Post(done) })
	}
}
