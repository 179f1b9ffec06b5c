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
// after a boot. The allocator remembers the former holder of each such address, and prefers that address for
// the holder's first request in a later boot. That is only a choice among the free addresses: it holds none back.

// formerRetention is how long after a release, or a restart of the daemon, a snapshot keeps the former holder.
const formerRetention = time.Hour

type formerHolder struct {
	*Allocation
	key        container.ReturnKey
	releasedAt time.Duration
}

// formerHolders has the latest released allocation of each key, until its address is allocated again.
type formerHolders struct {
	byKey    map[container.ReturnKey]*formerHolder
	byOffset map[block.Offset]*formerHolder
}

func (f *formerHolders) addRelease(allocation *Allocation, now time.Duration) {
	key := container.BuildReturnKey(allocation.ID, allocation.Name, allocation.Network)
	if key == (container.ReturnKey{}) {
		return
	}
	if f.byKey == nil {
		f.byKey, f.byOffset = map[container.ReturnKey]*formerHolder{}, map[block.Offset]*formerHolder{}
	}
	if earlier := f.byKey[key]; earlier != nil {
		f.removeOffset(earlier.Offset)
	}
	added := &formerHolder{allocation, key, now}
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

// findFormerOffset returns the address that the container of an ordinary request had in an earlier boot.
func (a *Allocator) findFormerOffset(request Request) (_ block.Offset, isFound bool) {
	former := a.formers.byKey[container.BuildReturnKey(request.ID, request.Name, request.Network)]
	if former == nil && request.Name != "" {
		// An imported allocation has no name.
		former = a.formers.byKey[container.BuildReturnKey(request.ID, "", "")]
	}
	if former == nil || former.Boot == a.boot || (request.Allowed != nil && !request.Allowed.Contains(former.Offset)) {
		return 0, false
	}
	return former.Offset, true
}

// selectFormerOrFree is selectFree, unless the former address of request is no riskier than that choice.
func (a *Allocator) selectFormerOrFree(request Request, pool *poolState) (_ block.Offset, isFound bool, _ error) {
	offset, isFound := a.selectFree(request, pool)
	former, hasFormer := a.findFormerOffset(request)
	deferred := pool.index.GetFree(hold.TierDeferred)
	switch {
	case !hasFormer, a.holds.FindIndex(former) != pool.index:
	case pool.index.GetFree(hold.TierReady).Contains(former), pool.index.GetFree(hold.TierDelayed).Contains(former):
		return former, true, nil
	case isFound && deferred.Contains(offset) && deferred.Contains(former):
		return former, true, nil
	case request.AwaitsFormer && a.holds.HasHold(hold.Quarantined, former) && !a.quarantined.IsConfigured(former):
		return 0, false, &FormerAddressError{former}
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
		attributes := Attributes{Name: former.Name, Network: former.Network}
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
		}
	}
}
