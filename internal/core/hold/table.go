package hold

import (
	"fmt"
	"time"

	"ringlet/internal/core/block"
)

// Table records a host's owned addresses and all holds, which may also be on addresses of other hosts.
// It is not safe for concurrent use. Callers must not modify the sets that its Get methods return.
type Table struct {
	owned block.Set
	held  [ReasonCount]block.Set
	// free indexes the owned addresses by tier. Each change of owned or held updates it.
	free [TierNever]block.Set
	// freeCounts has the size of each set of free, which every request reads.
	freeCounts [TierNever]int

	reuseDelay time.Duration
	delays     delayQueue
}

// NewTable returns a table without addresses, in which each ReuseDelay lasts reuseDelay.
func NewTable(reuseDelay time.Duration) *Table { return &Table{reuseDelay: reuseDelay} }

// GetOwned returns the adopted addresses, whatever their holds.
func (t *Table) GetOwned() *block.Set { return &t.owned }

// GetHeld returns the addresses that are held for reason.
func (t *Table) GetHeld(reason Reason) *block.Set { return &t.held[reason] }

// GetFree returns the owned addresses of tier, which must be below TierNever.
func (t *Table) GetFree(tier Tier) *block.Set { return &t.free[tier] }

// CountFree returns the number of owned addresses in the tiers up to and including lastTier.
func (t *Table) CountFree(lastTier Tier) (count int) {
	for tier := range lastTier + 1 {
		count += t.freeCounts[tier]
	}
	return count
}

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
	for tier := range rules[reason].Tier {
		if t.removeFree(tier, offset) {
			t.addFree(rules[reason].Tier, offset)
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
		t.removeFree(rules[reason].Tier, offset)
		t.addFree(tier, offset)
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
	for tier := range t.free {
		t.freeCounts[tier] -= t.free[tier].CountInSpan(span)
		t.free[tier].RemoveSpan(span)
	}
}

// FindRefusal returns the first hold on offset that does not permit request.
func (t *Table) FindRefusal(offset block.Offset, request NamedRequest) (_ Reason, isRefused bool) {
	for reason := range ReasonCount {
		if !rules[reason].Named.permitsRequest(request) && t.HasHold(reason, offset) {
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

// addFree does nothing for TierNever, which has no index.
func (t *Table) addFree(tier Tier, offset block.Offset) {
	if tier != TierNever {
		t.free[tier].Add(offset)
		t.freeCounts[tier]++
	}
}

func (t *Table) removeFree(tier Tier, offset block.Offset) (wasInTier bool) {
	wasInTier = tier != TierNever && t.freeCounts[tier] > 0 && t.free[tier].CheckedRemove(offset)
	if wasInTier {
		t.freeCounts[tier]--
	}
	return wasInTier
}

// indexOffsets updates the index of free addresses for a set of any size, such as a reservation of half a block.
func (t *Table) indexOffsets(offsets *block.Set) {
	remaining := offsets.CopyIntersection(&t.owned)
	if remaining.IsEmpty() {
		return
	}
	for tier := range t.free {
		t.free[tier].Subtract(remaining)
	}
	for reason := range ReasonCount {
		if t.held[reason].IsEmpty() || !remaining.Intersects(&t.held[reason].Bitmap) {
			continue
		}
		if tier := rules[reason].Tier; tier != TierNever {
			t.free[tier].Or(&remaining.CopyIntersection(&t.held[reason]).Bitmap)
		}
		remaining.AndNot(&t.held[reason].Bitmap)
	}
	t.free[TierReady].Or(&remaining.Bitmap)
	for tier := range t.free {
		t.freeCounts[tier] = t.free[tier].Count()
	}
}

// CheckInvariants returns an error if the index of free addresses differs from the holds, or a delay has no end.
func (t *Table) CheckInvariants() error {
	expected := Table{owned: t.owned, held: t.held}
	expected.indexOffsets(&t.owned)
	for tier := range t.free {
		actual := &t.free[tier]
		// Bitmap.Equals visits each offset of containers that differ in their representation.
		commonCount := int(actual.AndCardinality(&expected.free[tier].Bitmap))
		isEqual := actual.Count() == commonCount && expected.freeCounts[tier] == commonCount
		if !isEqual || t.freeCounts[tier] != commonCount {
			return fmt.Errorf("hold: tier %d counts %d offsets and has %.200s, expected %.200s",
				tier, t.freeCounts[tier], actual, &expected.free[tier])
		}
	}
	if heldCount := t.held[ReuseDelay].Count(); heldCount > len(t.delays.numbers) {
		return fmt.Errorf("hold: %d reuse delays have %d end times", heldCount, len(t.delays.numbers))
	}
	return nil
}
