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
	// IsTruncated means that MaxUnownedCount may have omitted some.
	IsTruncated bool `cbor:"3,keyasint,omitempty"`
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
	previous, remainingCount := map[hostid.ID]Unowned{}, MaxUnownedCount
	for _, entry := range e.ListUnowned() {
		previous[entry.Holder] = entry
		remainingCount -= len(entry.Offsets)
	}
	next, listedCount, isAnswerTruncated := []Unowned{}, 0, false
	for _, member := range e.Members {
		entry := previous[member.ID]
		if responder, hasAnswered := poll.Responders[member.ID]; hasAnswered {
			listed := entry.Offsets
			entry = Unowned{Holder: member.ID, IsTruncated: len(responder.Unowned) >= MaxUnownedCount}
			for _, offset := range responder.Unowned {
				if _, isListed := slices.BinarySearch(listed, offset); isListed {
					entry.Offsets = append(entry.Offsets, offset)
				} else if remainingCount > 0 {
					entry.Offsets, remainingCount = append(entry.Offsets, offset), remainingCount-1
				} else {
					entry.IsTruncated = true
				}
			}
			slices.Sort(entry.Offsets)
			entry.Offsets = slices.Compact(entry.Offsets)
			isAnswerTruncated = isAnswerTruncated || entry.IsTruncated
		}
		if (len(entry.Offsets) > 0 || entry.IsTruncated) && member.State != Fenced {
			next, listedCount = append(next, entry), listedCount+len(entry.Offsets)
		}
	}
	// The offsets that this round has removed make room only in the next.
	e.NeedsFollowUp = e.NeedsFollowUp || (isAnswerTruncated && remainingCount < MaxUnownedCount-listedCount)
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

// omitUnlistedWhileTruncated returns only the listed addresses of spans while the list of e or of another domain
// is truncated, because a container may hold any other. Their takeover makes room for the omitted ones.
func (e *Epoch) omitUnlistedWhileTruncated(spans []block.Span, epochs []*Epoch) []block.Span {
	entries := e.ListUnowned()
	for _, other := range epochs {
		if other.Domain != e.Domain {
			entries = append(entries, other.ListUnowned()...)
		}
	}
	if !slices.ContainsFunc(entries, func(entry Unowned) bool { return entry.IsTruncated }) {
		return spans
	}
	var listed block.Set
	for _, entry := range entries {
		listed.AddMany(entry.Offsets)
	}
	return slices.Collect(listed.CopyIntersection(block.NewSet(spans...)).Spans())
}
