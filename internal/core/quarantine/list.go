// Package quarantine decides when an address without an allocation may be used again.
//
// An address enters quarantine, which is the hold hold.Quarantined, when
//   - its allocation is released, or that release is replayed from the log,
//   - a scan finds it on an interface without an allocation, or
//   - the last hold that kept it from every ordinary request ends, such as a reservation.
//
// It passes, which ends that hold, with the first complete scan that began after its entry and has not
// found it. Users know this as the gate. Package gate schedules the scans and says what counts as found.
package quarantine

import (
	"fmt"
	"sync"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hold"
)

// urgentScanDivisor makes a scan urgent once it would add over half to the free
// addresses of a pool. See journal/namespace-index.md.
const urgentScanDivisor = 2

// Entry describes one quarantined address.
type Entry struct {
	Offset block.Offset
	// ReleasedID held the address last. It is empty if that is unknown.
	ReleasedID string
	// Namespace is the one that was recorded for ReleasedID, if any.
	Namespace container.Namespace
	// Since is the loop time of the entry.
	Since time.Duration
	// IsConfigured means that the latest scan found the address, or an interface of Namespace that may hide it.
	IsConfigured bool
}

// record is an Entry with the fields that only this package reads.
type record struct {
	Entry
	// number orders the records, and compares them with the start of a scan or a search.
	number uint64
	// boot is the one in which Namespace was recorded.
	boot container.Boot
	// isUnlocated means that the holder has no recorded namespace of its own. It may be a virtual machine.
	isUnlocated bool
	// isUnseen means that isUnlocated is set, and that no scan has found the address while it was allocated.
	isUnseen bool
	// earlierPass says whether a replayed release had passed before the restart.
	earlierPass Pass
	// configurationTimeout is positive while the holder may be a starting container, whose address no scan can find
	// yet. The address counts as configured until a scan finds it, or begins that long after Since.
	configurationTimeout time.Duration
}

// Pass is what the log shows about the end of a release's quarantine.
type Pass uint8

// The values of Pass.
const (
	notPassed Pass = iota
	// PassPresumed is for a log below cluster version 4, which records no passes. Without it, one
	// paused virtual machine would keep all releases of that log quarantined.
	PassPresumed
	// PassLogged means that the log has the entry of Config.LogPass.
	PassLogged
)

// Release is an address and its former holder.
type Release struct {
	Offset block.Offset
	ID     string
	Boot   container.Boot
	container.Attributes
}

// Config holds the parts of the allocator that a quarantine uses. Its functions are called with Mutex locked.
type Config struct {
	// Mutex guards Holds and the List.
	Mutex *sync.Mutex
	Loop  env.Loop
	Holds *hold.Table
	// GetBoot returns the current boot.
	GetBoot func() container.Boot
	// IsClosed reports whether the allocator allows no new allocation.
	IsClosed func() bool
	// LogPass appends the log entry of a pass, and returns its sequence number.
	LogPass func(block.Offset) (sequence uint64)
	// HandleScanEnd follows the passes of each scan.
	HandleScanEnd func()
}

// List is the allocator's side of a quarantine. Unless noted, its methods require Config.Mutex.
type List struct {
	config Config
	holds  *hold.Table
	// hostNamespace is the daemon's own network namespace.
	hostNamespace container.Namespace

	records map[block.Offset]record
	// order lists the records, oldest first, except those that a running FinishScan has taken.
	// An element is obsolete unless the record of its offset has its number.
	order      []recordKey
	lastNumber uint64
	// capture is not nil while CaptureReleases runs.
	capture *capture
	// unreserved holds the quarantined addresses without a record, because a reservation of any size can end.
	// unreservedScanCount counts the scans that began too early for them.
	unreserved          block.Set
	unreservedScanCount uint64
	// started holds the addresses that a scan has found since their latest request, and
	// unrequested the allocated ones without a request since the latest scan began.
	started, unrequested block.Set
	// unfound holds the addresses that a complete scan has missed since their latest request, and no later scan has found.
	unfound block.Set

	// scanCount counts the scans that have begun, and unscanned the entries since the latest of them.
	scanCount uint64
	unscanned []unscannedCount
	// awaitsFirstScan is true from the start of the first scan until a complete one has ended.
	awaitsFirstScan bool
	// lastReplayedNumber is lastNumber at the start of the first scan.
	lastReplayedNumber uint64
	// lastSearchedNumber is lastNumber at the start of the latest search that has succeeded.
	lastSearchedNumber uint64
	// unsearched holds the replayed releases that the latest scan has not passed for lack of a search.
	unsearched block.Set

	// configured holds the offsets whose record has IsConfigured.
	configured block.Set

	// requestScan is nil while the quarantine is disabled.
	requestScan func(isUrgent bool)
	// isRequested and isUrgent describe the calls of requestScan since the latest scan began.
	isRequested, isUrgent bool
}

// unscannedCount is the number of new entries in one pool.
type unscannedCount struct {
	index *hold.Index
	count int
}

type recordKey struct {
	number uint64
	offset block.Offset
}

// AddRelease quarantines an address that is about to lose its allocation, or whose release is replayed.
func (l *List) AddRelease(release Release) {
	if l.requestScan == nil {
		l.holds.BeginReuseDelay(release.Offset, l.config.Loop.Now())
		return
	}
	l.addRecord(release)
	l.countUnscanned(l.holds.FindIndex(release.Offset), 1)
	l.RequestScanIfNeeded()
	// The next request for a static address can use no other, and may follow at any time.
	if l.holds.HasHold(hold.Pinned, release.Offset) {
		l.postScanRequest(true)
	}
}

func (l *List) addRecord(release Release) {
	offset := release.Offset
	// Docker moves each interface from the host, which gives its namespace a peer ID. So every scan reads it.
	isUnlocated := !l.isContainerNamespace(release.Namespace) && release.Kind != container.KindDocker
	entry := Entry{Offset: offset, ReleasedID: release.ID, Namespace: release.Namespace, Since: l.config.Loop.Now()}
	l.preserveForSnapshot(offset)
	l.lastNumber++
	l.records[offset] = record{
		Entry:                entry,
		number:               l.lastNumber,
		boot:                 release.Boot,
		isUnlocated:          isUnlocated,
		isUnseen:             isUnlocated && !l.started.Contains(offset),
		configurationTimeout: release.ConfigurationTimeout,
	}
	l.order = append(l.order, recordKey{l.lastNumber, offset})
	l.unreserved.Remove(offset)
	l.configured.Remove(offset)
	l.holds.AddHold(hold.Quarantined, offset)
}

func (l *List) isContainerNamespace(namespace container.Namespace) bool {
	return namespace.IsKnown() && !namespace.Matches(l.hostNamespace)
}

// IsVacant reports whether the container that returns to offset needs no further scan. That is so if its last
// holder's namespace has ended with an earlier boot, and a complete scan has missed the address. No request has got
// it since, so it is as unlikely to be on an interface as a free one. offset may be allocated or quarantined.
func (l *List) IsVacant(offset block.Offset, boot container.Boot, namespace container.Namespace) bool {
	return boot != l.config.GetBoot() && l.isContainerNamespace(namespace) &&
		l.unfound.Contains(offset) && l.records[offset].configurationTimeout == 0
}

// AddUnreserved quarantines offsets, which have just become free. They may be on an
// interface although they had no allocation, as a router's address is.
func (l *List) AddUnreserved(offsets *block.Set) {
	if l.requestScan == nil || offsets.IsEmpty() {
		return
	}
	l.holds.AddHolds(hold.Quarantined, offsets)
	l.unreserved.Or(&offsets.Bitmap)
	l.unreservedScanCount = l.scanCount
	for span := range offsets.Spans() {
		l.countUnscanned(l.holds.FindIndex(span.First), span.Count())
	}
	l.RequestScanIfNeeded()
}

// RecordAllocation must precede the hold.Allocated of offset, which ends its quarantine.
func (l *List) RecordAllocation(offset block.Offset) {
	if l.holds.HasHold(hold.Quarantined, offset) {
		l.preserveForSnapshot(offset)
		delete(l.records, offset)
		l.unreserved.Remove(offset)
		l.configured.Remove(offset)
	}
}

// RecordRequest follows each request that returns offset. Its container may be a new one, which no scan has seen.
func (l *List) RecordRequest(offset block.Offset) {
	l.started.Remove(offset)
	l.unrequested.Remove(offset)
	l.unfound.Remove(offset)
}

// ReplayPass records that the replayed release of offset had passed. The address still waits for the first scan.
func (l *List) ReplayPass(offset block.Offset, pass Pass) {
	if replayed, isFound := l.records[offset]; isFound && (pass == PassLogged || replayed.isUnlocated) {
		replayed.earlierPass = pass
		l.records[offset] = replayed
	}
}

// AwaitsFirstScan reports whether any free address may be on an interface, because no scan has been complete.
func (l *List) AwaitsFirstScan() bool { return l.awaitsFirstScan }

// IsConfigured returns the Entry.IsConfigured of offset.
func (l *List) IsConfigured(offset block.Offset) bool { return l.records[offset].IsConfigured }

// GetConfigured returns the offsets for which IsConfigured is true. The caller must not modify them.
func (l *List) GetConfigured() *block.Set { return &l.configured }

// FindStartingHolder returns the Entry.ReleasedID of offset, if that container may still configure the address.
func (l *List) FindStartingHolder(offset block.Offset) (id string, isStarting bool) {
	return l.records[offset].ReleasedID, l.records[offset].configurationTimeout > 0
}

// GetNamespace returns the Entry.Namespace of offset, if it was recorded during this boot.
func (l *List) GetNamespace(offset block.Offset) container.Namespace {
	if released := l.records[offset]; released.boot == l.config.GetBoot() {
		return released.Namespace
	}
	return container.Namespace{}
}

// CountUnsearched applies countMembers to the owned addresses that were replayed from the log and wait for a search.
func (l *List) CountUnsearched(countMembers func(*block.Set) int) int {
	if l.unsearched.IsEmpty() {
		return 0
	}
	return countMembers(l.unsearched.CopyIntersection(l.holds.GetOwned()))
}

// CollectUnowned returns the quarantined addresses that the host does not own, and may have on an interface. A replayed
// release may have passed and gone to a peer long ago, so it counts only if it is in reported or a scan has found it.
func (l *List) CollectUnowned(reported *block.Set) *block.Set {
	used, owned := block.NewSet(), l.holds.GetOwned()
	for _, offset := range l.holds.GetHeld(hold.Quarantined).CopyDifference(owned).ToArray() {
		quarantined, hasRecord := l.records[offset]
		isRecent := quarantined.number > l.lastReplayedNumber
		if hasRecord && (quarantined.IsConfigured || isRecent || reported.Contains(offset)) {
			used.Add(offset)
		}
	}
	// The log lacks the addresses that only a scan has found.
	if l.awaitsFirstScan {
		used.Or(&reported.Bitmap)
	}
	return used.CopyDifference(owned)
}

// RequestScanIfNeeded follows each change that lowers the number of free addresses.
func (l *List) RequestScanIfNeeded() {
	for _, pool := range l.unscanned {
		l.postScanRequest(pool.count > pool.index.CountFree(hold.TierDelayed)/urgentScanDivisor)
	}
}

func (l *List) countUnscanned(index *hold.Index, count int) {
	for position := range l.unscanned {
		if l.unscanned[position].index == index {
			l.unscanned[position].count += count
			return
		}
	}
	l.unscanned = append(l.unscanned, unscannedCount{index, count})
}

// RequestScanForShortage runs when no address of index is free. A quarantined one may have left its interface.
func (l *List) RequestScanForShortage(index *hold.Index) {
	if index.CountMembers(l.holds.GetHeld(hold.Quarantined)) > 0 {
		l.postScanRequest(true)
	}
}

// RequestScanOfNewEntries requests an urgent scan if an entry has had none.
func (l *List) RequestScanOfNewEntries() {
	if len(l.unscanned) > 0 {
		l.postScanRequest(true)
	}
}

func (l *List) postScanRequest(isUrgent bool) {
	if becomesUrgent := isUrgent && !l.isUrgent; !l.isRequested || becomesUrgent {
		l.isRequested, l.isUrgent = true, isUrgent
		l.config.Loop.Post(func() { l.requestScan(isUrgent) })
	}
}

// CheckInvariants returns an error if the records differ from the holds.
func (l *List) CheckInvariants() error {
	quarantined := l.holds.GetHeld(hold.Quarantined)
	if len(l.records)+l.unreserved.Count() != quarantined.Count() {
		return fmt.Errorf("quarantine: %d offsets are held, but %d have a record and %d are unreserved",
			quarantined.Count(), len(l.records), l.unreserved.Count())
	}
	if allocated := quarantined.CopyIntersection(l.holds.GetHeld(hold.Allocated)); !allocated.IsEmpty() {
		return fmt.Errorf("quarantine: the offsets %.200s are also allocated", allocated)
	}
	return nil
}
