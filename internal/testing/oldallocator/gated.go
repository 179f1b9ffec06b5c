package oldallocator

import (
	"errors"
	"fmt"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/block"
)

// ErrGated means that the requested address waits for a scan. It comes with
// ErrAddressInUse if the latest scan found the address, and else with ErrNotReady.
var ErrGated = errors.New("it stays unused")

var errUnscanned = fmt.Errorf("%w: %w until the first complete namespace scan has ended", ErrNotReady, ErrGated)

// gatedSet holds the addresses that have no allocation but may be on an interface:
// the released ones, and those that a scan has found. None can be allocated, claimed
// or relinquished. The only exit is a scan that began after the entry.
type gatedSet struct {
	offsets block.Set
	entries map[block.Offset]gatedEntry
	// unreserved holds the members of offsets that have no entry, because a reservation of any size can end.
	// unreservedScanCount counts the scans that began too early for them.
	unreserved          block.Set
	unreservedScanCount uint64
	// order lists the entries, oldest first, except those that a running FinishScan has taken.
	// An element is obsolete unless the entry of its offset has its number.
	order []gatedKey
	// entryCount numbers the entries, and unscannedCount counts those that are newer than the latest scan.
	entryCount     uint64
	unscannedCount int
	// replayedCount is the entryCount at the start of the first scan.
	replayedCount uint64
	// searchedCount is the entryCount at the start of the latest search that has succeeded.
	searchedCount uint64
	// unsearched holds the replayed releases that the latest scan has left gated for lack of a search.
	unsearched block.Set
	// started holds the addresses that a scan has found since their latest request, and
	// unrequested the allocated ones without a request since the latest scan began.
	started, unrequested block.Set
	// exempt holds the argument of PassShared.
	exempt block.Set
	// hostNamespace is the argument of SetHostNamespace.
	hostNamespace Namespace
	// claimants holds the IDs of PermitClaim.
	claimants   map[block.Offset]string
	requestScan func(isUrgent bool)
	// syncPasses is the argument of SetPassSync.
	syncPasses func(sequence uint64)
	// isRequested and isUrgent describe the calls of requestScan since the latest scan began.
	isRequested, isUrgent bool
	// scanWaiters holds the calls of AwaitFastScan, and commands those of AwaitScan.
	scanWaiters, commands []func()
	// gateWaiters holds the calls of AwaitGate, and scanCount counts the calls of BeginScan.
	gateWaiters []gateWaiter
	scanCount   uint64
	// isUnscanned is true from the first scan until a complete one has ended, when any free address may be on an interface.
	isUnscanned bool
}

// urgentScanDivisor makes a scan urgent once it would add over half to the free
// addresses. See journal/namespace-index.md.
const urgentScanDivisor = 2

type gatedKey struct {
	number uint64
	offset block.Offset
}

type gatedEntry struct {
	number uint64
	// boot is the one in which Namespace was recorded.
	boot Boot
	// isUnlocated means that the holder has no recorded namespace of its own, and isUnseen that no scan has found it either.
	isUnlocated, isUnseen bool
	// wasSearched means that the log has an entryPass for the release.
	wasSearched bool
	// hasPassed means that the release was replayed, and had passed the gate before the restart or predates logsPasses.
	hasPassed            bool
	configurationTimeout time.Duration
	GatedAddress
}

// GatedAddress describes one gated address.
type GatedAddress struct {
	Offset block.Offset
	// ReleasedID held the address last. It is empty if that is unknown.
	ReleasedID string
	// Namespace is the one that was recorded for ReleasedID, if any.
	Namespace Namespace
	// Since is the loop time of the entry.
	Since time.Duration
	// IsConfigured means that the latest scan found the address, or an interface of Namespace that may hide it.
	IsConfigured bool
}

// EnableGate must precede Restore. The allocator then posts requestScan to the
// event loop when it needs a scan. Without it, a released address is free at once.
func (a *Allocator) EnableGate(requestScan func(isUrgent bool)) {
	a.gated = gatedSet{requestScan: requestScan, entries: map[block.Offset]gatedEntry{}, claimants: map[block.Offset]string{}}
}

// SetHostNamespace must follow EnableGate and precede Restore. A holder that is recorded with
// namespace, the daemon's own, may be a virtual machine, whose address no interface shows.
func (a *Allocator) SetHostNamespace(namespace Namespace) { a.gated.hostNamespace = namespace }

// PermitClaim lets id claim the gated offset, until revoke is called. It
// is for a caller who states that the interface with that address is the one of id.
func (a *Allocator) PermitClaim(id string, offset block.Offset) (revoke func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.gated.claimants != nil {
		a.gated.claimants[offset] = id
	}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.gated.claimants[offset] == id {
			delete(a.gated.claimants, offset)
		}
	}
}

// LookupGated returns the entry of a gated offset.
func (a *Allocator) LookupGated(offset block.Offset) (GatedAddress, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entry := a.gated.entries[offset]
	entry.Offset = offset
	return entry.GatedAddress, a.gated.offsets.Contains(offset)
}

// LookupNamespace returns the namespace that was recorded during this boot for an allocated or gated offset, if any.
func (a *Allocator) LookupNamespace(offset block.Offset) Namespace {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if allocation := a.byOffset[offset]; allocation != nil && allocation.Boot == a.boot {
		return allocation.Namespace
	} else if entry := a.gated.entries[offset]; entry.boot == a.boot {
		return entry.Namespace
	}
	return Namespace{}
}

// LookupHolder returns the ID that holds offset, or else a description of an
// interface that has the address.
func (a *Allocator) LookupHolder(offset block.Offset) (holder string, isHeld bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if allocation := a.byOffset[offset]; allocation != nil {
		return allocation.ID, true
	}
	return unallocatedHolder, a.gated.entries[offset].IsConfigured && a.owned.Contains(offset)
}

// CountUnconfigured returns the number of owned, gated addresses that no scan
// has found. A request that needs one of them gets it after a scan.
func (a *Allocator) CountUnconfigured() (count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for offset, entry := range a.gated.entries {
		if !entry.IsConfigured && a.owned.Contains(offset) {
			count++
		}
	}
	return count + int(a.gated.unreserved.AndCardinality(&a.owned.Bitmap))
}

// checkGate returns an error if offset is gated, and id has no permission to claim it.
func (a *Allocator) checkGate(id string, offset block.Offset) error {
	entry, found := a.gated.entries[offset], a.gated.offsets.Contains(offset)
	switch {
	case a.gated.isUnscanned:
		return errUnscanned
	case !found || a.gated.claimants[offset] == id:
		return nil
	case entry.IsConfigured:
		return advice.CauseAddressOnInterface.Errorf("%w: %s is on an interface of this host, so %w", ErrAddressInUse, a.Plan().ToAddress(offset), ErrGated)
	default:
		return fmt.Errorf("%w %s: %w until a scan shows that no interface has it; retry shortly", ErrNotReady, a.Plan().ToAddress(offset), ErrGated)
	}
}

// gateReleased handles an address that has lost its allocation.
func (a *Allocator) gateReleased(released *Allocation) {
	if a.gated.requestScan == nil {
		a.freeOffset(released.Offset)
		return
	}
	a.addGated(released)
	a.gated.unscannedCount++
	a.requestScanIfNeeded()
}

func (a *Allocator) addGated(released *Allocation) {
	gated, offset := &a.gated, released.Offset
	a.free.removeOffset(offset)
	gated.entryCount++
	gated.offsets.Add(offset)
	gated.unreserved.Remove(offset)
	gated.order = append(gated.order, gatedKey{gated.entryCount, offset})
	// Docker moves each interface from the host, which gives its namespace a peer ID.
	isUnlocated := (!released.Namespace.IsKnown() || released.Namespace.Matches(gated.hostNamespace)) && released.Kind != KindDocker
	gated.entries[offset] = gatedEntry{gated.entryCount, released.Boot, isUnlocated, isUnlocated && !gated.started.Contains(offset), false, false, released.ConfigurationTimeout, GatedAddress{Offset: offset, ReleasedID: released.ID, Namespace: released.Namespace, Since: a.loop.Now()}}
}

// logsPasses reports whether the log has cluster version 4, from which it has a change count.
func (a *Allocator) logsPasses() bool { return a.changes.count > 0 }

// logPass keeps a restart from attributing the address of entry to its former holder. No request waits for the log
// entry, whose loss only prolongs the gate. It returns the sequence to sync if a paused virtual machine could be that
// holder. Any other pass is saved with the next change, and so before the address can go to another host.
func (a *Allocator) logPass(entry gatedEntry) (sequence uint64) {
	if entry.ReleasedID != "" && !entry.hasPassed && !entry.wasSearched && a.logsPasses() {
		if sequence := a.log.Append(entryPass, encodeOffset(a.buffer[:0], entry.Offset)); entry.isUnlocated {
			return sequence
		}
	}
	return 0
}

// SetPassSync makes each scan that has logged a pass post syncLog, because an idle host may have no other reason for a sync.
func (a *Allocator) SetPassSync(syncLog func(sequence uint64)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.gated.syncPasses = syncLog
}

// applyPass replays an entryPass. The address still waits for the first scan.
func (a *Allocator) applyPass(offset block.Offset) {
	if entry, isGated := a.gated.entries[offset]; isGated && entry.isUnlocated {
		entry.hasPassed = true
		a.gated.entries[offset] = entry
	}
}

func (a *Allocator) requestScanIfNeeded() {
	if unscannedCount := a.gated.unscannedCount; unscannedCount > 0 {
		a.postScanRequest(unscannedCount > a.free.countUnpinned()/urgentScanDivisor)
	}
}

// requestScanForShortage runs when no address is free. A gated one may have left its interface.
func (a *Allocator) requestScanForShortage() {
	if !a.gated.offsets.IsEmpty() {
		a.postScanRequest(true)
	}
}

func (a *Allocator) postScanRequest(isUrgent bool) {
	gated := &a.gated
	if becomesUrgent := isUrgent && !gated.isUrgent; !gated.isRequested || becomesUrgent {
		gated.isRequested, gated.isUrgent = true, isUrgent
		a.loop.Post(func() { gated.requestScan(isUrgent) })
	}
}

func (gated *gatedSet) removeOffset(offset block.Offset) {
	if gated.offsets.CheckedRemove(offset) {
		delete(gated.entries, offset)
		gated.unreserved.Remove(offset)
	}
}
