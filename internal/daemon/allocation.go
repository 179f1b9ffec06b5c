package daemon

import (
	"cmp"
	"errors"
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/scan"
)

// Allocate implements server.AllocationService.
func (d *Daemon) Allocate(id string, body api.AllocationRequest, caller server.Caller) (api.Allocation, error) {
	return d.current.Load().allocateAddress(id, body, caller)
}

// Release implements server.AllocationService.
func (d *Daemon) Release(id string, caller server.Caller) error {
	i := d.current.Load()
	scan.ProtectStartingContainer(i.node.Allocator, id, i.loop.Now())
	return convertRequestError(i.requests.Release(id, caller))
}

// GetAllocation implements server.AllocationService.
func (d *Daemon) GetAllocation(id string) (api.Allocation, error) {
	i := d.current.Load()
	allocations, err := i.requests.Lookup(request.SelectID(id))
	switch {
	case err != nil:
		return api.Allocation{}, convertRequestError(err)
	case len(allocations) == 0:
		return api.Allocation{}, api.NewError(api.NotFound, "%q holds no address on this host", id)
	}
	if err := i.node.Allocator.CheckOwned(allocations[0]); err != nil {
		return api.Allocation{}, convertRequestError(err)
	}
	return i.describeAllocation(allocations[0]), nil
}

// ListAllocations implements server.AllocationService.
func (d *Daemon) ListAllocations() (api.AllocationList, error) {
	i := d.current.Load()
	allocations, err := i.requests.Lookup(request.SelectAll)
	list := api.AllocationList{Allocations: make([]api.Allocation, len(allocations))}
	for index, allocation := range allocations {
		list.Allocations[index] = i.describeAllocation(allocation)
	}
	return list, convertRequestError(err)
}

// allocateAddress durably assigns the requested address to id, or else any.
func (i *instance) allocateAddress(id string, body api.AllocationRequest, caller request.Caller) (reply api.Allocation, err error) {
	allocation := request.Allocation{ID: id, IsClaim: body.Address != nil || body.IPv6Address != nil, IsConfigured: body.IsConfigured, Caller: caller}
	allocation.Name, allocation.Namespace = body.Name, allocator.Namespace(body.Namespace)
	allocation.Kind = container.SelectAPIKind(id, body.IsImported)
	if remote, isRemote := caller.(server.Caller); isRemote {
		allocation.AwaitDelivery = remote.AwaitDelivery
	}
	if allocation.IsClaim {
		if allocation.Offset, err = i.convertRequestedAddresses(body); err != nil && api.ConvertError(err).Code == api.NotReady {
			requestDriver{i}.Await(i.loop.Now()+refill.RequestTimeout, func(finish func()) { i.node.AwaitAdmission(func(error) { finish() }) }, func(error) {})
			allocation.Offset, err = i.convertRequestedAddresses(body)
		}
		if err != nil {
			i.metrics.recordAllocation(0, false, err)
			return reply, err
		}
	}
	result, err := i.allocateWithReplacement(allocation)
	if err != nil {
		return reply, convertRequestError(err)
	}
	i.runtimes.scanner.TrackNamespace(allocation.Namespace)
	reply = i.describeAllocation(result.Allocation)
	reply.Waited = result.HasWaited
	return reply, nil
}

func (i *instance) describeAllocation(allocation allocator.Allocation) api.Allocation {
	plan := i.node.Allocator.Plan()
	addresses := &plan.FindEntry(allocation.Offset).Block
	described := api.Allocation{
		ID: allocation.ID, Address: plan.ToAddress(allocation.Offset), PrefixLength: addresses.Prefix.Bits(), Gateway: addresses.Gateway,
		Attributes: api.Attributes{Name: allocation.Name, Namespace: api.Namespace(allocation.Namespace)},
	}
	if plan.IPv6Prefix.IsValid() {
		described.IPv6Address, described.IPv6PrefixLength, described.IPv6Gateway = plan.ToIPv6Address(allocation.Offset), plan.IPv6Prefix.Bits(), plan.GetIPv6Gateway()
	}
	return described
}

// convertRequestedAddresses requires body to name at least one address.
func (i *instance) convertRequestedAddresses(body api.AllocationRequest) (block.Offset, error) {
	offset, err := i.convertAddress(*cmp.Or(body.Address, body.IPv6Address))
	if err != nil || body.IPv6Address == nil {
		return offset, err
	}
	if _, err := i.convertAddress(*body.IPv6Address); err != nil {
		return 0, err
	}
	if plan := i.node.Allocator.Plan(); plan.ToIPv6Address(offset) != *body.IPv6Address {
		return 0, api.NewError(api.InvalidRequest, "the IPv6 address of %s is %s, not %s; request only one of them", plan.ToAddress(offset), plan.ToIPv6Address(offset), body.IPv6Address)
	}
	return offset, nil
}

func (i *instance) convertAddress(address netip.Addr) (block.Offset, error) {
	// A host opens its allocator only after it has received the plan, so the mode is read first.
	isClosed := i.node.Allocator.Mode() == allocator.Closed
	plan := i.node.Allocator.Plan()
	offset, isInside := plan.ToOffset(address)
	if !isInside && isClosed {
		return 0, api.NewError(api.NotReady, "address %s is outside %s, but the host is not serving, and may not have the cluster's address plan yet; see `ringlet status`",
			address, plan.FormatPrefixes())
	}
	if !isInside {
		return 0, api.NewError(api.InvalidRequest, "address %s is outside the cluster's block %s", address, plan.FormatPrefixes())
	}
	return offset, nil
}

// convertRequestError gives an error of package request its API code.
func convertRequestError(err error) error {
	if err == nil {
		return nil
	}
	failure := api.ConvertError(err)
	switch {
	case errors.Is(err, allocator.ErrAddressInUse), errors.Is(err, allocator.ErrIDInUse):
		failure.Code = api.AddressInUse
	case errors.Is(err, allocator.ErrNoSpace):
		failure.Code = api.NoSpace
	case errors.Is(err, allocator.ErrNotReady), errors.Is(err, allocator.ErrNotOwned),
		errors.Is(err, request.ErrLoopTimeout), errors.Is(err, request.ErrDisconnected), errors.Is(err, request.ErrSuperseded):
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
	case errors.Is(err, storage.ErrStalled):
		return api.NewError(api.StorageFailed, "%v; check the disk and the host's load, then retry: the daemon recovers without a restart", err)
	default:
		return api.NewError(api.StorageFailed, "%v; free space on the disk or repair it, then retry: the daemon recovers without a restart", err)
	}
}
