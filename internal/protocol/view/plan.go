package view

import (
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
)

// DescribePlan returns the address plan of state.
func DescribePlan(state *replica.Replica) api.Plan {
	plan := state.Plan()
	result := api.Plan{IPv6Prefix: plan.IPv6Prefix, Reservations: []api.Reservation{}}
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
