package view

import (
	"errors"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/verification"
)

// DescribeAllocation returns the API's form of allocation.
func DescribeAllocation(plan *block.Plan, allocation allocator.Allocation) api.Allocation {
	addresses := &plan.FindEntry(allocation.Offset).Block
	described := api.Allocation{
		ID: allocation.ID, Address: plan.ToAddress(allocation.Offset), PrefixLength: addresses.Prefix.Bits(), Gateway: addresses.Gateway,
		Pool:       allocation.Pool,
		Attributes: api.Attributes{Name: allocation.Name, Namespace: api.Namespace(allocation.Namespace)},
	}
	if plan.IPv6Prefix.IsValid() {
		described.IPv6Address, described.IPv6PrefixLength, described.IPv6Gateway = plan.ToIPv6Address(allocation.Offset), plan.IPv6Prefix.Bits(), plan.GetIPv6Gateway()
	}
	return described
}

// ConvertRequestError gives an error of package request its API code.
func ConvertRequestError(err error) error {
	if err == nil {
		return nil
	}
	failure := api.ConvertError(err)
	if errors.Is(err, verification.ErrPending) {
		failure.Cause = advice.CauseVerificationPending
	} else if errors.Is(err, request.ErrGrantPending) {
		failure.Cause = advice.CauseGrantPending
	}
	switch {
	case errors.Is(err, allocator.ErrAddressInUse), errors.Is(err, allocator.ErrIDInUse):
		failure.Code = api.AddressInUse
	case errors.Is(err, allocator.ErrNoSpace):
		failure.Code = api.NoSpace
	case errors.Is(err, allocator.ErrNotReady), errors.Is(err, allocator.ErrNotOwned), errors.Is(err, allocator.ErrPoolPending),
		errors.Is(err, request.ErrLoopTimeout), errors.Is(err, request.ErrDisconnected), errors.Is(err, request.ErrSuperseded):
		failure.Code = api.NotReady
	case errors.Is(err, allocator.ErrReserved), errors.Is(err, allocator.ErrPoolRefused):
		failure.Code = api.InvalidRequest
	}
	return failure
}
