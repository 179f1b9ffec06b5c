package quarantine

import (
	"runtime"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// BatchSize bounds the entries that BeginScan and FinishScan handle before they let requests run.
const BatchSize = 128

// Ticket describes the instant at which a scan began.
type Ticket struct {
	// Located holds the entries whose namespace was recorded during this boot.
	Located []Entry
	// Attachable holds those of Located that their namespace may still hide. The others had passed before a restart.
	Attachable []Entry
	// Unlocated holds the quarantined addresses that a virtual machine may have.
	Unlocated []block.Offset
	// Gated holds all quarantined addresses. Assigned holds those that an ID has released, and the allocated ones.
	Gated, Assigned *block.Set
	// Unseen holds those of Assigned that no scan has found on an interface, except the
	// quarantined ones that are outside Unlocated or had passed before a restart.
	Unseen *block.Set
	// IsAwaited means that a caller of AwaitScan or AwaitFastScan needs the state of the whole host.
	IsAwaited bool
	// IsExhaustive means that the scan must also search every thread, descriptor and mount table.
	IsExhaustive bool
	// IsSearchAwaited means that the daemon's start, a command or a request needs the result of this search.
	// Otherwise the scan must not wait for it, which would delay every other address.
	IsSearchAwaited bool
	// IsSearchPending tells FinishScan that this search has not ended in time.
	IsSearchPending bool
	// Attached tells FinishScan the offsets of Attachable whose namespace has the address or may hide it.
	Attached []block.Offset
	// Commands holds the callbacks of AwaitScan, which the caller must run after FinishScan.
	Commands []func()

	beganAt time.Duration
	// These fields are copies of the List's.
	lastNumber, lastSearchedNumber, scanCount uint64
	waiters                                   []func()
}

// needsSearch reports whether the holder of quarantined may be in a namespace that only a new search of
// every thread, descriptor and mount table finds. All scans read a namespace that has been found once.
func (t *Ticket) needsSearch(quarantined record) bool {
	return quarantined.isUnseen && !quarantined.IsConfigured && quarantined.number > t.lastSearchedNumber
}

// BeginSearch precedes the search of Ticket.IsExhaustive, which may outlast its scan. Searches must not overlap.
// The caller runs finishSearch after a success, with needsScan unless a scan has waited for the search.
func (q *Quarantine) BeginSearch() (finishSearch func(needsScan bool)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lastNumber := q.list.lastNumber
	return func(needsScan bool) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.list.lastSearchedNumber = lastNumber
		if needsScan {
			q.list.postScanRequest(true)
		}
	}
}

// BeginScan must return before the scan reads anything. Scans must not overlap.
func (q *Quarantine) BeginScan() Ticket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	list := q.list
	// Only the removal or replacement of a record changes this difference, and none lowers it.
	obsoleteCount := len(list.order) - len(list.records)
	ticket := list.describeRecords(len(list.order))
	if len(list.order)-len(list.records) != obsoleteCount || ticket.lastSearchedNumber != list.lastSearchedNumber {
		ticket = list.describeRecords(0)
	}
	if list.scanCount == 0 {
		list.finishReplay()
	}
	list.scanCount++
	list.isRequested, list.isUrgent, list.unscanned = false, false, list.unscanned[:0]
	allocated := q.holds.GetHeld(hold.Allocated)
	list.unrequested = *allocated.Copy()

	ticket.beganAt, ticket.lastNumber, ticket.scanCount = list.config.Loop.Now(), list.lastNumber, list.scanCount
	ticket.Gated = q.holds.GetHeld(hold.Quarantined).Copy()
	ticket.Assigned.Or(&allocated.Bitmap)
	ticket.Unseen.Or(&allocated.CopyDifference(&list.started).Bitmap)
	ticket.waiters, ticket.Commands = q.scanWaiters, q.commands
	q.scanWaiters, q.commands = nil, nil
	ticket.IsAwaited = len(ticket.waiters)+len(ticket.Commands) > 0
	ticket.IsExhaustive = ticket.IsExhaustive || list.awaitsFirstScan || len(ticket.Commands) > 0
	ticket.IsSearchAwaited = list.awaitsFirstScan || ticket.IsAwaited || len(q.passWaiters) > 0
	return ticket
}

// finishReplay precedes the first scan.
func (l *List) finishReplay() {
	l.lastReplayedNumber, l.awaitsFirstScan = l.lastNumber, true
	for offset, replayed := range l.records {
		// Another host may allocate such an address at any time, so a second search protects nothing.
		if replayed.earlierPass != notPassed && !l.holds.IsOwned(offset) {
			replayed.isUnseen = false
		}
		// In a log below cluster version 4, only the transfer of an address shows that it has passed.
		if replayed.boot != l.config.GetBoot() || replayed.earlierPass == PassLogged || !l.holds.IsOwned(offset) {
			replayed.configurationTimeout = 0
		}
		l.records[offset] = replayed
	}
}

// describeRecords returns the part of a ticket that comes from the records. Requests
// run between the batches of the first batchedCount records, and what they release is included.
func (l *List) describeRecords(batchedCount int) Ticket {
	ticket := Ticket{Assigned: block.NewSet(), Unseen: block.NewSet(), lastSearchedNumber: l.lastSearchedNumber}
	boot := l.config.GetBoot()
	for index := 0; index < len(l.order); index++ { //nolint:intrange // order grows between the batches.
		if index < batchedCount {
			l.yieldAfterBatch(index)
		}
		quarantined := l.records[l.order[index].offset]
		if quarantined.number != l.order[index].number {
			continue
		}
		if quarantined.isUnlocated {
			ticket.IsExhaustive = ticket.IsExhaustive || ticket.needsSearch(quarantined)
			ticket.Unlocated = append(ticket.Unlocated, quarantined.Offset)
		}
		if quarantined.ReleasedID == "" {
			continue
		}
		ticket.Assigned.Add(quarantined.Offset)
		if quarantined.isUnseen && quarantined.earlierPass == notPassed {
			ticket.Unseen.Add(quarantined.Offset)
		}
		if quarantined.Namespace.IsKnown() && quarantined.boot == boot {
			ticket.Located = append(ticket.Located, quarantined.Entry)
			if quarantined.earlierPass != PassLogged {
				ticket.Attachable = append(ticket.Attachable, quarantined.Entry)
			}
		}
	}
	return ticket
}

// FinishScan quarantines the addresses of configured that have no allocation. If the scan is complete,
// it passes the others that were quarantined before ticket. It returns the entries that remain, oldest first.
// Requests run between its batches; what they release waits for the next scan.
func (q *Quarantine) FinishScan(ticket Ticket, configured *block.Set, isComplete bool) (remaining []Entry) {
	if ticket.IsSearchPending {
		// Growing this slice would delay requests.
		remaining = slices.Grow(remaining, len(ticket.Unlocated))
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	list := q.list
	if !list.config.IsClosed() {
		q.exempt.Clear()
	}
	found := configured.Copy()
	found.AddMany(ticket.Attached)
	found.Subtract(&q.exempt)
	list.addFound(found)
	if isComplete {
		list.unfound.Or(&list.unrequested.Bitmap)
	}
	list.unfound.Subtract(found)
	if isComplete && ticket.scanCount > list.unreservedScanCount {
		q.holds.RemoveHolds(hold.Quarantined, &list.unreserved)
		list.unreserved = block.Set{}
	}
	keys := list.order
	list.order, list.awaitsFirstScan = nil, list.awaitsFirstScan && !isComplete
	var remainingKeys []recordKey
	var passSequence uint64
	var unsearched block.Set
	for index, key := range keys {
		list.yieldAfterBatch(index)
		quarantined := list.records[key.offset]
		if quarantined.number != key.number {
			continue
		}
		// A reserved address is never free, and the end of its reservation quarantines it again.
		isIgnored := quarantined.ReleasedID == "" && q.holds.HasHold(hold.Reserved, key.offset)
		isFound := found.Contains(key.offset) && !isIgnored
		if configured.Contains(key.offset) || ticket.beganAt >= quarantined.Since+quarantined.configurationTimeout {
			quarantined.configurationTimeout = 0
		}
		isFound = isFound || quarantined.configurationTimeout > 0
		awaitsSearch := ticket.IsSearchPending && ticket.needsSearch(quarantined)
		awaitsCleanup := q.holds.HasHold(hold.Cleanup, key.offset)
		if isComplete && !isFound && !awaitsSearch && !awaitsCleanup && quarantined.number <= ticket.lastNumber {
			passSequence = max(passSequence, list.passRecord(quarantined))
			continue
		}
		quarantined.IsConfigured = isFound || (quarantined.IsConfigured && !isComplete)
		list.records[key.offset] = quarantined
		if quarantined.IsConfigured {
			list.configured.Add(key.offset)
		} else {
			list.configured.Remove(key.offset)
		}
		if quarantined.number <= list.lastReplayedNumber && ticket.needsSearch(quarantined) {
			unsearched.Add(key.offset)
		}
		remaining, remainingKeys = append(remaining, quarantined.Entry), append(remainingKeys, key)
	}
	list.order, list.unsearched = append(remainingKeys, list.order...), unsearched
	list.config.HandleScanEnd()
	// The waiters come first, so that their allocations share the sync.
	q.notifyWaiters(ticket)
	if syncPasses := q.syncPasses; passSequence > 0 && syncPasses != nil {
		list.config.Loop.Post(func() { syncPasses(passSequence) })
	}
	return remaining
}

// addFound gives a record to each address of found that is neither allocated nor reserved.
func (l *List) addFound(found *block.Set) {
	l.started.Or(&found.CopyIntersection(&l.unrequested).Bitmap)
	for _, offset := range found.CopyDifference(l.holds.GetHeld(hold.Allocated)).ToArray() {
		if _, hasRecord := l.records[offset]; !hasRecord && !l.holds.HasHold(hold.Reserved, offset) {
			l.addRecord(Release{Offset: offset})
		}
	}
}

// passRecord ends a quarantine, and starts the reuse delay. It logs the pass, so that a restart does not attribute
// the address to its former holder. No request waits for that entry, whose loss only prolongs the quarantine.
// It returns the sequence number to sync if a paused virtual machine could be that holder. Any other pass
// is saved with the next change, and so before the address can go to another host.
func (l *List) passRecord(passed record) (sequence uint64) {
	if passed.ReleasedID != "" && passed.earlierPass == notPassed {
		sequence = l.config.LogPass(passed.Offset)
	}
	delete(l.records, passed.Offset)
	l.configured.Remove(passed.Offset)
	l.holds.BeginReuseDelay(passed.Offset, l.config.Loop.Now())
	l.holds.RemoveHold(hold.Quarantined, passed.Offset)
	if !passed.isUnlocated {
		return 0
	}
	return sequence
}

// yieldAfterBatch lets the requests that wait for the mutex run, if index ends a batch.
// Without Gosched, this goroutine would lock the mutex again before they wake.
func (l *List) yieldAfterBatch(index int) {
	if index%BatchSize == BatchSize-1 {
		l.config.Mutex.Unlock()
		runtime.Gosched()
		l.config.Mutex.Lock()
	}
}
