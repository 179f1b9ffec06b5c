package docker

import (
	"slices"
	"sync"
)

// creationState tells an --aux-address from a container's --ip, whose requests are equal.
// Docker requests the former before it lists the network, and the latter afterwards.
// In doubt a request counts as a container's, which never gets a reserved address.
type creationState struct {
	// networkIDs maps the PoolID of each network that may be in creation to the []string
	// of the networks that existed at its RequestPool.
	networkIDs sync.Map
}

func (s *creationState) beginCreation(poolID string, host Host) {
	if ids, err := host.ListNetworkIDs(); err == nil {
		s.networkIDs.Store(poolID, ids)
	}
}

func (s *creationState) endCreation(poolID string) { s.networkIDs.Delete(poolID) }

// isCreating reports whether Docker has listed no new network since the RequestPool of poolID.
func (s *creationState) isCreating(poolID string, host Host) bool {
	stored, _ := s.networkIDs.Load(poolID)
	earlierIDs, found := stored.([]string)
	if !found {
		return false
	}
	ids, err := host.ListNetworkIDs()
	return err == nil && !slices.ContainsFunc(ids, func(id string) bool { return !slices.Contains(earlierIDs, id) })
}
