package docker

import (
	"net/netip"
	"slices"
	"sync"
)

// creationState tells an --aux-address from a container's --ip, whose requests are equal.
// Docker requests the former before it lists the network, and the latter afterwards.
// In doubt a request counts as a container's, which never gets a reserved address.
type creationState struct {
	// creationByID maps the PoolID of each network that may be in creation to its creation.
	creationByID sync.Map
}

type creation struct {
	// earlierIDs holds the networks that existed at the RequestPool.
	earlierIDs []string
	// auxiliary holds the addresses that have been requested since.
	auxiliary []netip.Addr
}

func (s *creationState) beginCreation(poolID string, host Host) {
	if ids, err := host.ListNetworkIDs(netip.Prefix{}, nil); err == nil {
		s.creationByID.Store(poolID, creation{earlierIDs: ids})
	}
}

func (s *creationState) endCreation(poolID string) { s.creationByID.Delete(poolID) }

// isCreating reports whether Docker has listed no new network that can be the one of poolID,
// whose pool is subnet. If so, it records address as an auxiliary one.
func (s *creationState) isCreating(poolID string, subnet netip.Prefix, address netip.Addr, host Host) bool {
	stored, _ := s.creationByID.Load(poolID)
	pending, found := stored.(creation)
	if !found {
		return false
	}
	ids, err := host.ListNetworkIDs(subnet, pending.auxiliary)
	if err != nil || slices.ContainsFunc(ids, func(id string) bool { return !slices.Contains(pending.earlierIDs, id) }) {
		return false
	}
	pending.auxiliary = append(slices.Clip(pending.auxiliary), address)
	s.creationByID.Store(poolID, pending)
	return true
}
