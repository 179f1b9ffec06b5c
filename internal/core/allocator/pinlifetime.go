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

func (p *pinLifetimes) endLifetime(offset block.Offset) {
	delete(p.expiresAt, offset)
	p.unexpired.Remove(offset)
}

// filterExpired returns the members of pinned whose lifetime is over at the loop time now.
func (p *pinLifetimes) filterExpired(pinned *block.Set, now time.Duration) *block.Set {
	if now >= p.nextExpiryAt {
		p.nextExpiryAt = env.DistantFuture
		for offset, expiresAt := range p.expiresAt {
			if expiresAt <= now {
				p.endLifetime(offset)
			} else {
				p.nextExpiryAt = min(p.nextExpiryAt, expiresAt)
			}
		}
	}
	return pinned.CopyDifference(&p.unexpired)
}

// CollectPins returns the addresses of span whose pins a transfer carries: all but the expired ones of unallocated addresses.
func (a *Allocator) CollectPins(span block.Span) *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.holds.GetHeld(hold.Pinned).CountInSpan(span) == 0 {
		return new(block.Set)
	}
	pinned := a.holds.GetHeld(hold.Pinned).CopyIntersection(block.NewSet(span))
	return pinned.CopyDifference(a.pins.filterExpired(pinned.CopyDifference(a.holds.GetHeld(hold.Allocated)), a.loop.Now()))
}

// ExpirePins ends the lifetime of each of pinned, which an order has selected for lack of other addresses.
func (a *Allocator) ExpirePins(pinned *block.Set) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, offset := range pinned.ToArray() {
		a.pins.endLifetime(offset)
	}
}
