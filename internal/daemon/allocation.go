package daemon

import (
	"errors"
	"net/netip"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/supply"
)

// deadlineMargin is how long after a request's deadline its caller stops waiting
// for the event loop. With supply.RequestTimeout it stays under 2 s.
const deadlineMargin = 100 * time.Millisecond

// allocate durably assigns requested to id, or any address if requested is zero.
// With free space it runs entirely on the caller's goroutine.
func (i *instance) allocate(id string, requested netip.Addr) (reply api.Allocation, err error) {
	arrival := i.loop.Now()
	defer func() { i.metrics.recordAllocation(i.loop.Now()-arrival, reply.Waited, err) }()
	request := supply.Request{ID: id, IsClaim: requested.IsValid(), Deadline: arrival + supply.RequestTimeout}
	if request.IsClaim {
		if request.Offset, err = i.convertAddress(requested); err != nil {
			return api.Allocation{}, err
		}
	}
	hasWaited := !isClosed(i.verified)
	if err := i.awaitVerification(); err != nil {
		return api.Allocation{}, err
	}
	var allocation allocator.Allocation
	if request.IsClaim {
		allocation, err = i.node.Allocator.Claim(id, request.Offset)
	} else {
		allocation, err = i.node.Allocator.Allocate(id)
	}
	if node.NeedsEnqueue(err) {
		hasWaited = true
		allocation, err = i.awaitSupply(request, err)
	}
	if err != nil {
		return api.Allocation{}, convertAllocatorError(err)
	}
	if err := i.syncLog(allocation.Sequence); err != nil {
		i.rollBackAllocation(allocation)
		return api.Allocation{}, err
	}
	reply = i.describeAllocation(allocation)
	reply.Waited = hasWaited
	return reply, nil
}

// awaitSupply queues a request that the allocator refused with localErr. It
// returns localErr if the event loop misses the request's deadline.
func (i *instance) awaitSupply(request supply.Request, localErr error) (allocator.Allocation, error) {
	if err := i.store.Err(); err != nil {
		return allocator.Allocation{}, convertStorageError(err)
	}
	type outcome struct {
		allocation allocator.Allocation
		err        error
	}
	// finished is unbuffered, so that an allocation is either received or rolled back.
	finished, cancelled := make(chan outcome), make(chan struct{})
	defer close(cancelled)
	request.Done = func(allocation allocator.Allocation, err error) {
		go func() {
			select {
			case finished <- outcome{allocation, err}:
			case <-cancelled:
				i.rollBackAllocation(allocation)
			}
		}()
	}
	i.loop.Post(func() {
		if !isClosed(cancelled) {
			i.node.Enqueue(request)
		}
	})
	select {
	case result := <-finished:
		return result.allocation, result.err
	case <-i.loop.Stopped():
		return allocator.Allocation{}, errInstanceStopped
	case <-time.After(request.Deadline + deadlineMargin - i.loop.Now()):
		return allocator.Allocation{}, api.NewError(convertAllocatorError(localErr).Code,
			"%v, and it is too busy to ask its peers within %s; check the host's load and retry", localErr, supply.RequestTimeout)
	}
}

// rollBackAllocation releases an allocation that its creator was not told about,
// unless another request has returned it since.
func (i *instance) rollBackAllocation(allocation allocator.Allocation) {
	if allocation.IsNew {
		i.node.Allocator.ReleaseIfUnchanged(allocation.ID, allocation.Revision)
	}
}

// release durably frees the address of id. If the sync fails, the release
// remains in memory and is saved when the disk recovers, so nothing leaks.
func (i *instance) release(id string) (err error) {
	defer func() { i.metrics.recordRelease(err) }()
	if isClosed(i.stale) {
		return errInstanceStopped
	}
	i.abandoned.removeAllocation(id)
	sequence, _ := i.node.Allocator.Release(id)
	return i.syncLog(sequence)
}

func (i *instance) getAllocation(id string) (api.Allocation, error) {
	if err := i.awaitVerification(); err != nil {
		return api.Allocation{}, err
	}
	allocation, found := i.node.Allocator.LookupID(id)
	if !found {
		return api.Allocation{}, api.NewError(api.NotFound, "%q holds no address on this host", id)
	}
	return i.describeAllocation(allocation), i.syncLog(allocation.Sequence)
}

func (i *instance) listAllocations() (api.AllocationList, error) {
	if err := i.awaitVerification(); err != nil {
		return api.AllocationList{}, err
	}
	allocations, sequence := i.node.Allocator.ListAllocations()
	list := api.AllocationList{Allocations: make([]api.Allocation, len(allocations))}
	for index, allocation := range allocations {
		list.Allocations[index] = i.describeAllocation(allocation)
	}
	return list, i.syncLog(sequence)
}

func (i *instance) syncLog(sequence uint64) error { return convertStorageError(i.store.Sync(sequence)) }

func (i *instance) describeAllocation(allocation allocator.Allocation) api.Allocation {
	addresses := &i.config.Block
	return api.Allocation{ID: allocation.ID, Address: addresses.ToAddress(allocation.Offset), PrefixLength: addresses.Prefix.Bits(), Gateway: addresses.Gateway}
}

func (i *instance) convertAddress(address netip.Addr) (block.Offset, error) {
	offset, isInside := i.config.Block.ToOffset(address)
	if !isInside {
		return 0, api.NewError(api.InvalidRequest, "address %s is outside the cluster's block %s", address, i.config.Block.Prefix)
	}
	return offset, nil
}

func convertAllocatorError(err error) *api.Error {
	failure := api.ConvertError(err)
	switch {
	case errors.Is(err, allocator.ErrAddressInUse), errors.Is(err, allocator.ErrIDInUse):
		failure.Code = api.AddressInUse
	case errors.Is(err, allocator.ErrNoSpace), errors.Is(err, allocator.ErrNotOwned):
		failure.Code = api.NoSpace
	case errors.Is(err, allocator.ErrNotReady):
		failure.Code = api.NotReady
	case errors.Is(err, allocator.ErrReserved):
		failure.Code = api.InvalidRequest
	}
	return failure
}

func convertStorageError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, storage.ErrClosed):
		return errInstanceStopped
	default:
		return api.NewError(api.StorageFailed, "%v; free space on the disk or repair it, then retry: the daemon recovers without a restart", err)
	}
}
