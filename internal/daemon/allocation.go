package daemon

import (
	"cmp"
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/view"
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
	return view.ConvertRequestError(i.requests.Release(id, caller))
}

// GetAllocation implements server.AllocationService.
func (d *Daemon) GetAllocation(id string) (api.Allocation, error) {
	i := d.current.Load()
	allocations, err := i.requests.Lookup(request.SelectID(id))
	switch {
	case err != nil:
		return api.Allocation{}, view.ConvertRequestError(err)
	case len(allocations) == 0:
		return api.Allocation{}, api.NewError(api.NotFound, "%q holds no address on this host", id)
	}
	if err := i.node.Allocator.CheckOwned(allocations[0]); err != nil {
		return api.Allocation{}, view.ConvertRequestError(err)
	}
	return view.DescribeAllocation(i.node.Allocator.Plan(), allocations[0]), nil
}

// ListAllocations implements server.AllocationService.
func (d *Daemon) ListAllocations() (api.AllocationList, error) {
	i := d.current.Load()
	allocations, err := i.requests.Lookup(request.SelectAll)
	list := api.AllocationList{Allocations: make([]api.Allocation, len(allocations))}
	for index, allocation := range allocations {
		list.Allocations[index] = view.DescribeAllocation(i.node.Allocator.Plan(), allocation)
	}
	return list, view.ConvertRequestError(err)
}

// allocateAddress durably assigns the requested address to id, or else any.
func (i *instance) allocateAddress(id string, body api.AllocationRequest, caller request.Caller) (reply api.Allocation, err error) {
	allocation := request.Allocation{ID: id, IsClaim: body.Address != nil || body.IPv6Address != nil, IsConfigured: body.IsConfigured, Caller: caller}
	allocation.Name, allocation.Namespace = body.Name, allocator.Namespace(body.Namespace)
	allocation.PodUID, allocation.VacatedNamespace = body.PodUID, allocator.Namespace(body.VacatedNamespace)
	allocation.Kind = container.SelectAPIKind(id, body.IsImported)
	allocation.Pool, err = block.ParsePoolName(body.Pool)
	if err != nil {
		return reply, api.NewError(api.InvalidRequest, "%v", err)
	}
	if remote, isRemote := caller.(server.Caller); isRemote {
		allocation.AwaitDelivery = remote.AwaitDelivery
	}
	if allocation.IsClaim {
		if allocation.Offset, err = i.convertRequestedAddresses(body); err != nil && api.ConvertError(err).Code == api.NotReady {
			requestDriver{i}.Await(i.loop.Now()+refill.RequestTimeout, func(finish func()) { i.node.AwaitAdmission(func(error) { finish() }) }, func(error) {})
			allocation.Offset, err = i.convertRequestedAddresses(body)
		}
		if err != nil {
			i.metrics.RecordAllocation(0, false, err)
			i.history.Diagnoser.RecordStart(&allocation, request.Delays{}, err)
			return reply, err
		}
	}
	result, err := i.allocateWithReplacement(allocation)
	if err != nil {
		return reply, view.ConvertRequestError(err)
	}
	i.runtimes.scanner.TrackNamespace(allocation.Namespace)
	reply = view.DescribeAllocation(i.node.Allocator.Plan(), result.Allocation)
	reply.Waited = result.HasWaited
	if delays := result.Delays; body.IsTimed {
		reply.Timing = &api.Timing{
			TotalMicroseconds: delays.Total.Microseconds(), DiskMicroseconds: delays.Disk.Microseconds(),
			GateMicroseconds: delays.Gate.Microseconds(), PeersMicroseconds: delays.Peers.Microseconds(),
		}
	}
	return reply, nil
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
