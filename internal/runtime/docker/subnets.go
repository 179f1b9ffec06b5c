package docker

import (
	"net/netip"
	"slices"
	"strings"
	"sync"

	"ringlet/internal/core/block"
)

// subnetState finds the other IPv4 subnets of a network. Docker tries a network's next subnet
// only after an error that no remote driver can return, so it always names the first.
type subnetState struct {
	// poolsByID maps the PoolID of one network to its []pool.
	poolsByID sync.Map
}

// listPools returns the pools that may serve a request for any address of first, starting with it.
// Docker does not say which network asks, so these are the ones that all networks with first have.
func (s *subnetState) listPools(poolID string, first pool, host Host) []pool {
	if first.offsets == nil || !strings.Contains(poolID, poolIDSeparator) {
		return []pool{first}
	}
	stored, _ := s.poolsByID.Load(poolID)
	others, found := stored.([]pool)
	if !found {
		if networks, err := host.ListSubnets(); err == nil {
			others = selectSharedPools(host.Plan(), first, networks)
			s.poolsByID.Store(poolID, others)
		}
	}
	return append([]pool{first}, others...)
}

func selectSharedPools(plan *block.Plan, first pool, networks [][]netip.Prefix) (shared []pool) {
	networks = slices.DeleteFunc(networks, func(subnets []netip.Prefix) bool { return !slices.Contains(subnets, first.Prefix) })
	if len(networks) == 0 {
		return nil
	}
	for _, subnet := range networks[0] {
		isMissing := slices.ContainsFunc(networks, func(subnets []netip.Prefix) bool { return !slices.Contains(subnets, subnet) })
		if other, err := parsePool(plan, subnet.String()); err == nil && other.offsets != nil && subnet != first.Prefix && !isMissing {
			shared = append(shared, other)
		}
	}
	return shared
}

// mergeOffsets returns nil if pools have every offset of the plan.
func mergeOffsets(pools []pool) *block.Set {
	if len(pools) == 1 {
		return pools[0].offsets
	}
	var merged block.Set
	for _, member := range pools {
		merged.Or(&member.offsets.Bitmap)
	}
	return &merged
}
