package quarantine

import (
	"slices"
	"sync"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/hold"
)

// Quarantine is the side of a quarantine that scans and their users see. It is safe for concurrent use.
type Quarantine struct {
	// mutex is Config.Mutex.
	mutex *sync.Mutex
	holds *hold.Table
	list  *List
	// syncPasses is nil, or makes the log durable up to a sequence number.
	syncPasses func(sequence uint64)
	// scanWaiters holds the callbacks of AwaitFastScan, and commands those of AwaitScan.
	scanWaiters, commands []func()
	passWaiters           []passWaiter
	// exempt holds the offsets of PassShared.
	exempt block.Set
}

// passWaiter is one call of AwaitGate.
type passWaiter struct {
	offsets *block.Set
	// scanCount counts the scans that began too early for this waiter.
	scanCount uint64
	callback  func()
}

// New returns both sides of a disabled quarantine, which every address passes at once.
func New(config Config) (*Quarantine, *List) {
	list := &List{config: config, holds: config.Holds, records: map[block.Offset]record{}}
	return &Quarantine{mutex: config.Mutex, holds: config.Holds, list: list}, list
}

// EnableGate must precede the replay of the log. requestScan is then posted to the event loop when a scan is needed.
func (q *Quarantine) EnableGate(requestScan func(isUrgent bool)) { q.list.requestScan = requestScan }

// SetHostNamespace must precede the replay of the log. A holder that is recorded with namespace,
// the daemon's own, may be a virtual machine, whose address no interface shows.
func (q *Quarantine) SetHostNamespace(namespace container.Namespace) {
	q.list.hostNamespace = namespace
}

// SetPassSync makes each scan that has logged a pass post syncLog. An idle host may have no other reason for a sync.
func (q *Quarantine) SetPassSync(syncLog func(sequence uint64)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.syncPasses = syncLog
}

// LookupGated returns the entry of a quarantined offset.
func (q *Quarantine) LookupGated(offset block.Offset) (_ Entry, isQuarantined bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.list.records[offset].Entry
	entry.Offset = offset
	return entry, q.holds.HasHold(hold.Quarantined, offset)
}

// CountUnconfigured returns the number of owned, quarantined addresses that no scan
// has found. A request that needs one of them gets it after a scan.
func (q *Quarantine) CountUnconfigured() (count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for offset, quarantined := range q.list.records {
		if !quarantined.IsConfigured && q.holds.IsOwned(offset) {
			count++
		}
	}
	return count + int(q.list.unreserved.AndCardinality(&q.holds.GetOwned().Bitmap))
}

// HasStarted reports whether a scan has found the allocated offset since its latest request.
func (q *Quarantine) HasStarted(offset block.Offset) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.list.started.Contains(offset)
}

// AwaitScan runs callback on the event loop after an urgent, exhaustive scan of the whole host that
// begins after this call, whether or not that scan is complete.
func (q *Quarantine) AwaitScan(callback func()) {
	q.addWaiter(callback, func() { q.commands = append(q.commands, callback) })
}

// AwaitFastScan is AwaitScan for a request with a deadline. Its scan need not be exhaustive.
func (q *Quarantine) AwaitFastScan(callback func()) {
	q.addWaiter(callback, func() { q.scanWaiters = append(q.scanWaiters, callback) })
}

// AwaitGate runs callback on the event loop once all of offsets have passed, or
// else after an urgent scan that begins after this call.
func (q *Quarantine) AwaitGate(offsets *block.Set, callback func()) {
	q.addWaiter(callback, func() {
		if q.list.awaitsFirstScan || q.containsAny(offsets) {
			q.passWaiters = append(q.passWaiters, passWaiter{offsets, q.list.scanCount, callback})
		} else {
			q.list.config.Loop.Post(callback)
		}
	})
}

// PassShared lets offsets pass while the allocator is closed, although they are configured, and then posts done.
// It is for a host that leaves, and owns addresses that a reservation protects for every host that has them.
func (q *Quarantine) PassShared(offsets *block.Set, done func()) {
	q.mutex.Lock()
	q.exempt = *offsets.Copy()
	q.mutex.Unlock()
	q.AwaitGate(offsets, done)
}

func (q *Quarantine) addWaiter(callback, appendWaiter func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.list.requestScan == nil {
		q.list.config.Loop.Post(callback)
		return
	}
	appendWaiter()
	q.list.postScanRequest(true)
}

// notifyWaiters follows the scan of ticket.
func (q *Quarantine) notifyWaiters(ticket Ticket) {
	for _, callback := range ticket.waiters {
		q.list.config.Loop.Post(callback)
	}
	q.passWaiters = slices.DeleteFunc(q.passWaiters, func(waiter passWaiter) bool {
		isDue := waiter.scanCount < ticket.scanCount || !q.containsAny(waiter.offsets)
		if isDue {
			q.list.config.Loop.Post(waiter.callback)
		}
		return isDue
	})
}

func (q *Quarantine) containsAny(offsets *block.Set) bool {
	return q.holds.GetHeld(hold.Quarantined).Intersects(&offsets.Bitmap)
}
