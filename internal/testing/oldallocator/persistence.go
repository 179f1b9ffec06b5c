package oldallocator

import (
	"encoding/binary"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

// Log entries. An offset is 4 bytes, little-endian.
const (
	// entryAssign is an offset followed by the bytes of the ID that holds it.
	entryAssign = env.AllocatorEntries + iota
	// entryRelease is an offset that becomes gated.
	entryRelease
	// entryAdopt is the first and end offsets of an adopted span.
	entryAdopt
	// entryDisown is the first and end offsets of a span that was given up.
	entryDisown
	// entryChangeCount is a count of 8 bytes and a countingState, from cluster version 4.
	entryChangeCount
	// entryPass is an offset that has passed the gate after a release, from cluster version 4.
	entryPass
)

// EntryPass is the only entry of the allocator that records no change. Its loss only prolongs the gate.
const EntryPass = entryPass

const offsetBytes = 4

func encodeOffset(buffer []byte, offset block.Offset) []byte {
	return binary.LittleEndian.AppendUint32(buffer, offset)
}

func encodeAssignment(buffer []byte, id string, offset block.Offset) []byte {
	return append(encodeOffset(buffer, offset), id...)
}

func encodeSpan(buffer []byte, span block.Span) []byte {
	return encodeOffset(encodeOffset(buffer, span.First), span.End)
}

func (a *Allocator) appendEntry(kind env.EntryKind, payload []byte) {
	a.buffer = payload
	a.lastSequence = a.log.Append(kind, payload)
	a.countAppendedEntry(kind)
}

// Restore replays one log entry. The log holds no times, so every replayed
// release needs a scan, and then starts a full reuse delay.
func (a *Allocator) Restore(kind env.EntryKind, payload []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if kind == entryChangeCount {
		return a.changes.restoreEntry(payload)
	}
	a.changes.countEntry(kind)
	if len(payload) < offsetBytes || binary.LittleEndian.Uint32(payload) >= block.MaxPlanSize {
		return fmt.Errorf("allocator: entry kind %#x does not start with an offset inside %s", kind, a.Plan().FormatPrefixes())
	}
	offset, rest := binary.LittleEndian.Uint32(payload), payload[offsetBytes:]
	switch {
	case (kind == entryAssign || kind == entryRelease) && a.isOffsetDropped(offset):
	case kind == entryAssign && a.byID[string(rest)] == nil:
		a.applyAssign(string(rest), offset)
	case kind == entryRelease && len(rest) == 0:
		// A log without passes must not let a paused guest keep all its releases gated.
		if a.applyRelease(offset); !a.logsPasses() {
			a.applyPass(offset)
		}
	case kind == entryPass && len(rest) == 0:
		a.applyPass(offset)
		a.markSearched(offset)
	case (kind == entryAdopt || kind == entryDisown) && len(rest) == offsetBytes:
		span := block.NewSpan(offset, binary.LittleEndian.Uint32(rest))
		if err := span.Validate(a.Plan().Size()); err != nil {
			return fmt.Errorf("allocator: entry kind %#x: %w", kind, err)
		}
		if kind == entryAdopt {
			a.applyAdopt(span)
		} else {
			a.applyDisown(span)
		}
	default:
		return fmt.Errorf("allocator: invalid entry of kind %#x and %d bytes", kind, len(payload))
	}
	return nil
}

// isOffsetDropped reports whether offset belongs to a block that the plan has dropped.
// No ID holds such an offset, but a snapshot can list it as gated.
func (a *Allocator) isOffsetDropped(offset block.Offset) bool { return offset >= a.Plan().Size() }

// Snapshot is a copy of the allocator's durable state.
type Snapshot struct {
	owned           []block.Span
	delayed, pinned []block.Offset
	allocations     []Allocation
	boot            Boot
	savesAttributes bool
	// located holds the released allocations that the gate still checks.
	located []Allocation
	changes changeCounter
}

// CaptureSnapshot copies the allocator's state. It calls markCut while no
// allocation can be appended, so that the copy matches that position in the log.
func (a *Allocator) CaptureSnapshot(markCut func()) Snapshot {
	// Requests must wait neither for the growth of this slice nor for its page faults.
	gatedCount := a.countGatedEntries()
	located := slices.Grow([]Allocation(nil), gatedCount+gatedCount/8)
	clear(located[:cap(located)])

	a.mutex.Lock()
	defer a.mutex.Unlock()
	markCut()
	a.free.expireDelays(a.loop.Now())
	// The first scan after a restart covers the unreserved addresses.
	gated := a.gated.offsets.Copy()
	gated.AndNot(&a.gated.unreserved.Bitmap)
	deferred := a.free.deferred.CopyIntersection(&a.free.withheld.delayed)
	released := slices.Concat(a.free.delayed.ToArray(), deferred.ToArray(), a.free.pinned.ToArray(), gated.ToArray())
	for offset, entry := range a.gated.entries {
		if entry.ReleasedID != "" && !entry.wasSearched && (!entry.hasPassed || entry.configurationTimeout > 0) {
			attributes := Attributes{Namespace: entry.Namespace, ConfigurationTimeout: entry.configurationTimeout}
			located = append(located, Allocation{ID: entry.ReleasedID, Offset: offset, Attributes: attributes, Boot: entry.boot})
		}
	}
	return Snapshot{slices.Collect(a.owned.Spans()), released, a.pinned.ToArray(), a.copyAllocations(), a.boot, a.savesAttributes, located, a.changes}
}

func (a *Allocator) countGatedEntries() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.gated.entries)
}

// EmitEntries emits the log entries that reproduce the snapshot.
func (s Snapshot) EmitEntries(emit env.Emit) {
	buffer := make([]byte, 0, 512)
	// This shows the replay that the releases below have not passed the gate.
	if s.changes.count > 0 {
		emit(entryChangeCount, s.changes.encodeEntry(buffer))
	}
	for _, span := range s.owned {
		emit(entryAdopt, encodeSpan(buffer, span))
	}
	for _, offset := range s.delayed {
		emit(entryRelease, encodeOffset(buffer, offset))
	}
	sortByOffset(s.located)
	for _, released := range s.located {
		emit(entryAssign, encodeAssignment(buffer, released.ID, released.Offset))
		if s.savesAttributes {
			emit(entryAttributes, encodeAttributes(buffer, &released))
		}
		emit(entryRelease, encodeOffset(buffer, released.Offset))
	}
	sortByOffset(s.allocations)
	for _, allocation := range s.allocations {
		emit(entryAssign, encodeAssignment(buffer, allocation.ID, allocation.Offset))
	}
	if s.savesAttributes {
		emitAttributes(s.boot, s.allocations, s.pinned, emit)
	}
	// It is last, so that the replay counts none of the entries above.
	if s.changes.count > 0 {
		emit(entryChangeCount, s.changes.encodeEntry(buffer))
	}
}
