package allocator

import (
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hold"
)

// PinLifetime is how long after the last use of a pinned address a start waits for another address. An expired pin
// still makes its address the host's last choice. The log has no times, so a restart begins each lifetime again.
//
// It is also how long after a request any adoption of its address counts as the answer. A grant does not say
// what it answers, so a later one counts only if the host has requested every address of its span.
const PinLifetime = 24 * time.Hour

// pinLifetimes has the unexpired pins. An entry may outlast its pin, and then has no effect.
type pinLifetimes struct {
	// unexpired has the keys of expiresAt.
	unexpired block.Set
	expiresAt map[block.Offset]time.Duration
	// nextExpiryAt is no later than any value of expiresAt.
	nextExpiryAt time.Duration
}

func (p *pinLifetimes) beginLifetime(offset block.Offset, now time.Duration) {
	if p.expiresAt == nil {
		p.expiresAt = map[block.Offset]time.Duration{}
	}
	p.unexpired.Add(offset)
	p.expiresAt[offset], p.nextExpiryAt = now+PinLifetime, min(p.nextExpiryAt, now+PinLifetime)
}

// filterExpired returns the members of pinned whose lifetime is over at the loop time now.
func (p *pinLifetimes) filterExpired(pinned *block.Set, now time.Duration) *block.Set {
	if now >= p.nextExpiryAt {
		p.nextExpiryAt = env.DistantFuture
		for offset, expiresAt := range p.expiresAt {
			if expiresAt <= now {
				delete(p.expiresAt, offset)
				p.unexpired.Remove(offset)
			} else {
				p.nextExpiryAt = min(p.nextExpiryAt, expiresAt)
			}
		}
	}
	return pinned.CopyDifference(&p.unexpired)
}

// pendingRequest describes one hold of hold.Requested.
type pendingRequest struct {
	// requestedAt is the loop time of the latest request, or of the restart.
	requestedAt time.Duration
	isLogged    bool
}

// PinOnAdoption holds offset as hold.Requested, unless the host owns it. The grant can arrive after the static request
// has ended, and even after a restart. So the request must not reach the owner before sequence is durable.
// Without isLogged, whose log entries need cluster version 5, sequence is 0 and a restart forgets the hold.
// cancel follows the owner's refusal. It does nothing after a later call for offset.
func (a *Allocator) PinOnAdoption(offset block.Offset, isLogged bool) (sequence uint64, cancel func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.holds.IsOwned(offset) {
		return 0, func() {}
	}
	if isLogged {
		a.appendEntry(entryRequest, encodeOffset(a.buffer[:0], offset))
		sequence = a.lastSequence
	}
	request := a.applyRequest(offset, isLogged)
	return sequence, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.requests[offset] == request {
			a.withdrawRequest(offset)
		}
	}
}

func (a *Allocator) applyRequest(offset block.Offset, isLogged bool) *pendingRequest {
	a.requests[offset] = &pendingRequest{a.loop.Now(), isLogged}
	a.holds.AddHold(hold.Requested, offset)
	return a.requests[offset]
}

func (a *Allocator) withdrawRequest(offset block.Offset) {
	if a.requests[offset].isLogged {
		a.appendEntry(entryWithdrawal, encodeOffset(a.buffer[:0], offset))
	}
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
