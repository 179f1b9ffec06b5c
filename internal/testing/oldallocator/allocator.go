// Package oldallocator is core/allocator of commit 4c224661, for a comparison.
//
// It is the only protocol component that is safe for concurrent use. Requests
// call it directly, under its own mutex, so gossip, merges and snapshots on the
// event loop never delay an allocation. It appends to the log without waiting:
// the caller syncs the returned sequence number before it replies.
package oldallocator

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

// Errors of Allocate and Claim.
var (
	// ErrNotReady means that the Mode forbids the request.
	ErrNotReady = errors.New("the host is not ready to allocate")
	// ErrNoSpace means that the host has no free address.
	ErrNoSpace = errors.New("the host has no free address")
	// ErrNotOwned means that the host has not adopted the requested address.
	ErrNotOwned = errors.New("the host does not own the address")
	// ErrAddressInUse means that another ID holds the requested address.
	ErrAddressInUse = errors.New("the address is in use")
	// ErrIDInUse means that the ID already holds a different address.
	ErrIDInUse = errors.New("the ID already holds another address")
	// ErrReserved means that the requested address is never allocated.
	ErrReserved = errors.New("the address is never allocated")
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
	// IsNew is true only in the result of the call that created the allocation.
	IsNew bool
}

// Allocator holds a host's adopted addresses and its allocations.
type Allocator struct {
	plan       atomic.Pointer[block.Plan]
	reuseDelay time.Duration
	loop       env.Loop
	log        env.Appender

	mutex    sync.Mutex
	mode     Mode
	history  history
	byID     map[string]*Allocation
	byOffset map[block.Offset]*Allocation
	// owned holds the adopted addresses, and held the allocated ones. held is a
	// subset of owned unless Revoke has been called.
	owned, held block.Set
	// unavailable holds the reserved and the static addresses of the plan, and the keys of listedHolders. They are never in free.
	unavailable block.Set
	// listedHolders is the argument of SetListedHolders.
	listedHolders map[block.Offset]string
	// static holds the static addresses of the plan, and pinned the owned ones whose latest holder requested them.
	static, pinned block.Set
	// requested holds the addresses that are pinned once the host adopts them.
	requested delayQueue
	// deferred holds the addresses of SetDeferred that have been neither allocated nor given up since.
	deferred    block.Set
	hasDeferral bool
	// retained holds the argument of SetRetained.
	retained block.Set

	free            freeList
	packing         packing
	lastSequence    uint64
	lastRevision    atomic.Uint64
	createdCount    uint64
	watch           watch
	changes         changeCounter
	buffer          []byte
	gated           gatedSet
	boot            Boot
	savesAttributes bool
	// observeRequest is the argument of SetRequestObserver.
	observeRequest func(id string)
}

// New returns a Closed allocator without addresses. A released address is not
// reused for reuseDelay while any other address is free.
func New(addresses block.Block, reuseDelay time.Duration, loop env.Loop, log env.Appender) *Allocator {
	a := &Allocator{
		reuseDelay: reuseDelay,
		loop:       loop,
		log:        log,
		byID:       make(map[string]*Allocation),
		byOffset:   make(map[block.Offset]*Allocation),
	}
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
	a.mode = mode
}

// CloseIfEmpty atomically selects Closed if no address is allocated or
// gated, except the gated ones of ignored. It returns the count of those that are.
func (a *Allocator) CloseIfEmpty(ignored *block.Set) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	count := len(a.byID) + a.gated.offsets.Count() - int(a.gated.offsets.AndCardinality(&ignored.Bitmap))
	if count == 0 {
		a.mode = Closed
	}
	return count
}

// Allocate returns the address that id holds, assigning one if it holds none:
// one whose reuse delay has ended, or else the least recently released. It never assigns a pinned one.
func (a *Allocator) Allocate(id string) (Allocation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing := a.byID[id]; existing != nil {
		return a.markRequested(existing), nil
	}
	if err := a.checkOpen(); err != nil {
		return Allocation{}, err
	}
	offset, found := a.selectNext()
	if !found {
		a.requestScanForShortage()
		return Allocation{}, ErrNoSpace
	}
	return a.createAllocation(id, offset), nil
}

func (a *Allocator) checkOpen() error {
	switch {
	case a.mode != Open:
		return ErrNotReady
	case a.gated.isUnscanned:
		return errUnscanned
	default:
		return nil
	}
}

// AllocateIn is Allocate for a caller that can use only the addresses of allowed.
func (a *Allocator) AllocateIn(id string, allowed *block.Set) (Allocation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing := a.byID[id]; existing != nil {
		return a.markRequested(existing), nil
	}
	if err := a.checkOpen(); err != nil {
		return Allocation{}, err
	}
	if offset, found := a.free.selectNextIn(allowed, a.loop.Now()); found {
		return a.createAllocation(id, offset), nil
	}
	if a.gated.offsets.Intersects(&allowed.Bitmap) {
		return Allocation{}, fmt.Errorf("%w, and has a released one, but %w while an interface may have it", ErrNoSpace, ErrGated)
	}
	return Allocation{}, ErrNoSpace
}

// Claim assigns the address at offset to id. It ignores the reuse delay.
func (a *Allocator) Claim(id string, offset block.Offset) (Allocation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.claimOffset(id, offset)
}

func (a *Allocator) claimOffset(id string, offset block.Offset) (Allocation, error) {
	existing, holder := a.byID[id], a.byOffset[offset]
	switch {
	case existing != nil && existing == holder:
		return a.markRequested(existing), nil
	case a.Plan().IsReserved(offset):
		return Allocation{}, a.explainReserved(offset)
	case holder != nil:
		return Allocation{}, fmt.Errorf("%w: %q holds %s", ErrAddressInUse, holder.ID, a.Plan().ToAddress(offset))
	case existing != nil:
		return Allocation{}, fmt.Errorf("%w: %q holds %s", ErrIDInUse, id, a.Plan().ToAddress(existing.Offset))
	case a.mode == Closed:
		return Allocation{}, ErrNotReady
	case !a.owned.Contains(offset):
		return Allocation{}, ErrNotOwned
	}
	if err := cmp.Or(a.checkListedHolder(id, offset), a.checkGate(id, offset)); err != nil {
		return Allocation{}, err
	}
	return a.createAllocation(id, offset), nil
}

// Release gates the address that id holds, if any. It returns the sequence
// number to sync before replying; for an unknown id that covers a concurrent
// release of the same id.
func (a *Allocator) Release(id string) (sequence uint64, released bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	existing := a.byID[id]
	if existing != nil {
		a.releaseAllocation(existing)
	}
	return a.lastSequence, existing != nil
}

// ReleaseIfUnchanged is Release, unless id has been requested again since the
// caller read revision. Garbage collection uses it, as does the rollback of an
// allocation whose sync failed.
func (a *Allocator) ReleaseIfUnchanged(id string, revision uint64) (sequence uint64, released bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	existing := a.byID[id]
	if existing == nil || existing.Revision != revision {
		return a.lastSequence, false
	}
	a.releaseAllocation(existing)
	return a.lastSequence, true
}

func (a *Allocator) createAllocation(id string, offset block.Offset) Allocation {
	a.appendEntry(entryAssign, encodeAssignment(a.buffer[:0], id, offset))
	result := a.applyAssign(id, offset)
	result.IsNew = true
	a.recordEvent(a.byOffset[offset], Allocated)
	a.createdCount++
	a.requestScanIfNeeded()
	a.checkWatch()
	return result
}

func (a *Allocator) releaseAllocation(allocation *Allocation) {
	a.appendEntry(entryRelease, encodeOffset(a.buffer[:0], allocation.Offset))
	a.applyRelease(allocation.Offset)
	a.recordEvent(allocation, Released)
	a.checkWatch()
}

// applyAssign makes id the holder of offset, replacing any previous holder.
func (a *Allocator) applyAssign(id string, offset block.Offset) Allocation {
	if previous := a.byOffset[offset]; previous != nil {
		delete(a.byID, previous.ID)
	}
	allocation := &Allocation{ID: id, Offset: offset, Boot: a.boot, Sequence: a.lastSequence, FirstRevision: a.lastRevision.Load() + 1}
	allocation.Kind = getDefaultKind(id)
	a.byID[id], a.byOffset[offset] = allocation, allocation
	a.held.Add(offset)
	a.pinned.Remove(offset)
	a.deferred.Remove(offset)
	a.gated.removeOffset(offset)
	a.free.removeOffset(offset)
	return a.markRequested(allocation)
}

// applyRelease removes the holder of offset, if any, and gates the address.
func (a *Allocator) applyRelease(offset block.Offset) {
	allocation := a.byOffset[offset]
	if allocation == nil {
		a.gateReleased(&Allocation{Offset: offset})
		return
	}
	delete(a.byID, allocation.ID)
	delete(a.byOffset, offset)
	a.held.Remove(offset)
	a.gateReleased(allocation)
}

// freeOffset starts the reuse delay of an address that is on no interface.
func (a *Allocator) freeOffset(offset block.Offset) {
	now, delays := a.loop.Now(), &a.free.withheld
	delays.removeExpired(now, nil)
	switch {
	case !a.owned.Contains(offset):
		return
	case a.unavailable.Contains(offset):
	case a.pinned.Contains(offset):
		a.free.pinned.Add(offset)
	case a.deferred.Contains(offset):
		a.free.deferred.Add(offset)
	default:
		a.free.removeOffset(offset)
		delays = &a.free.delayQueue
	}
	delays.addDelayed(offset, now+a.reuseDelay)
}

func (a *Allocator) markRequested(allocation *Allocation) Allocation {
	a.gated.started.Remove(allocation.Offset)
	a.gated.unrequested.Remove(allocation.Offset)
	allocation.Revision = a.lastRevision.Add(1)
	allocation.RequestedAt = a.loop.Now()
	if a.observeRequest != nil {
		a.observeRequest(allocation.ID)
	}
	return *allocation
}
