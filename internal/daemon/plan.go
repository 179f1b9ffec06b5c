package daemon

import (
	"errors"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/command"
)

func (i *instance) changePlan(request api.PlanChange) (api.PlanChangeResult, error) {
	change, err := convertPlanChange(request)
	if err != nil {
		return api.PlanChangeResult{}, api.NewError(api.InvalidRequest, "%v", err)
	}
	return runCommand(i, i.commands.ChangePlan, command.PlanRequest{Cancellation: request.Cancellation, Change: change, AllowsRouted: request.AllowsRouted, SkipsSilent: request.SkipsSilent})
}

func convertPlanChange(request api.PlanChange) (change block.Change, err error) {
	change = block.Change{IPv6Prefix: request.IPv6Prefix, Unreserved: request.Unreserved}
	if request.Reserved != nil {
		if request.Reserved.IsShared {
			return change, errors.New("a request cannot set the field `shared` of `reserve`")
		}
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
