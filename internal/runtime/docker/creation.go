package docker

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// creationIdleTimeout is how long a creation delays others after its latest call.
	// Docker sends no ReleasePool after a crash, nor after some errors.
	creationIdleTimeout = 10 * time.Second
	// creationWaitTimeout is below the 30 s after which Docker abandons a call.
	creationWaitTimeout  = 20 * time.Second
	creationPollInterval = 20 * time.Millisecond
)

// creationState tells an --aux-address from a container's --ip, whose requests are equal.
// Docker requests the former before it lists the network, and the latter afterwards.
// In doubt a request counts as a container's, which never gets a reserved address.
//
// The list has no PoolIDs, so only one network with a given subnet is in creation at a time.
type creationState struct {
	// admission is held from the check for other creations until the new one is recorded.
	admission sync.Mutex

	mutex sync.Mutex
	// creationByID maps the PoolID of each network that may be in creation to its creation.
	creationByID map[string]creation
}

type creation struct {
	subnet netip.Prefix
	// earlierIDs holds the networks that existed at the RequestPool.
	earlierIDs []string
	// networkCount exceeds 1 only for a PoolID that networks without --subnet share. Those have no
	// auxiliary addresses, and do not wait for each other, because Docker repeats their RequestPool.
	networkCount int
	// auxiliary holds the addresses that have been requested since.
	auxiliary []netip.Addr
	// activeAt is the end of the latest call, unless isReserving.
	activeAt    time.Time
	isReserving bool
}

// isListed reports whether Docker lists networkCount new networks that can be those of c.
func (c creation) isListed(host Host) (bool, error) {
	ids, err := host.ListNetworkIDs(c.subnet, c.auxiliary)
	newIDs := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(c.earlierIDs, id) })
	return len(newIDs) >= c.networkCount, err
}

// beginCreation returns once no other PoolID with subnet is in creation.
func (s *creationState) beginCreation(poolID string, subnet netip.Prefix, host Host) error {
	for startTime := time.Now(); !s.tryBeginCreation(poolID, subnet, host); time.Sleep(creationPollInterval) {
		if time.Since(startTime) > creationWaitTimeout {
			return fmt.Errorf("another network with the subnet %s is still being created; run the docker command again", subnet)
		}
	}
	return nil
}

func (s *creationState) tryBeginCreation(poolID string, subnet netip.Prefix, host Host) (isAdmitted bool) {
	s.admission.Lock()
	defer s.admission.Unlock()
	isJoining := false
	for otherID, other := range s.selectActive(subnet) {
		switch isListed, err := other.isListed(host); {
		case err != nil:
			return true
		case isListed:
			s.endCreation(otherID)
		case otherID != poolID:
			return false
		default:
			isJoining = true
		}
	}
	if isJoining && s.updateCreation(poolID, func(shared *creation) { shared.networkCount++ }) {
		return true
	}
	if ids, err := host.ListNetworkIDs(netip.Prefix{}, nil); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.creationByID[poolID] = creation{subnet: subnet, earlierIDs: ids, networkCount: 1, activeAt: time.Now()}
	}
	return true
}

// selectActive returns the creations with subnet that have not been idle for creationIdleTimeout.
func (s *creationState) selectActive(subnet netip.Prefix) map[string]creation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active := map[string]creation{}
	for poolID, pending := range s.creationByID {
		if pending.subnet == subnet && (pending.isReserving || time.Since(pending.activeAt) < creationIdleTimeout) {
			active[poolID] = pending
		}
	}
	return active
}

// updateCreation records a call for the creation of poolID, and reports whether there is one.
func (s *creationState) updateCreation(poolID string, update func(*creation)) (found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending, found := s.creationByID[poolID]
	if !found {
		return false
	}
	update(&pending)
	pending.activeAt = time.Now()
	if s.creationByID[poolID] = pending; pending.networkCount == 0 {
		delete(s.creationByID, poolID)
	}
	return true
}

func (s *creationState) endCreation(poolID string) {
	s.updateCreation(poolID, func(pending *creation) { pending.networkCount = 0 })
}

func (s *creationState) recordPoolRelease(poolID string) {
	s.updateCreation(poolID, func(pending *creation) { pending.networkCount-- })
}

// reserveIfCreating reserves address if it is valid, and Docker has listed no new network that can be the one of poolID.
func (s *creationState) reserveIfCreating(poolID string, address netip.Addr, host Host) (isAuxiliary bool, _ error) {
	s.mutex.Lock()
	pending, found := s.creationByID[poolID]
	s.mutex.Unlock()
	if !found || !strings.Contains(poolID, poolIDSeparator) {
		return false, nil
	}
	if isAuxiliary = address.IsValid(); isAuxiliary {
		isListed, err := pending.isListed(host)
		isAuxiliary = err == nil && !isListed
	}
	if !isAuxiliary {
		s.endCreation(poolID)
		return false, nil
	}
	s.updateCreation(poolID, func(pending *creation) {
		pending.auxiliary, pending.isReserving = append(slices.Clip(pending.auxiliary), address), true
	})
	defer s.updateCreation(poolID, func(pending *creation) { pending.isReserving = false })
	return true, host.ReserveAddress(address)
}
