package daemon

import (
	"errors"
	"fmt"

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
		reserved := request.Reserved
		if reserved.IsShared && !reserved.CIDR.IsSingleIP() {
			return change, fmt.Errorf("cidr %s has several addresses, but a shared reservation has one", reserved.CIDR)
		}
		change.Reserved = &block.Reservation{Prefix: reserved.CIDR, IsStatic: reserved.IsStatic || reserved.IsShared, IsShared: reserved.IsShared}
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
