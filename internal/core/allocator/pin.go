package allocator

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// SetPinHandler makes the allocator post handlePinChange to the event loop after a request has placed or ended a pin.
func (a *Allocator) SetPinHandler(handlePinChange func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.handlePinChange = handlePinChange
}

func (a *Allocator) postPinChange() {
	if a.handlePinChange != nil {
		a.loop.Post(a.handlePinChange)
	}
}

// pendingRequest describes one hold of hold.Requested.
type pendingRequest struct {
	// requestedAt is the loop time of the latest request, or of the restart.
	requestedAt time.Duration
}

// PinOnAdoption holds offset as hold.Requested, unless the host owns it. The grant can arrive after the static request
// has ended, and even after a restart. So the request must not reach the owner before sequence is durable.
// cancel follows the owner's refusal. It does nothing after a later call for offset.
func (a *Allocator) PinOnAdoption(offset block.Offset) (sequence uint64, cancel func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.holds.IsOwned(offset) {
		return 0, func() {}
	}
	a.appendEntry(entryRequest, encodeOffset(a.buffer[:0], offset))
	request := a.applyRequest(offset)
	return a.lastSequence, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.requests[offset] == request {
			a.withdrawRequest(offset)
		}
	}
}

// PinOwned pins the free members of offsets, which a container of another host has asked for, or renews their pins.
func (a *Allocator) PinOwned(offsets *block.Set) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, offset := range a.holds.FilterTransferable(offsets, hold.TransferOnDemand).ToArray() {
		a.logPin(offset)
		a.applyPin(offset)
	}
}

func (a *Allocator) applyRequest(offset block.Offset) *pendingRequest {
	a.requests[offset] = &pendingRequest{a.loop.Now()}
	a.holds.AddHold(hold.Requested, offset)
	return a.requests[offset]
}

func (a *Allocator) withdrawRequest(offset block.Offset) {
	a.appendEntry(entryWithdrawal, encodeOffset(a.buffer[:0], offset))
	a.removeRequest(offset)
}

func (a *Allocator) removeRequest(offset block.Offset) {
	delete(a.requests, offset)
	a.holds.RemoveHold(hold.Requested, offset)
}

// withdrawUnanswered ends the requests whose addresses are in span only by chance. It precedes the
// entryAdopt of span, so that a replay that ends after that entry pins the same addresses.
func (a *Allocator) withdrawUnanswered(span block.Span) {
	requested := a.listRequested(span)
	for _, offset := range requested {
		if len(requested) < span.Count() && a.loop.Now()-a.requests[offset].requestedAt >= PinLifetime {
			a.withdrawRequest(offset)
		}
	}
}

// pinRequested follows the adoption of span, and returns the addresses that it has pinned.
func (a *Allocator) pinRequested(span block.Span) []block.Offset {
	requested := a.listRequested(span)
	for _, offset := range requested {
		a.applyPin(offset)
		a.removeRequest(offset)
	}
	return requested
}

func (a *Allocator) listRequested(span block.Span) []block.Offset {
	if requested := a.holds.GetHeld(hold.Requested); requested.CountInSpan(span) > 0 {
		return requested.CopyIntersection(block.NewSet(span)).ToArray()
	}
	return nil
}

func (a *Allocator) logPin(offset block.Offset) {
	a.appendEntry(entryPin, encodeOffset(a.buffer[:0], offset))
}

// applyPin also starts a reuse delay, so that the most recently requested of the free pinned addresses is used last.
func (a *Allocator) applyPin(offset block.Offset) {
	a.holds.AddHold(hold.Pinned, offset)
	a.pins.beginLifetime(offset, a.loop.Now())
	if !a.holds.HasHold(hold.Allocated, offset) {
		a.holds.BeginReuseDelay(offset, a.loop.Now())
	}
}
