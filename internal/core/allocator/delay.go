package allocator

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
)

// Delay holds free addresses whose reuse delay ends within RemainingSeconds. It is
// part of the wire format.
type Delay struct {
	_                struct{} `cbor:",toarray"`
	RemainingSeconds uint32
	Spans            []block.Span
}

// ListDelays returns those of selected that are in their reuse delay, oldest first.
func (a *Allocator) ListDelays(selected *block.Set) (delays []Delay) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.loop.Now()
	a.holds.ExpireReuseDelays(now)
	var offsetSets []*block.Set
	for offset, endsAt := range a.holds.ListReuseDelays(selected) {
		seconds := uint32((endsAt - now + time.Second - 1) / time.Second)
		if len(delays) == 0 || delays[len(delays)-1].RemainingSeconds != seconds {
			delays, offsetSets = append(delays, Delay{RemainingSeconds: seconds}), append(offsetSets, block.NewSet())
		}
		offsetSets[len(offsetSets)-1].Add(offset)
	}
	for index, offsets := range offsetSets {
		delays[index].Spans = slices.Collect(offsets.Spans())
	}
	return delays
}

// ResumeDelays continues the reuse delays that adopted addresses had on their
// previous owner. It ignores the addresses that are not ready, and is not durable.
func (a *Allocator) ResumeDelays(delays []Delay) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, delay := range delays {
		remainingTime := time.Duration(delay.RemainingSeconds) * time.Second
		a.holds.ResumeReuseDelay(block.NewSet(delay.Spans...), a.loop.Now(), remainingTime)
	}
}
