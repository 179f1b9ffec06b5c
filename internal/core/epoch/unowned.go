package epoch

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// unownedKey is the extension that holds the result of ListUnowned.
const unownedKey = 56

// MaxUnownedCount limits the offsets of Responder.Unowned, and those of one epoch.
const MaxUnownedCount = 4096

// Unowned lists the addresses that a member had allocated or gated without owning them when it last answered.
// It has inherited them from a stale state, or lost them with its state or through false evidence.
type Unowned struct {
	Holder hostid.ID `cbor:"1,keyasint"`
	// Offsets is sorted.
	Offsets []block.Offset `cbor:"2,keyasint"`
}

// CollectOffsets returns Offsets as a set.
func (u Unowned) CollectOffsets() *block.Set {
	var offsets block.Set
	offsets.AddMany(u.Offsets)
	return &offsets
}

// ListUnowned returns the entries of the unfenced members. An earlier release's round keeps those of others too.
func (e *Epoch) ListUnowned() []Unowned {
	return slices.DeleteFunc(decodeExtension[[]Unowned](e.Extensions, unownedKey), func(entry Unowned) bool {
		return !e.HasState(entry.Holder, Active) && !e.HasState(entry.Holder, Suspended)
	})
}

// CollectUnowned returns the offsets that ListUnowned has for holder.
func (e *Epoch) CollectUnowned(holder hostid.ID) *block.Set {
	for _, entry := range e.ListUnowned() {
		if entry.Holder == holder {
			return entry.CollectOffsets()
		}
	}
	return &block.Set{}
}

// recordUnowned keeps the entry of a silent member. At MaxUnownedCount it omits only offsets that are not listed yet.
func (e *Epoch) recordUnowned(poll *PollResult) {
	previous, remainingCount := map[hostid.ID][]block.Offset{}, MaxUnownedCount
	for _, entry := range e.ListUnowned() {
		previous[entry.Holder] = entry.Offsets
		remainingCount -= len(entry.Offsets)
	}
	next := []Unowned{}
	for _, member := range e.Members {
		offsets := previous[member.ID]
		if responder, hasAnswered := poll.Responders[member.ID]; hasAnswered {
			offsets = nil
			for _, offset := range responder.Unowned {
				if _, isListed := slices.BinarySearch(previous[member.ID], offset); isListed {
					offsets = append(offsets, offset)
				} else if remainingCount > 0 {
					offsets, remainingCount = append(offsets, offset), remainingCount-1
				}
			}
			slices.Sort(offsets)
			offsets = slices.Compact(offsets)
		}
		if len(offsets) > 0 && member.State != Fenced {
			next = append(next, Unowned{member.ID, offsets})
		}
	}
	if len(next) > 0 || e.Extensions[unownedKey] != nil {
		e.Extensions = e.Extensions.Merge(codec.Extensions{unownedKey: codec.Encode(next)})
	}
}

// takeOverForHolders gives the addresses of spans that ListUnowned has to their holders, and returns the others.
func (e *Epoch) takeOverForHolders(spans []block.Span) (records ring.Records, others []block.Span) {
	entries := e.ListUnowned()
	if len(entries) == 0 {
		return nil, spans
	}
	remaining := block.NewSet(spans...)
	for _, entry := range entries {
		held := remaining.CopyIntersection(entry.CollectOffsets())
		remaining.AndNot(&held.Bitmap)
		for span := range held.Spans() {
			records = append(records, e.createTakeover(span, entry.Holder))
		}
	}
	return records, slices.Collect(remaining.Spans())
}
