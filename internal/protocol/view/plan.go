package view

import (
	"errors"
	"fmt"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
)

// DescribePlan returns the address plan of state.
func DescribePlan(state *replica.Replica) api.Plan {
	plan := state.Plan()
	result := api.Plan{IPv6Prefix: plan.IPv6Prefix, Reservations: []api.Reservation{}, Pools: DescribePools(plan)}
	if deciding := state.Epoch(plan.Domain); deciding != nil {
		result.DecidingSite = deciding.Site
	}
	for _, entry := range plan.Entries {
		described := api.Block{CIDR: entry.Block.Prefix, Gateway: entry.Block.Gateway}
		for _, span := range entry.Block.Reserved {
			described.Exclusions = append(described.Exclusions, block.NewPlan(entry.Block).ToPrefixes(span)...)
		}
		result.Blocks = append(result.Blocks, described)
	}
	for _, reservation := range plan.ListReservations() {
		result.Reservations = append(result.Reservations, api.Reservation{CIDR: reservation.Prefix, IsStatic: reservation.IsStatic, IsShared: reservation.IsShared})
	}
	return result
}

// ConvertPlanChange validates request, and returns the change that it asks for.
func ConvertPlanChange(request api.PlanChange) (change block.Change, err error) {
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
