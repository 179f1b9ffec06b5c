package hold

import (
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
)

// Table records a host's owned addresses and all holds, which may also be on addresses of other hosts.
// It is not safe for concurrent use. Callers must not modify the sets that its Get methods return.
type Table struct {
	owned block.Set
	held  [ReasonCount]block.Set
	// indexes has the free addresses of each pool. The first is that of block.DefaultPool.
	indexes       []*Index
	indexesByPool map[string]*Index
	// indexedSpans is sorted.
	indexedSpans []indexedSpan

	reuseDelay time.Duration
	delays     delayQueue
}

// NewTable returns a table without addresses, in which each ReuseDelay lasts reuseDelay.
func NewTable(reuseDelay time.Duration) *Table {
	index := &Index{}
	return &Table{reuseDelay: reuseDelay, indexes: []*Index{index}, indexesByPool: map[string]*Index{block.DefaultPool: index}}
}

// GetOwned returns the adopted addresses, whatever their holds.
func (t *Table) GetOwned() *block.Set { return &t.owned }

// GetHeld returns the addresses that are held for reason.
func (t *Table) GetHeld(reason Reason) *block.Set { return &t.held[reason] }

// IsOwned reports whether the host has adopted offset.
func (t *Table) IsOwned(offset block.Offset) bool { return t.owned.Contains(offset) }

// HasHold reports whether offset is held for reason.
func (t *Table) HasHold(reason Reason, offset block.Offset) bool {
	// Most reasons hold nothing, and IsEmpty costs no call.
	return !t.held[reason].IsEmpty() && t.held[reason].Contains(offset)
}

// AddHold holds offset for reason. Allocated also ends the holds that have OnAllocation.
func (t *Table) AddHold(reason Reason, offset block.Offset) {
	if reason == Allocated {
		for ended := range ReasonCount {
			if rules[ended].EndsOn&OnAllocation != 0 && !t.held[ended].IsEmpty() {
				t.held[ended].Remove(offset)
			}
		}
	}
	t.held[reason].Add(offset)
	index := t.FindIndex(offset)
	for tier := range rules[reason].Tier {
		if index.removeFree(tier, offset) {
			index.addFree(rules[reason].Tier, offset)
			return
		}
	}
}

// RemoveHold ends the hold of reason on offset, if there is one.
func (t *Table) RemoveHold(reason Reason, offset block.Offset) {
	if !t.held[reason].CheckedRemove(offset) {
		return
	}
	if tier := t.getTier(offset); tier < rules[reason].Tier {
		index := t.FindIndex(offset)
		index.removeFree(rules[reason].Tier, offset)
		index.addFree(tier, offset)
	}
}

// AddHolds holds offsets for reason, which must not be Allocated.
func (t *Table) AddHolds(reason Reason, offsets *block.Set) {
	t.held[reason].Or(&offsets.Bitmap)
	t.indexOffsets(offsets)
}

// RemoveHolds ends the holds of reason on offsets.
func (t *Table) RemoveHolds(reason Reason, offsets *block.Set) {
	t.held[reason].Subtract(offsets)
	t.indexOffsets(offsets)
}

// ReplaceHolds makes offsets the only addresses that are held for reason, and returns those whose hold has ended.
func (t *Table) ReplaceHolds(reason Reason, offsets *block.Set) (ended *block.Set) {
	ended = t.held[reason].CopyDifference(offsets)
	t.AddHolds(reason, offsets.CopyDifference(&t.held[reason]))
	t.RemoveHolds(reason, ended)
	return ended
}

// OwnSpan records the adoption of span.
func (t *Table) OwnSpan(span block.Span) {
	t.owned.AddSpan(span)
	t.indexOffsets(block.NewSet(span))
}

// DisownSpan records that the host has given up span, and ends the holds that have OnDisown.
func (t *Table) DisownSpan(span block.Span) {
	t.owned.RemoveSpan(span)
	for reason := range ReasonCount {
		if rules[reason].EndsOn&OnDisown != 0 {
			t.held[reason].RemoveSpan(span)
		}
	}
	for _, index := range t.indexes {
		index.removeSpan(span)
	}
}

// FindRefusal returns the first hold on offset that does not permit request.
func (t *Table) FindRefusal(offset block.Offset, request NamedRequest) (_ Reason, isRefused bool) {
	for reason := range ReasonCount {
		if !rules[reason].Named.permitsRequest(request) && t.HasHold(reason, offset) && !slices.Contains(request.Waived, reason) {
			return reason, true
		}
	}
	return 0, false
}

// FilterTransferable returns the owned members of offsets whose holds all have a Rule.Transfer of at most limit.
func (t *Table) FilterTransferable(offsets *block.Set, limit TransferAccess) *block.Set {
	transferable := offsets.CopyIntersection(&t.owned)
	for reason := range ReasonCount {
		if rules[reason].Transfer > limit && !t.held[reason].IsEmpty() {
			transferable.Subtract(&t.held[reason])
		}
	}
	return transferable
}

// getTier returns the highest Rule.Tier of the holds on offset, or TierNever if the host does not own it.
func (t *Table) getTier(offset block.Offset) Tier {
	tier := TierReady
	for reason := range ReasonCount {
		if t.HasHold(reason, offset) {
			tier = rules[reason].Tier
			break
		}
	}
	if tier != TierNever && !t.owned.Contains(offset) {
		return TierNever
	}
	return tier
}

// CheckInvariants returns an error if the index of free addresses differs from the holds, or a delay has no end.
func (t *Table) CheckInvariants() error {
	for _, index := range t.indexes {
		if err := index.checkInvariants(&t.owned, &t.held); err != nil {
			return err
		}
	}
	if heldCount := t.held[ReuseDelay].Count(); heldCount > len(t.delays.numbers) {
		return fmt.Errorf("hold: %d reuse delays have %d end times", heldCount, len(t.delays.numbers))
	}
	return nil
}
