package allocator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
)

// ErrQuarantined means that the requested address waits for a scan. It comes with
// ErrAddressInUse if the latest scan found the address, and else with ErrNotReady.
var ErrQuarantined = errors.New("it is quarantined")

// quarantine holds the addresses that have no allocation but may be on an interface:
// the released ones, and those that a scan has found. None can be allocated, claimed
// or relinquished. The only exit is a complete scan that began after the entry.
type quarantine struct {
	offsets block.Set
	entries map[block.Offset]quarantineEntry
	// entryCount numbers the entries, and unscannedCount counts those that are newer than the latest scan.
	entryCount     uint64
	unscannedCount int
	// claimants holds the IDs of PermitClaim.
	claimants   map[block.Offset]string
	requestScan func(isUrgent bool)
	// isRequested and isUrgent describe the calls of requestScan since the latest scan began.
	isRequested, isUrgent bool
	scanWaiters           []func()
}

type quarantineEntry struct {
	number uint64
	Quarantined
}

// Quarantined describes one quarantined address.
type Quarantined struct {
	Offset block.Offset
	// ReleasedID held the address last. It is empty if that is unknown.
	ReleasedID string
	// Since is the loop time of the entry. A scan that begins before NotBefore does not end it.
	Since, NotBefore time.Duration
	// IsConfigured means that the latest scan found the address.
	IsConfigured bool
}

// ScanTicket identifies the instant at which a scan began.
type ScanTicket struct {
	entryCount uint64
	beganAt    time.Duration
	waiters    []func()
}

// EnableQuarantine must precede Restore. The allocator then posts requestScan to the
// event loop when it needs a scan. Without it, a released address is free at once.
func (a *Allocator) EnableQuarantine(requestScan func(isUrgent bool)) {
	a.quarantine = quarantine{requestScan: requestScan, entries: map[block.Offset]quarantineEntry{}, claimants: map[block.Offset]string{}}
}

// AwaitScan runs callback on the event loop after an urgent scan that begins after
// this call, whether or not that scan is complete.
func (a *Allocator) AwaitScan(callback func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.quarantine.requestScan == nil {
		a.loop.Post(callback)
		return
	}
	a.quarantine.scanWaiters = append(a.quarantine.scanWaiters, callback)
	a.postScanRequest(true)
}

// BeginScan must return before the scan reads anything. Scans must not overlap.
func (a *Allocator) BeginScan() ScanTicket {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	q := &a.quarantine
	ticket := ScanTicket{entryCount: q.entryCount, beganAt: a.loop.Now(), waiters: q.scanWaiters}
	q.scanWaiters, q.unscannedCount, q.isRequested, q.isUrgent = nil, 0, false, false
	return ticket
}

// FinishScan quarantines the addresses of configured that have no allocation. If the
// scan is complete, it frees the others that were quarantined before ticket, and
// starts their reuse delay. It returns the addresses that remain, oldest first.
func (a *Allocator) FinishScan(ticket ScanTicket, configured *block.Set, isComplete bool) (remaining []Quarantined) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unallocated := configured.Copy()
	unallocated.AndNot(&a.held.Bitmap)
	unallocated.AndNot(&a.quarantine.offsets.Bitmap)
	for _, offset := range unallocated.ToArray() {
		if !a.Plan().IsReserved(offset) {
			a.addToQuarantine(offset, "")
		}
	}
	for _, entry := range a.quarantine.listEntries() {
		isFound := configured.Contains(entry.Offset)
		if isComplete && !isFound && entry.number <= ticket.entryCount && entry.NotBefore <= ticket.beganAt {
			a.quarantine.removeOffset(entry.Offset)
			a.freeOffset(entry.Offset)
			continue
		}
		entry.IsConfigured = isFound || entry.IsConfigured && !isComplete
		a.quarantine.entries[entry.Offset] = entry
		remaining = append(remaining, entry.Quarantined)
	}
	a.checkWatch()
	for _, callback := range ticket.waiters {
		a.loop.Post(callback)
	}
	return remaining
}

// ReleaseAfter is ReleaseIfUnchanged for a container that may not have configured its
// address yet. The quarantine lasts at least until the loop time notBefore, or a restart.
func (a *Allocator) ReleaseAfter(id string, revision uint64, notBefore time.Duration) (sequence uint64, released bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	existing := a.byID[id]
	if existing == nil || existing.Revision != revision {
		return a.lastSequence, false
	}
	a.releaseAllocation(existing)
	if entry, found := a.quarantine.entries[existing.Offset]; found {
		entry.NotBefore = notBefore
		a.quarantine.entries[existing.Offset] = entry
	}
	return a.lastSequence, true
}

// PermitClaim lets id claim offset out of the quarantine, until revoke is called. It
// is for a caller who states that the interface with that address is the one of id.
func (a *Allocator) PermitClaim(id string, offset block.Offset) (revoke func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.quarantine.claimants != nil {
		a.quarantine.claimants[offset] = id
	}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.quarantine.claimants[offset] == id {
			delete(a.quarantine.claimants, offset)
		}
	}
}

// LookupQuarantined returns the quarantine's entry for offset.
func (a *Allocator) LookupQuarantined(offset block.Offset) (Quarantined, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entry, found := a.quarantine.entries[offset]
	return entry.Quarantined, found
}

// LookupHolder returns the ID that holds offset, or else a description of an
// interface that has the address.
func (a *Allocator) LookupHolder(offset block.Offset) (holder string, isHeld bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if allocation := a.byOffset[offset]; allocation != nil {
		return allocation.ID, true
	}
	return "an interface without an allocation", a.quarantine.entries[offset].IsConfigured && a.owned.Contains(offset)
}

// CountUnconfigured returns the number of owned, quarantined addresses that no scan
// has found. A request that needs one of them gets it after a scan.
func (a *Allocator) CountUnconfigured() (count int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for offset, entry := range a.quarantine.entries {
		if !entry.IsConfigured && a.owned.Contains(offset) {
			count++
		}
	}
	return count
}

// checkQuarantine returns an error if the quarantine keeps offset from id.
func (a *Allocator) checkQuarantine(id string, offset block.Offset) error {
	entry, found := a.quarantine.entries[offset]
	switch {
	case !found || a.quarantine.claimants[offset] == id:
		return nil
	case entry.IsConfigured:
		return fmt.Errorf("%w: %s is on an interface of this host, so %w; see `ringlet check`", ErrAddressInUse, a.Plan().ToAddress(offset), ErrQuarantined)
	default:
		return fmt.Errorf("%w %s: %w until a scan shows that no interface has it; retry shortly", ErrNotReady, a.Plan().ToAddress(offset), ErrQuarantined)
	}
}

// quarantineReleased handles an address that has lost its allocation.
func (a *Allocator) quarantineReleased(offset block.Offset, releasedID string) {
	if a.quarantine.requestScan == nil {
		a.freeOffset(offset)
		return
	}
	a.addToQuarantine(offset, releasedID)
	a.quarantine.unscannedCount++
	a.requestScanIfNeeded()
}

func (a *Allocator) addToQuarantine(offset block.Offset, releasedID string) {
	q := &a.quarantine
	a.free.removeOffset(offset)
	q.entryCount++
	q.offsets.Add(offset)
	q.entries[offset] = quarantineEntry{q.entryCount, Quarantined{Offset: offset, ReleasedID: releasedID, Since: a.loop.Now()}}
}

// requestScanIfNeeded makes the scan urgent once it would more than double the free addresses.
func (a *Allocator) requestScanIfNeeded() {
	if unscannedCount := a.quarantine.unscannedCount; unscannedCount > 0 {
		a.postScanRequest(unscannedCount > a.free.count())
	}
}

// requestScanForShortage runs when no address is free. A quarantined one may have left its interface.
func (a *Allocator) requestScanForShortage() {
	if len(a.quarantine.entries) > 0 {
		a.postScanRequest(true)
	}
}

func (a *Allocator) postScanRequest(isUrgent bool) {
	if q := &a.quarantine; !q.isRequested || isUrgent && !q.isUrgent {
		q.isRequested, q.isUrgent = true, isUrgent
		a.loop.Post(func() { q.requestScan(isUrgent) })
	}
}

func (q *quarantine) removeOffset(offset block.Offset) {
	if q.offsets.CheckedRemove(offset) {
		delete(q.entries, offset)
	}
}

func (q *quarantine) listEntries() []quarantineEntry {
	entries := make([]quarantineEntry, 0, len(q.entries))
	for _, entry := range q.entries {
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(left, right quarantineEntry) int { return cmp.Compare(left.number, right.number) })
	return entries
}
