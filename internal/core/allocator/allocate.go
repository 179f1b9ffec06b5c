package allocator

import (
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/hold"
)

// Request asks for an address for ID. The zero value of the other fields makes it an ordinary request for any address.
type Request struct {
	ID string
	// Pool is the only pool whose addresses the request accepts.
	Pool string

	// IsClaim makes it a named request, for the address at Offset.
	IsClaim bool
	Offset  block.Offset
	// IsStatic means that a starting container has chosen Offset. The allocation then pins it.
	IsStatic bool
	// IsConfigured means that the interface that has the address at Offset, or may hide it, is the one of ID.
	IsConfigured bool
	// SkipsPoolCheck is for a named request that only moves the address to this host.
	SkipsPoolCheck bool

	// Allowed, if not nil, limits an ordinary request.
	Allowed *block.Set
	// AcceptsDeferred lets an ordinary request use deferred addresses and expired pins while the host awaits grants.
	AcceptsDeferred bool
	// AcceptsPinned lets an ordinary request use every tier, because no reachable host has another address.
	AcceptsPinned bool
	// Name and Network are the container's attributes. An ordinary request prefers its address of an earlier boot.
	Name, Network string
	// Namespace is the container's. With it, a named request can complete a network reload.
	Namespace Namespace
	// AwaitsFormer permits a *FormerAddressError.
	AwaitsFormer bool
}

// Allocate returns the allocation of request.ID, and creates one if it has none.
func (a *Allocator) Allocate(request Request) (Allocation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	allocation := a.byID[request.ID]
	isNew := allocation == nil || (request.IsClaim && allocation.Offset != request.Offset)
	if isNew {
		offset, err := a.selectOffset(request)
		if err != nil {
			return Allocation{}, err
		}
		allocation = a.createAllocation(request, offset)
	} else {
		if err := a.matchPool(allocation, request); err != nil {
			return Allocation{}, err
		}
		a.markRequested(allocation)
	}
	if request.IsStatic && a.holds.IsOwned(allocation.Offset) && !a.holds.HasHold(hold.Pinned, allocation.Offset) {
		a.logPin(allocation.Offset)
		a.applyPin(allocation.Offset)
		allocation.Sequence = a.lastSequence
		a.postPinChange()
	}
	result := *allocation
	result.IsNew = isNew
	return result, nil
}

// selectOffset returns the address for a new allocation of request.
func (a *Allocator) selectOffset(request Request) (block.Offset, error) {
	switch {
	case request.IsClaim:
		return request.Offset, a.checkClaim(request)
	case a.mode != Open:
		return 0, ErrNotReady
	case a.quarantined.AwaitsFirstScan():
		return 0, errUnscanned
	}
	if err := a.checkPool(request.Pool); err != nil {
		return 0, err
	}
	pool := a.getPool(request.Pool)
	if offset, isFound, err := a.selectFormerOrFree(request, pool); isFound || err != nil {
		return offset, err
	}
	if request.Allowed == nil {
		a.quarantined.RequestScanForShortage(pool.index)
	} else if a.holds.GetHeld(hold.Quarantined).Intersects(&request.Allowed.Bitmap) {
		return 0, errOnlyQuarantined
	}
	return 0, ErrNoSpace
}

// checkClaim returns an error unless a named request may have its address now.
func (a *Allocator) checkClaim(request Request) error {
	named := hold.NamedRequest{IsStatic: request.IsStatic, IsConfigured: request.IsConfigured}
	named.Waived = a.listWaivedHolds(request)
	request.SkipsPoolCheck = request.SkipsPoolCheck || slices.Contains(named.Waived, hold.PoolChange)
	reason, isRefused := a.holds.FindRefusal(request.Offset, named)
	existing, poolErr := a.byID[request.ID], a.checkNamedPool(request)
	switch {
	// A closed host may not have the cluster's plan yet.
	case poolErr != nil && a.mode != Closed:
		return poolErr
	// The other holds are the owner's business, and the caller obtains the address from it after ErrNotOwned.
	case isRefused && reason.GetRule().Named != hold.NamedIfConfigured:
		return a.explainHold(reason, request.Offset)
	case existing != nil:
		return fmt.Errorf("%w: %q holds %s", ErrIDInUse, existing.ID, a.Plan().ToAddress(existing.Offset))
	case a.mode == Closed:
		return ErrNotReady
	case !a.holds.IsOwned(request.Offset):
		return ErrNotOwned
	case isRefused:
		return a.explainHold(reason, request.Offset)
	case a.quarantined.AwaitsFirstScan():
		return errUnscanned
	default:
		return nil
	}
}

func (a *Allocator) createAllocation(request Request, offset block.Offset) *Allocation {
	id := request.ID
	if a.byID[id] != nil || a.byOffset[offset] != nil || !a.holds.IsOwned(offset) {
		panic(fmt.Sprintf("allocator: ID %q has an allocation, or offset %d is allocated or not owned", id, offset))
	}
	if !request.IsStatic && a.holds.HasHold(hold.Pinned, offset) {
		a.postPinChange()
	}
	a.appendEntry(entryAssign, encodeAssignment(a.buffer[:0], id, offset))
	former := a.findReleasedFormer(request, offset)
	allocation := a.applyAssign(id, offset)
	if former != nil {
		allocation.IsReturning, allocation.returnedAt = true, a.selectReturnTime(former)
	}
	if request.Pool != block.DefaultPool {
		a.recordPool(allocation, request.Pool)
	}
	allocation.isUnreported = true
	a.createdCount++
	a.getPool(request.Pool).createdCount++
	a.quarantined.RequestScanIfNeeded()
	a.checkWatches()
	return allocation
}

// InheritAllocation records an allocation that an earlier state of this host has made, unless its ID or
// address has a holder. It adopts nothing, so the allocation is in ListUnowned until its owner grants the address.
func (a *Allocator) InheritAllocation(inherited Allocation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byID[inherited.ID] != nil || a.byOffset[inherited.Offset] != nil {
		return
	}
	a.appendEntry(entryAssign, encodeAssignment(a.buffer[:0], inherited.ID, inherited.Offset))
	allocation := a.applyAssign(inherited.ID, inherited.Offset)
	allocation.Attributes, allocation.Boot = inherited.Attributes, inherited.Boot
	allocation.Identity = a.selectIdentity(allocation)
	a.logAttributes(allocation)
	allocation.Sequence = a.lastSequence
	a.recordEvent(allocation, Held)
}

// applyAssign makes id the holder of offset. In a replay, it replaces any previous holder.
func (a *Allocator) applyAssign(id string, offset block.Offset) *Allocation {
	if previous := a.byOffset[offset]; previous != nil {
		delete(a.byID, previous.ID)
	}
	allocation := &Allocation{ID: id, Offset: offset, Boot: a.boot, Sequence: a.lastSequence}
	allocation.Kind = container.GetDefaultKind(id)
	a.byID[id], a.byOffset[offset] = allocation, allocation
	a.quarantined.RecordAllocation(offset)
	a.formers.removeOffset(offset)
	a.holds.AddHold(hold.Allocated, offset)
	a.markRequested(allocation)
	allocation.FirstRevision = allocation.Revision
	return allocation
}

func (a *Allocator) markRequested(allocation *Allocation) {
	a.quarantined.RecordRequest(allocation.Offset)
	allocation.Revision = a.lastRevision.Add(1)
	allocation.RequestedAt = a.loop.Now()
}
