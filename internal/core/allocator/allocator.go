// Package allocator assigns the addresses that a host has adopted to containers, and logs each change.
// Package hold says which addresses it may use, and package quarantine when a released one is free again.
//
// It is the only protocol component that is safe for concurrent use. Requests
// call it directly, under its own mutex, so gossip, merges and snapshots on the
// event loop never delay an allocation. It appends to the log without waiting:
// the caller syncs the returned sequence number before it replies.
package allocator

import (
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
)

// The types that describe the holder of an Allocation.
type (
	Attributes = container.Attributes
	Boot       = container.Boot
	Namespace  = container.Namespace
)

// Mode selects the new allocations that are allowed. Repeated requests, lookups
// and releases work in every mode.
type Mode uint8

// The modes.
const (
	// Closed allows no new allocation.
	Closed Mode = iota
	// ClaimsOnly allows only requests for specific addresses.
	ClaimsOnly
	// Open allows all requests.
	Open
)

// Allocation is one address held by one container.
type Allocation struct {
	ID     string
	Offset block.Offset
	Attributes
	// Boot is the boot of the latest request.
	Boot Boot
	// Sequence must be durable in the log before the allocation is reported.
	Sequence uint64
	// Revision changes whenever the allocation is requested again. It is unique
	// within a process.
	Revision uint64
	// FirstRevision identifies the allocation among the earlier and later ones of its ID.
	FirstRevision uint64
	// RequestedAt is the loop time of the latest request, or of the restart.
	RequestedAt time.Duration
	// returnedAt, with IsReturning, is the loop time of the container's first request in this boot, or 0 after a restart.
	returnedAt time.Duration
	// IsNew is true only in the result of the call that created the allocation.
	IsNew bool
	// isUnreported is true from the creation until ReportAllocation has sent a reply.
	isUnreported bool
}

// Allocator holds a host's adopted addresses and its allocations.
type Allocator struct {
	// Quarantine shares the allocator's mutex.
	Quarantine *quarantine.Quarantine

	plan         atomic.Pointer[block.Plan]
	lastRevision atomic.Uint64
	loop         env.Loop
	log          env.Appender

	// mutex guards all later fields.
	mutex sync.Mutex
	mode  Mode
	boot  Boot
	site  string
	pools []*poolState
	// byID and byOffset have the same allocations, whose offsets are those of hold.Allocated.
	// The host owns those offsets, except after Revoke or InheritAllocation.
	byID        map[string]*Allocation
	byOffset    map[block.Offset]*Allocation
	holds       *hold.Table
	quarantined *quarantine.List
	deleteFlows FlowDeleter
	// listedHolders names the host that uses each offset of hold.ListedHolder.
	listedHolders map[block.Offset]string
	// requests has the offsets of hold.Requested.
	requests map[block.Offset]*pendingRequest
	pins     pinLifetimes
	// handlePinChange may be nil.
	handlePinChange func()
	// hasDeferral means that the host defers addresses, even if none of them is left.
	hasDeferral bool
	// awaitsGrants makes ordinary requests skip hold.TierDeferred.
	awaitsGrants bool
	formers      formerHolders

	lastSequence uint64
	buffer       []byte
	changes      changeCounter
	createdCount uint64
	history      history
}

// New returns a Closed allocator without addresses. A released address is not
// reused for reuseDelay while any other address is free.
func New(addresses block.Block, reuseDelay time.Duration, loop env.Loop, log env.Appender) *Allocator {
	a := &Allocator{
		loop:     loop,
		log:      log,
		byID:     make(map[string]*Allocation),
		byOffset: make(map[block.Offset]*Allocation),
		holds:    hold.NewTable(reuseDelay),
		requests: make(map[block.Offset]*pendingRequest),
	}
	a.Quarantine, a.quarantined = quarantine.New(quarantine.Config{
		Mutex: &a.mutex, Loop: loop, Holds: a.holds,
		GetBoot: func() Boot { return a.boot }, IsClosed: func() bool { return a.mode == Closed },
		LogPass: a.logPass, HandleScanEnd: a.checkWatches,
	})
	a.SetPlan(block.NewPlan(addresses))
	return a
}

// Mode returns the mode.
func (a *Allocator) Mode() Mode {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.mode
}

// SetMode changes the mode.
func (a *Allocator) SetMode(mode Mode) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.mode != mode {
		a.postModeChange()
	}
	a.mode = mode
}

// CloseIfEmpty atomically selects Closed if no address is allocated or quarantined,
// except the quarantined ones of ignored. It returns the count of those that are.
func (a *Allocator) CloseIfEmpty(ignored *block.Set) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	count := len(a.byID) + a.holds.GetHeld(hold.Quarantined).CopyDifference(ignored).Count()
	if count == 0 {
		a.mode = Closed
	}
	return count
}
