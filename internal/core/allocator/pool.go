package allocator

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hold"
)

// Errors of Allocate that only a change of the plan or of the request ends.
var (
	// ErrPoolRefused means that the plan does not let a request use its pool, or that its address is in another pool.
	ErrPoolRefused = errors.New("the request does not match the cluster's pools")
	// ErrPoolPending means that the request needs a range whose addition has not been confirmed.
	ErrPoolPending = errors.New("the pool is not ready")
)

// poolState is the allocator's part of the state of one pool. The allocator has one for block.DefaultPool,
// and for each other pool of the plan that a request or a PoolView has used.
type poolState struct {
	name         string
	index        *hold.Index
	packing      packing
	watch        watch
	createdCount uint64
}

// SetSite sets the site of the host, which decides the pools that it may allocate from.
func (a *Allocator) SetSite(site string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.site = site
}

// getPool returns the state of the pool with name, or nil if the plan lacks that pool.
func (a *Allocator) getPool(name string) *poolState {
	for _, pool := range a.pools {
		if pool.name == name {
			return pool
		}
	}
	index := a.holds.GetIndex(name)
	if index == nil {
		return nil
	}
	a.pools = append(a.pools, &poolState{name: name, index: index})
	return a.pools[len(a.pools)-1]
}

// applyPools follows a change of the plan. It fires the watches, because a waiting request may have lost its pool.
func (a *Allocator) applyPools(previous, plan *block.Plan) {
	if len(plan.Pools) == 0 && (previous == nil || len(previous.Pools) == 0) {
		return
	}
	a.holds.SetPools(plan)
	a.fireWatches()
	a.pools = slices.DeleteFunc(a.pools, func(pool *poolState) bool { return a.holds.GetIndex(pool.name) == nil })
}

// checkPool returns an error unless the plan lets this host allocate from the pool with name.
func (a *Allocator) checkPool(name string) error {
	if name == block.DefaultPool {
		return nil
	}
	switch pool := a.Plan().FindPool(name); {
	case pool == nil:
		return advice.CauseUnknownPool.Errorf("%w: there is no pool %q", ErrPoolRefused, name)
	case !pool.PermitsSite(a.site):
		return fmt.Errorf("%w: pool %q is for site %q, and this host is in site %q", ErrPoolRefused, name, pool.Site, a.site)
	case pool.HasState(block.RangeActive):
		return nil
	default:
		return explainChangingRange(pool, pool.Ranges[0])
	}
}

// checkNamedPool returns an error unless the address of a named request is in the request's pool.
func (a *Allocator) checkNamedPool(request Request) error {
	if request.SkipsPoolCheck || request.isImport() {
		return nil
	}
	if err := a.checkPool(request.Pool); err != nil {
		return err
	}
	address := a.Plan().ToAddress(request.Offset)
	switch pool, listed := a.Plan().LookupPool(request.Offset); {
	case pool == nil && request.Pool == block.DefaultPool:
		return nil
	case pool == nil:
		return fmt.Errorf("%w: %s is outside pool %q", ErrPoolRefused, address, request.Pool)
	case pool.Name != request.Pool:
		return fmt.Errorf("%w: %s is in pool %q, but the request is for pool %q",
			ErrPoolRefused, address, pool.Name, block.FormatPoolName(request.Pool))
	case listed.State != block.RangeActive:
		return explainChangingRange(pool, listed)
	default:
		return nil
	}
}

// isImport reports whether the container already has its address, and names no pool.
// It may be in any pool, because a refusal would only keep the allocator from recording it.
func (r Request) isImport() bool { return r.IsConfigured && r.Pool == block.DefaultPool }

func explainChangingRange(pool *block.Pool, listed block.PoolRange) error {
	if listed.State == block.RangeDraining {
		return fmt.Errorf("%w: cidr %s of pool %q is being removed", ErrPoolRefused, listed.Prefix, pool.Name)
	}
	return advice.CausePoolUnfinished.Errorf("%w: cidr %s of pool %q is pending", ErrPoolPending, listed.Prefix, pool.Name)
}

// matchPool returns an error unless a repeated request may have the address of allocation. A container
// that had its address before that became a pool's may ask without the pool, or join the pool.
func (a *Allocator) matchPool(allocation *Allocation, request Request) error {
	if allocation.Pool == request.Pool || request.isImport() {
		return nil
	}
	request.Offset, request.IsConfigured = allocation.Offset, false
	if allocation.Pool != block.DefaultPool || a.checkNamedPool(request) != nil {
		return fmt.Errorf("%w: %q holds %s from pool %q, but the request is for pool %q; release the ID first",
			ErrIDInUse, allocation.ID, a.Plan().ToAddress(allocation.Offset),
			block.FormatPoolName(allocation.Pool), block.FormatPoolName(request.Pool))
	}
	a.recordPool(allocation, request.Pool)
	return nil
}

func (a *Allocator) recordPool(allocation *Allocation, name string) {
	allocation.Pool = name
	a.logAttributes(allocation)
	allocation.Sequence = a.lastSequence
}

// CollectPoolAllocations returns the addresses that requests for the pool with name have got.
// Those of block.DefaultPool include the ones that have become a pool's since.
// It includes those that a reload may still take back despite the plan.
func (a *Allocator) CollectPoolAllocations(name string) *block.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var offsets block.Set
	for offset, allocation := range a.byOffset {
		if allocation.Pool == name {
			offsets.Add(offset)
		}
	}
	a.addReloadable(&offsets, func(former *formerHolder) bool { return former.Pool == name })
	return &offsets
}

// HasPoolAllocation reports whether CollectPoolAllocations would return an allocated address.
func (a *Allocator) HasPoolAllocation(name string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pool := a.getPool(name)
	if pool == nil {
		return false
	}
	return slices.ContainsFunc(pool.index.CopyMembers(a.holds.GetHeld(hold.Allocated)).ToArray(), func(offset block.Offset) bool {
		return a.byOffset[offset].Pool == name
	})
}

// PoolView is the allocator as far as it concerns the addresses of one pool. It is empty while the plan lacks the pool.
type PoolView struct {
	allocator *Allocator
	name      string
}

// ViewPool returns the view of the pool with name, which may be block.DefaultPool.
func (a *Allocator) ViewPool(name string) PoolView { return PoolView{a, name} }

// CheckUsable returns an error unless the plan lets this host allocate from the pool.
func (v PoolView) CheckUsable() error {
	v.allocator.mutex.Lock()
	defer v.allocator.mutex.Unlock()
	return v.allocator.checkPool(v.name)
}

// Size returns the number of the pool's addresses in the whole cluster, reserved ones included.
func (v PoolView) Size() (size uint32) {
	plan := v.allocator.Plan()
	for _, pool := range plan.Pools {
		for _, listed := range pool.Ranges {
			if span, _ := plan.ToSpan(listed.Prefix); v.name == pool.Name || v.name == block.DefaultPool {
				size += uint32(span.Count())
			}
		}
	}
	if v.name == block.DefaultPool {
		return plan.Size() - size
	}
	return size
}

// CopySpace is Allocator.CopySpace for the pool.
func (v PoolView) CopySpace() Space {
	a := v.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pool := a.getPool(v.name)
	if pool == nil {
		return a.copySpace(func(*block.Set) *block.Set { return block.NewSet() }, new(hold.Index).GetFree)
	}
	return a.copySpace(pool.index.CopyMembers, func(tier hold.Tier) *block.Set { return pool.index.GetFree(tier).Copy() })
}

// Counts is Allocator.Counts for the pool.
func (v PoolView) Counts() Counts {
	a := v.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pool := a.getPool(v.name)
	if pool == nil {
		return Counts{}
	}
	return a.countSpace(pool.index.CountMembers, pool.index.CountFree, pool.createdCount)
}

// WatchFreeCount posts callback to the event loop, once, as soon as the pool's count of ready and
// delayed addresses is below minFree or above maxFree, or is 0 while its other free addresses appear or end.
// It replaces the pool's previous watch.
func (v PoolView) WatchFreeCount(minFree, maxFree int, callback func()) {
	a := v.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if pool := a.getPool(v.name); pool != nil {
		pool.watch = watch{minFree, maxFree, pool.index.CountFree(hold.TierPinned) > 0, callback}
		a.checkWatches()
	}
}

type watch struct {
	minFree, maxFree int
	// hasAnyFree includes the deferred and pinned addresses.
	hasAnyFree bool
	callback   func()
}

func (a *Allocator) checkWatches() {
	for _, pool := range a.pools {
		if pool.watch.callback == nil {
			continue
		}
		freeCount := pool.index.CountFree(hold.TierDelayed)
		hasLastResortChanged := freeCount == 0 && (pool.index.CountFree(hold.TierPinned) > 0) != pool.watch.hasAnyFree
		if freeCount < pool.watch.minFree || freeCount > pool.watch.maxFree || hasLastResortChanged {
			a.fireWatch(pool)
		}
	}
}

func (a *Allocator) fireWatches() {
	for _, pool := range a.pools {
		if pool.watch.callback != nil {
			a.fireWatch(pool)
		}
	}
}

func (a *Allocator) fireWatch(pool *poolState) {
	a.loop.Post(pool.watch.callback)
	pool.watch.callback = nil
}
