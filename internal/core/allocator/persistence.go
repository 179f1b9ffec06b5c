package allocator

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
)

// Restore replays one log entry of env.AllocatorEntries or env.AttributeEntries. The log
// holds no times, so every replayed release needs a scan, and then starts a full reuse delay.
func (a *Allocator) Restore(kind env.EntryKind, payload []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case kind == entryChangeCount:
		return a.changes.restoreEntry(payload)
	case kind == entryBoot && len(payload) == bootBytes:
		a.applyBoot(Boot(binary.LittleEndian.Uint64(payload)))
		return nil
	case len(payload) < offsetBytes || binary.LittleEndian.Uint32(payload) >= block.MaxPlanSize:
		return fmt.Errorf("allocator: entry kind %#x does not start with an offset inside %s",
			kind, a.Plan().FormatPrefixes())
	}
	a.changes.countEntry(kind)
	offset, rest := binary.LittleEndian.Uint32(payload), payload[offsetBytes:]
	switch {
	case (kind == entryAssign || kind == entryRelease || kind == entryAttributes) && offset >= a.Plan().Size():
		// The plan has dropped the block of offset. No ID holds it, but a snapshot can list it as quarantined.
	case kind == entryAssign && a.byID[string(rest)] == nil:
		a.applyAssign(string(rest), offset)
	case kind == entryAttributes && a.byOffset[offset] != nil:
		return decodeAttributes(rest, a.byOffset[offset])
	case kind == entryPin && len(rest) == 0 && a.holds.IsOwned(offset):
		a.applyPin(offset)
	case kind == entryRequest && len(rest) == 0 && !a.holds.IsOwned(offset):
		a.applyRequest(offset)
	case kind == entryWithdrawal && len(rest) == 0:
		a.removeRequest(offset)
	case kind == entryRelease && len(rest) == 0:
		a.applyRelease(offset)
		// A log below cluster version 4 has no change count, and records no passes.
		if a.changes.count == 0 {
			a.quarantined.ReplayPass(offset, quarantine.PassPresumed)
		}
	case kind == EntryPass && len(rest) == 0:
		a.quarantined.ReplayPass(offset, quarantine.PassLogged)
	case (kind == entryAdopt || kind == entryDisown) && len(rest) == offsetBytes:
		span := block.NewSpan(offset, binary.LittleEndian.Uint32(rest))
		if err := span.Validate(a.Plan().Size()); err != nil {
			return fmt.Errorf("allocator: entry kind %#x: %w", kind, err)
		}
		if kind == entryAdopt {
			a.holds.OwnSpan(span)
			a.pinRequested(span)
		} else {
			a.holds.DisownSpan(span)
		}
	default:
		return fmt.Errorf("allocator: invalid entry of kind %#x and %d bytes", kind, len(payload))
	}
	return nil
}

// Snapshot is a copy of the allocator's durable state.
type Snapshot struct {
	boot        Boot
	changes     changeCounter
	owned       []block.Span
	allocations []Allocation
	pinned      []block.Offset
	requested   []block.Offset
	// released holds the addresses that need a scan and a reuse delay after a restart.
	released []block.Offset
	// releases holds those of released whose former holder may still have the address.
	releases []quarantine.Release
	// formers holds the released allocations whose container may return after a boot.
	formers []quarantine.Release
}

// CaptureSnapshot copies the allocator's state. It calls markCut while no
// allocation can be appended, so that the copy matches that position in the log.
func (a *Allocator) CaptureSnapshot(markCut func()) Snapshot {
	buffer := a.quarantined.NewSnapshotBuffer()
	a.mutex.Lock()
	markCut()
	snapshot := a.copyState()
	// This unlocks the mutex.
	snapshot.releases = a.quarantined.CaptureReleases(buffer)
	addFormerNames(snapshot.releases, snapshot.formers)
	return snapshot
}

// copyState returns a Snapshot without its releases.
func (a *Allocator) copyState() Snapshot {
	a.holds.ExpireReuseDelays(a.loop.Now())
	quarantined := a.quarantined.ListSavedOffsets()
	delayed := a.holds.CopyFree(hold.TierDelayed).ToArray()
	deferred := a.holds.CopyFree(hold.TierDeferred).CopyIntersection(a.holds.GetHeld(hold.ReuseDelay)).ToArray()
	return Snapshot{
		boot: a.boot, changes: a.changes, owned: slices.Collect(a.holds.GetOwned().Spans()),
		allocations: a.copyAllocations(), pinned: a.holds.GetHeld(hold.Pinned).ToArray(),
		released: slices.Concat(delayed, deferred, a.holds.CopyFree(hold.TierPinned).ToArray(), quarantined),
		formers:  a.captureFormers(), requested: a.holds.GetHeld(hold.Requested).ToArray(),
	}
}

// EmitEntries emits the log entries that reproduce the snapshot.
func (s Snapshot) EmitEntries(emit env.Emit) {
	buffer := make([]byte, 0, 512)
	// This shows the replay that the releases below have not passed.
	if s.changes.count > 0 {
		emit(entryChangeCount, s.changes.encodeEntry(buffer))
	}
	for _, span := range s.owned {
		emit(entryAdopt, encodeSpan(buffer, span))
	}
	// The second release of each leaves the quarantine no holder to look for.
	emitReleases(emit, buffer, s.formers)
	for _, former := range s.formers {
		emit(entryRelease, encodeOffset(buffer, former.Offset))
	}
	for _, offset := range s.released {
		emit(entryRelease, encodeOffset(buffer, offset))
	}
	emitReleases(emit, buffer, s.releases)
	sortByOffset(s.allocations)
	for _, allocation := range s.allocations {
		emit(entryAssign, encodeAssignment(buffer, allocation.ID, allocation.Offset))
	}
	emit(entryBoot, encodeBoot(buffer, s.boot))
	for _, offset := range s.pinned {
		emit(entryPin, encodeOffset(buffer, offset))
	}
	for _, offset := range s.requested {
		emit(entryRequest, encodeOffset(buffer, offset))
	}
	for _, allocation := range s.allocations {
		defaults := Attributes{Kind: container.GetDefaultKind(allocation.ID)}
		if allocation.Boot != s.boot || allocation.Attributes != defaults {
			emit(entryAttributes, encodeAttributes(buffer, &allocation))
		}
	}
	// It is last, so that the replay counts none of the entries above.
	if s.changes.count > 0 {
		emit(entryChangeCount, s.changes.encodeEntry(buffer))
	}
}

// emitReleases emits each of releases with its holder.
func emitReleases(emit env.Emit, buffer []byte, releases []quarantine.Release) {
	slices.SortFunc(releases, func(left, right quarantine.Release) int {
		return cmp.Compare(left.Offset, right.Offset)
	})
	for _, release := range releases {
		emit(entryAssign, encodeAssignment(buffer, release.ID, release.Offset))
		holder := Allocation{Offset: release.Offset, Attributes: release.Attributes, Boot: release.Boot}
		emit(entryAttributes, encodeAttributes(buffer, &holder))
		emit(entryRelease, encodeOffset(buffer, release.Offset))
	}
}
