package request

import "ringlet/internal/core/allocator"

// Release durably frees the address of id, if it holds one, and supersedes the
// allocation requests for id that still wait. caller may be nil.
func (p *Path) Release(id string, caller Caller, done func(wasHeld bool, err error)) {
	var wasHeld bool
	p.commitForCaller(caller, func(local *allocator.Allocator) (sequence uint64, err error) {
		if err := p.node.CheckAllocationsComplete(); err != nil {
			return 0, err
		}
		lastNumber := p.rollback.lastNumber.Load()
		if isDisconnected(caller) {
			return 0, ErrDisconnected
		}
		p.rollback.supersedeRequests(id, lastNumber)
		for {
			// A caller disconnects before it sends its next request. So that request is
			// either noticed here, or changes the revision after the lookup.
			allocation, found := local.LookupID(id)
			if found && isDisconnected(caller) {
				return 0, ErrDisconnected
			}
			if sequence, wasHeld = local.ReleaseIfUnchanged(id, allocation.Revision); wasHeld || !found {
				return sequence, nil
			}
		}
	}, func(err error) { done(wasHeld, err) })
}

// ReleaseUnchanged durably frees those of allocations whose ID still has the same
// Revision, with one sync, and returns them.
func (p *Path) ReleaseUnchanged(allocations []allocator.Allocation, done func(released []allocator.Allocation, err error)) {
	var released []allocator.Allocation
	p.Commit(func(local *allocator.Allocator) (sequence uint64, err error) {
		for _, allocation := range allocations {
			var isReleased bool
			if sequence, isReleased = local.ReleaseIfUnchanged(allocation.ID, allocation.Revision); isReleased {
				released = append(released, allocation)
			}
		}
		return sequence, nil
	}, func(err error) { done(released, err) })
}
