package daemon

import (
	"errors"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/protocol/view"
)

// changePlan returns once the local plan includes the change. For a reservation
// it also waits until no host can allocate from it.
func (i *instance) changePlan(request api.PlanChange) (api.PlanChangeResult, error) {
	change, err := convertPlanChange(request)
	if err != nil {
		return api.PlanChangeResult{}, api.NewError(api.InvalidRequest, "%v", err)
	}
	result, err := runOperation(i, func(done func(api.PlanChangeResult, error)) {
		i.auditor.CheckChange(change, func(err error) {
			if err != nil {
				done(api.PlanChangeResult{}, err)
				return
			}
			i.node.Planner.RequestChange(change, func(err error) {
				done(api.PlanChangeResult{Plan: view.DescribePlan(i.node.Replica), Holders: []api.ReservedHolder{}}, err)
			})
		})
	})
	if errors.Is(err, planning.ErrInvalidChange) {
		return result, api.NewError(api.InvalidRequest, "%v", err)
	}
	if err != nil || change.Reserved == nil {
		return result, err
	}
	return awaitLoop(i, operationTimeout, func(done func(api.PlanChangeResult, error)) {
		i.auditor.ConfirmReservation(*change.Reserved, func(heldCount int, holders []api.ReservedHolder, err error) {
			result.HeldCount, result.Holders = heldCount, append(result.Holders, holders...)
			done(result, err)
		})
	})
}

func convertPlanChange(request api.PlanChange) (change block.Change, err error) {
	change = block.Change{IPv6Prefix: request.IPv6Prefix, Unreserved: request.Unreserved}
	if request.Reserved != nil {
		change.Reserved = &block.Reservation{Prefix: request.Reserved.CIDR, IsStatic: request.Reserved.IsStatic}
	}
	if request.AddedBlock != nil {
		change.AddedBlock = &block.Block{}
		*change.AddedBlock, err = block.New(request.AddedBlock.CIDR, request.AddedBlock.Gateway, request.AddedBlock.Exclusions)
	}
	setCount := 0
	for _, isSet := range []bool{request.AddedBlock != nil, request.IPv6Prefix.IsValid(), request.Reserved != nil, request.Unreserved.IsValid()} {
		if isSet {
			setCount++
		}
	}
	if setCount != 1 {
		err = errors.New(`the body needs exactly one of "add_block", "enable_ipv6", "reserve" and "unreserve"`)
	}
	return change, err
}
