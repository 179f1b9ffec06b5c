package oldallocator

import (
	"runtime"
	"slices"

	"ringlet/internal/core/block"
)

// scanBatchSize bounds the entries that FinishScan handles per hold of the mutex.
const scanBatchSize = 128

// ScanTicket describes the instant at which a scan began.
type ScanTicket struct {
	// Located holds the gated addresses whose namespace was recorded during this boot.
	Located []GatedAddress
	// Attachable holds those of Located that their namespace may still hide. The others had passed the gate before a restart.
	Attachable []GatedAddress
	// Unlocated holds the other gated addresses that a virtual machine may have.
	Unlocated []block.Offset
	// Assigned holds the allocated addresses, and the gated ones that an ID has released. Gated holds all gated ones.
	Assigned, Gated *block.Set
	// Unseen holds those of Assigned that no scan has found on an interface, except the gated ones outside Unlocated or from an earlier pass.
	Unseen *block.Set
	// IsAwaited means that a caller of AwaitScan or AwaitFastScan needs the state of the whole host.
	IsAwaited bool
	// IsExhaustive means that the scan must also search every thread, descriptor and mount table.
	IsExhaustive bool
	// IsSearchAwaited means that the daemon's start, a command or a request needs the result of this search.
	// Otherwise the scan must not wait for it, which would delay every other gated address.
	IsSearchAwaited bool
	// IsSearchPending tells FinishScan that this search has not ended in time.
	IsSearchPending bool
	// Commands holds the callbacks of AwaitScan, which the caller must run after FinishScan.
	Commands []func()

	entryCount, scanCount, searchedCount uint64
	waiters                              []func()
}

type gateWaiter struct {
	offsets *block.Set
	// scanCount counts the scans that began too early for this waiter.
	scanCount uint64
	callback  func()
}

// AwaitScan runs callback on the event loop after an urgent, exhaustive scan of the whole host that
// begins after this call, whether or not that scan is complete.
func (a *Allocator) AwaitScan(callback func()) {
	a.addScanWaiter(callback, func() { a.gated.commands = append(a.gated.commands, callback) })
}

// AwaitFastScan is AwaitScan for a request with a deadline. Its scan need not be exhaustive.
func (a *Allocator) AwaitFastScan(callback func()) {
	a.addScanWaiter(callback, func() { a.gated.scanWaiters = append(a.gated.scanWaiters, callback) })
}

// AwaitGate runs callback on the event loop once all of offsets have passed the gate, or
// else after an urgent scan that begins after this call.
func (a *Allocator) AwaitGate(offsets *block.Set, callback func()) {
	a.addScanWaiter(callback, func() {
		if a.gated.isUnscanned || a.gated.offsets.Intersects(&offsets.Bitmap) {
			a.gated.gateWaiters = append(a.gated.gateWaiters, gateWaiter{offsets, a.gated.scanCount, callback})
		} else {
			a.loop.Post(callback)
		}
	})
}

func (a *Allocator) addScanWaiter(callback, addWaiter func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.gated.requestScan == nil {
		a.loop.Post(callback)
		return
	}
	addWaiter()
	a.postScanRequest(true)
}

// BeginScan must return before the scan reads anything. Scans must not overlap.
func (a *Allocator) BeginScan() ScanTicket {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	gated := &a.gated
	// Only the removal or replacement of an entry changes this difference, and none lowers it.
	obsoleteCount := len(gated.order) - len(gated.entries)
	ticket := a.describeGated(len(gated.order))
	if len(gated.order)-len(gated.entries) != obsoleteCount || ticket.searchedCount != gated.searchedCount {
		ticket = a.describeGated(0)
	}
	if gated.scanCount == 0 {
		gated.replayedCount = gated.entryCount
		a.skipSearchForDisowned()
	}
	gated.scanCount++
	gated.isRequested, gated.isUrgent = false, false
	ticket.Gated, ticket.entryCount, ticket.scanCount = gated.offsets.Copy(), gated.entryCount, gated.scanCount
	ticket.waiters, ticket.Commands, ticket.IsAwaited = gated.scanWaiters, gated.commands, len(gated.scanWaiters)+len(gated.commands) > 0
	gated.scanWaiters, gated.commands, gated.unscannedCount, gated.isUnscanned = nil, nil, 0, gated.isUnscanned || gated.scanCount == 1
	gated.unrequested = *a.held.Copy()
	ticket.IsExhaustive = ticket.IsExhaustive || gated.isUnscanned || len(ticket.Commands) > 0
	ticket.IsSearchAwaited = gated.isUnscanned || ticket.IsAwaited || len(gated.gateWaiters) > 0
	unseen := a.held.Copy()
	unseen.AndNot(&gated.started.Bitmap)
	ticket.Unseen.Or(&unseen.Bitmap)
	ticket.Assigned.Or(&a.held.Bitmap)
	return ticket
}

// describeGated returns the part of a ticket that comes from the gated entries. Requests
// run between the batches of the first batchedCount entries, and what they release is included.
func (a *Allocator) describeGated(batchedCount int) ScanTicket {
	gated := &a.gated
	ticket := ScanTicket{Assigned: block.NewSet(), Unseen: block.NewSet(), searchedCount: gated.searchedCount}
	for index := 0; index < len(gated.order); index++ { //nolint:intrange // order grows between the batches.
		if index < batchedCount && index%scanBatchSize == scanBatchSize-1 {
			a.yieldMutex()
		}
		key := gated.order[index]
		entry := gated.entries[key.offset]
		if entry.number == key.number && entry.isUnlocated {
			ticket.IsExhaustive = ticket.IsExhaustive || ticket.needsSearch(entry)
			ticket.Unlocated = append(ticket.Unlocated, entry.Offset)
		}
		if entry.number == key.number && entry.ReleasedID != "" {
			if ticket.Assigned.Add(entry.Offset); entry.isUnseen && !entry.hasPassed {
				ticket.Unseen.Add(entry.Offset)
			}
			if entry.Namespace.IsKnown() && entry.boot == a.boot {
				ticket.Located = append(ticket.Located, entry.GatedAddress)
				if !entry.wasSearched {
					ticket.Attachable = append(ticket.Attachable, entry.GatedAddress)
				}
			}
		}
	}
	return ticket
}

// FinishScan gates the addresses of configured that have no allocation. If the
// scan is complete, it frees the others that were gated before ticket, and
// starts their reuse delay. It returns the addresses that remain, oldest first.
// Requests run between its batches; what they release waits for the next scan.
func (a *Allocator) FinishScan(ticket ScanTicket, configured *block.Set, isComplete bool) (remaining []GatedAddress) {
	if ticket.IsSearchPending {
		// Growing this slice would delay requests.
		remaining = slices.Grow(remaining, len(ticket.Unlocated))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	configured = a.omitExempt(configured)
	a.gated.started.Or(&configured.CopyIntersection(&a.gated.unrequested).Bitmap)
	unallocated := configured.Copy()
	unallocated.AndNot(&a.held.Bitmap)
	unallocated.AndNot(&a.gated.offsets.Bitmap)
	unallocated.Or(&configured.CopyIntersection(&a.gated.unreserved).Bitmap)
	for _, offset := range unallocated.ToArray() {
		if !a.Plan().IsReserved(offset) {
			a.addGated(&Allocation{Offset: offset})
		}
	}
	if isComplete && ticket.scanCount > a.gated.unreservedScanCount && !a.gated.unreserved.IsEmpty() {
		a.passUnreserved()
	}
	keys := a.gated.order
	a.gated.order, a.gated.isUnscanned = nil, a.gated.isUnscanned && !isComplete
	var remainingKeys []gatedKey
	var passSequence uint64
	var unsearched block.Set
	for index, key := range keys {
		if index%scanBatchSize == scanBatchSize-1 {
			a.yieldMutex()
		}
		entry := a.gated.entries[key.offset]
		if entry.number != key.number {
			continue
		}
		// A reserved address is never free, and the end of its reservation gates it again.
		isFound := configured.Contains(entry.Offset) && (entry.ReleasedID != "" || !a.Plan().IsReserved(entry.Offset))
		awaitsSearch := ticket.IsSearchPending && ticket.needsSearch(entry)
		if isComplete && !isFound && !awaitsSearch && entry.number <= ticket.entryCount {
			passSequence = max(passSequence, a.logPass(entry))
			a.gated.removeOffset(entry.Offset)
			a.freeOffset(entry.Offset)
			continue
		}
		entry.IsConfigured = isFound || (entry.IsConfigured && !isComplete)
		a.gated.entries[entry.Offset] = entry
		if entry.number <= a.gated.replayedCount && ticket.needsSearch(entry) {
			unsearched.Add(entry.Offset)
		}
		remaining, remainingKeys = append(remaining, entry.GatedAddress), append(remainingKeys, key)
	}
	a.gated.order = append(remainingKeys, a.gated.order...)
	a.gated.unsearched = unsearched
	a.checkWatch()
	if syncPasses := a.gated.syncPasses; passSequence > 0 && syncPasses != nil {
		// The waiters come first, so that their allocations share this sync.
		defer a.loop.Post(func() { syncPasses(passSequence) })
	}
	for _, callback := range ticket.waiters {
		a.loop.Post(callback)
	}
	a.notifyGateWaiters(ticket)
	return remaining
}

func (a *Allocator) notifyGateWaiters(ticket ScanTicket) {
	a.gated.gateWaiters = slices.DeleteFunc(a.gated.gateWaiters, func(waiter gateWaiter) bool {
		isDue := waiter.scanCount < ticket.scanCount || !a.gated.offsets.Intersects(&waiter.offsets.Bitmap)
		if isDue {
			a.loop.Post(waiter.callback)
		}
		return isDue
	})
}

// yieldMutex lets the requests that wait for the mutex run. Without Gosched, this
// goroutine would lock it again before they wake.
func (a *Allocator) yieldMutex() {
	a.mutex.Unlock()
	runtime.Gosched()
	a.mutex.Lock()
}
