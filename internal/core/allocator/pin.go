package allocator

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// lateGrantTimeout is how long after PinOnAdoption an adoption counts as the answer to that request.
const lateGrantTimeout = 5 * time.Minute

// PinOnAdoption pins offset, which a request has named, if the host adopts it within lateGrantTimeout.
// Its grant can arrive after that request has ended, and must then wait for the repetition.
// cancel follows the owner's refusal of that request. It does nothing after a later call for offset.
func (a *Allocator) PinOnAdoption(offset block.Offset) (cancel func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.holds.IsOwned(offset) {
		return func() {}
	}
	requestedAt := new(a.loop.Now())
	a.requestedAt[offset] = requestedAt
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.requestedAt[offset] == requestedAt {
			delete(a.requestedAt, offset)
		}
	}
}

func (a *Allocator) pinRequested(adopted block.Span) {
	var requested block.Set
	for offset, requestedAt := range a.requestedAt {
		if a.loop.Now()-*requestedAt >= lateGrantTimeout {
			delete(a.requestedAt, offset)
		} else if adopted.Contains(offset) {
			delete(a.requestedAt, offset)
			requested.Add(offset)
		}
	}
	for _, offset := range requested.ToArray() {
		a.pinOffset(offset)
	}
}

func (a *Allocator) pinOffset(offset block.Offset) {
	a.appendEntry(entryPin, encodeOffset(a.buffer[:0], offset))
	a.applyPin(offset)
}

// applyPin also starts a reuse delay, so that the most recently requested of the free pinned addresses is used last.
func (a *Allocator) applyPin(offset block.Offset) {
	a.holds.AddHold(hold.Pinned, offset)
	if !a.holds.HasHold(hold.Allocated, offset) {
		a.holds.BeginReuseDelay(offset, a.loop.Now())
	}
}
