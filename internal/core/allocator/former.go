package allocator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
)

// A runtime releases a container's address when the machine shuts down, or just before it restarts the container
// after a boot, or it replaces the container without a release. In each case the address remains that container's first
// choice until it has started in a later boot. That is only a choice among the addresses: it holds no free one back.

const (
	// formerRetention is how long after a release, or a restart of the daemon, a snapshot keeps the former holder.
	formerRetention = time.Hour
	// failedStartTimeout is how long after a container's first request in a boot its release counts as a failed start. No runtime reports a success.
	failedStartTimeout = 2 * time.Minute
)

type formerHolder struct {
	*Allocation
	key        container.ReturnKey
	releasedAt time.Duration
	// waived lists the holds that do not refuse a reload before reloadDeadline.
	waived         []hold.Reason
	reloadDeadline time.Duration
}

// hasFailedToReturn reports whether the release has ended a start that had got the address of an earlier boot.
func (f *formerHolder) hasFailedToReturn() bool {
	return f.IsReturning && f.releasedAt-f.returnedAt < failedStartTimeout
}

// selectReturnTime returns the returnedAt of a request that follows the allocation previous.
func (a *Allocator) selectReturnTime(previous *Allocation) time.Duration {
	if previous.Boot == a.boot {
		return previous.returnedAt
	}
	return a.loop.Now()
}

// formerHolders has the latest released allocation of each key, until its address is allocated again.
type formerHolders struct {
	byKey    map[container.ReturnKey]*formerHolder
	byOffset map[block.Offset]*formerHolder
	// unreturned has the CNI allocations that were of an earlier boot when the daemon started. It has nil for an ambiguous key.
	// It omits Docker's, whose later release would name only the address.
	unreturned map[container.ReturnKey]*Allocation
}

func (a *Allocation) buildReturnKey() container.ReturnKey {
	return container.BuildReturnKey(a.ID, a.Name, a.Network)
}

func (a *Allocator) indexUnreturned() {
	a.formers.unreturned = map[container.ReturnKey]*Allocation{}
	for _, allocation := range a.byOffset {
		key := allocation.buildReturnKey()
		if allocation.Boot == a.boot || allocation.Kind != container.KindCNI || key == (container.ReturnKey{}) {
			continue
		}
		if _, isAmbiguous := a.formers.unreturned[key]; isAmbiguous {
			allocation = nil
		}
		a.formers.unreturned[key] = allocation
	}
}

func (f *formerHolders) addRelease(allocation *Allocation, now time.Duration) {
	key := allocation.buildReturnKey()
	if key == (container.ReturnKey{}) {
		return
	}
	if f.byKey == nil {
		f.byKey, f.byOffset = map[container.ReturnKey]*formerHolder{}, map[block.Offset]*formerHolder{}
	}
	if earlier := f.byKey[key]; earlier != nil {
		f.removeOffset(earlier.Offset)
	}
	added := &formerHolder{Allocation: allocation, key: key, releasedAt: now}
	f.byKey[key], f.byOffset[allocation.Offset] = added, added
}

func (f *formerHolders) removeOffset(offset block.Offset) {
	if former := f.byOffset[offset]; former != nil {
		delete(f.byKey, former.key)
		delete(f.byOffset, offset)
	}
}

// FormerAddressError means that the address that the requester had before the boot waits for a scan.
type FormerAddressError struct{ Offset block.Offset }

func (e *FormerAddressError) Error() string {
	return fmt.Sprintf("the container's former address at offset %d waits for a scan", e.Offset)
}

// IsVacant reports whether allocation is of an earlier boot, and its container may have the address without another scan.
func (a *Allocator) IsVacant(allocation Allocation) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isVacant(&allocation)
}

func (a *Allocator) isVacant(allocation *Allocation) bool {
	return a.quarantined.IsVacant(allocation.Offset, allocation.Boot, allocation.Namespace)
}

// findFormer returns the allocation, released or vacant, whose address the container of request had in an earlier boot, or nil.
func (a *Allocator) findFormer(request Request) *Allocation {
	key := container.BuildReturnKey(request.ID, request.Name, request.Network)
	if held := a.formers.unreturned[key]; held != nil && a.byID[held.ID] == held && a.isVacant(held) {
		return held
	}
	former := a.formers.byKey[key]
	if former == nil && request.Name != "" {
		// An imported allocation has no name.
		former = a.formers.byKey[container.BuildReturnKey(request.ID, "", "")]
	}
	if former == nil || (former.Boot == a.boot && !former.hasFailedToReturn()) {
		return nil
	}
	return former.Allocation
}

// findReleasedFormer is findFormer for a released allocation of offset.
func (a *Allocator) findReleasedFormer(request Request, offset block.Offset) *Allocation {
	if former := a.formers.byOffset[offset]; former != nil && former.Allocation == a.findFormer(request) {
		return former.Allocation
	}
	return nil
}

// listWaivedHolds returns the holds that do not refuse a named request, because its container was the last holder.
func (a *Allocator) listWaivedHolds(request Request) []hold.Reason {
	if former := a.findReleasedFormer(request, request.Offset); former != nil && a.isVacant(former) {
		return []hold.Reason{hold.Quarantined}
	}
	return a.listReloadWaivers(request)
}

// isUsableExcept reports whether the host owns offset, and only holds of ignored keep it from every ordinary request.
func (a *Allocator) isUsableExcept(offset block.Offset, ignored ...hold.Reason) bool {
	for reason := range hold.ReasonCount {
		if reason.GetRule().Tier == hold.TierNever && !slices.Contains(ignored, reason) && a.holds.HasHold(reason, offset) {
			return false
		}
	}
	return a.holds.IsOwned(offset)
}

// selectFormerOrFree is selectFree, unless the former address of request is no riskier than that choice.
// If the container's earlier ID still holds that address, it releases that allocation.
func (a *Allocator) selectFormerOrFree(request Request, pool *poolState) (_ block.Offset, isFound bool, _ error) {
	offset, isFound := a.selectFree(request, pool)
	former := a.findFormer(request)
	switch {
	case former == nil, a.holds.FindIndex(former.Offset) != pool.index:
	case request.Allowed != nil && !request.Allowed.Contains(former.Offset):
	case !a.isUsableExcept(former.Offset, hold.Allocated, hold.Quarantined, hold.Cleanup):
	case a.holds.HasHold(hold.Deferred, former.Offset) && (!isFound || !a.holds.HasHold(hold.Deferred, offset)):
	case a.isUsableExcept(former.Offset), a.isVacant(former) && !a.holds.HasHold(hold.Cleanup, former.Offset):
		if a.byOffset[former.Offset] == former {
			a.releaseAllocation(former)
		}
		return former.Offset, true, nil
	case request.AwaitsFormer && a.holds.HasHold(hold.Quarantined, former.Offset) && !a.quarantined.IsConfigured(former.Offset):
		return 0, false, &FormerAddressError{former.Offset}
	}
	return offset, isFound, nil
}

// captureFormers drops the expired former holders, and returns the others.
func (a *Allocator) captureFormers() (formers []quarantine.Release) {
	for offset, former := range a.formers.byOffset {
		if !a.holds.IsOwned(offset) || a.loop.Now()-former.releasedAt > formerRetention {
			a.formers.removeOffset(offset)
			continue
		}
		attributes := Attributes{Name: former.Name, Network: former.Network, IsReturning: former.hasFailedToReturn()}
		formers = append(formers, quarantine.Release{Offset: offset, ID: former.ID, Boot: former.Boot, Attributes: attributes})
	}
	return formers
}

// addFormerNames gives each of quarantined, which is sorted by offset, the name of its former holder.
func addFormerNames(quarantined, formers []quarantine.Release) {
	for _, former := range formers {
		index, isFound := slices.BinarySearchFunc(quarantined, former.Offset, func(release quarantine.Release, offset block.Offset) int {
			return cmp.Compare(release.Offset, offset)
		})
		if isFound {
			quarantined[index].Name, quarantined[index].Network = former.Name, former.Network
			quarantined[index].IsReturning = former.IsReturning
		}
	}
}
