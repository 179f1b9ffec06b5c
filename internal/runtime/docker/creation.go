package docker

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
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
	// The networks without --subnet share one creation, whose key is their subnet.
	creationByID map[string]creation
}

type creation struct {
	subnet netip.Prefix
	// earlierIDs holds the networks that existed at the RequestPool.
	earlierIDs []string
	// poolIDs has several elements only for networks without --subnet. Those have no
	// auxiliary addresses, and do not wait for each other, because Docker repeats their RequestPool.
	poolIDs []string
	// concurrentCount counts the creations with subnet that have begun while this one was idle, and not known to be listed.
	concurrentCount int
	// auxiliary holds the distinct addresses that have been requested since.
	auxiliary []netip.Addr
	// activeAt is the end of the latest call, unless isReserving.
	activeAt    time.Time
	isReserving bool
}

func (c creation) isIdle() bool {
	return !c.isReserving && time.Since(c.activeAt) >= creationIdleTimeout
}

// countListed returns the number of new networks in Docker's list that can be those of c.
func (c creation) countListed(host Host) (int, error) {
	ids, err := host.ListNetworkIDs(c.subnet, c.auxiliary)
	return len(slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(c.earlierIDs, id) })), err
}

// beginCreation returns once no creation with subnet and another key is active.
func (s *creationState) beginCreation(key, poolID string, subnet netip.Prefix, host Host) error {
	for startTime := time.Now(); !s.tryBeginCreation(key, poolID, subnet, host); time.Sleep(creationPollInterval) {
		if time.Since(startTime) > creationWaitTimeout {
			return fmt.Errorf("another network with the subnet %s is still being created; run the docker command again", subnet)
		}
	}
	return nil
}

func (s *creationState) tryBeginCreation(key, poolID string, subnet netip.Prefix, host Host) (isAdmitted bool) {
	s.admission.Lock()
	defer s.admission.Unlock()
	isJoining := false
	// An abandoned creation stays recorded, and must not cost every later one a query.
	needsQuery := func(other creation) bool {
		return other.subnet == subnet && (other.concurrentCount == 0 || !other.isIdle())
	}
	for otherKey, other := range s.selectCreations(needsQuery) {
		switch listedCount, err := other.countListed(host); {
		case err != nil:
			s.recordConcurrency(key, subnet)
			return true
		case listedCount >= len(other.poolIDs)+other.concurrentCount:
			s.endCreation(otherKey)
		case other.isIdle():
		case otherKey != key:
			return false
		default:
			isJoining = true
		}
	}
	s.recordConcurrency(key, subnet)
	if isJoining && s.updateCreation(key, func(shared *creation) { shared.poolIDs = append(slices.Clip(shared.poolIDs), poolID) }) {
		return true
	}
	if ids, err := host.ListNetworkIDs(netip.Prefix{}, nil); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.creationByID[key] = creation{subnet: subnet, earlierIDs: ids, poolIDs: []string{poolID}, activeAt: time.Now()}
	}
	return true
}

// recordConcurrency records that Docker may list the network of key before those of the other creations with subnet.
func (s *creationState) recordConcurrency(key string, subnet netip.Prefix) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for otherKey, other := range s.creationByID {
		if otherKey != key && other.subnet == subnet {
			other.concurrentCount++
			s.creationByID[otherKey] = other
		}
	}
}

func (s *creationState) selectCreations(isSelected func(creation) bool) map[string]creation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected := maps.Clone(s.creationByID)
	maps.DeleteFunc(selected, func(_ string, pending creation) bool { return !isSelected(pending) })
	return selected
}

// updateCreation records a call for the creation with key, and reports whether there is one.
func (s *creationState) updateCreation(key string, update func(*creation)) (found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending, found := s.creationByID[key]
	if !found {
		return false
	}
	update(&pending)
	pending.activeAt = time.Now()
	if s.creationByID[key] = pending; len(pending.poolIDs) == 0 {
		delete(s.creationByID, key)
	}
	return true
}

func (s *creationState) endCreation(key string) {
	s.updateCreation(key, func(pending *creation) { pending.poolIDs = nil })
}

func (s *creationState) recordPoolRelease(poolID string) {
	for key := range s.selectCreations(func(pending creation) bool { return slices.Contains(pending.poolIDs, poolID) }) {
		s.updateCreation(key, func(pending *creation) {
			pending.poolIDs = slices.DeleteFunc(slices.Clone(pending.poolIDs), func(id string) bool { return id == poolID })
		})
	}
}

// reserveIfCreating reserves address if it is valid, and Docker has listed no new network that can be the one of poolID.
func (s *creationState) reserveIfCreating(poolID string, address netip.Addr, host Host) (isAuxiliary bool, _ error) {
	s.mutex.Lock()
	pending, found := s.creationByID[poolID]
	s.mutex.Unlock()
	if !found {
		return false, nil
	} else if !address.IsValid() {
		s.endCreation(poolID)
		return false, nil
	}
	if listedCount, err := pending.countListed(host); err != nil || listedCount > pending.concurrentCount {
		s.endCreation(poolID)
		return false, nil
	} else if listedCount > 0 {
		// The request can be of either kind. A refusal ends a creation, so any later request for poolID is a container's.
		s.endCreation(poolID)
		return true, fmt.Errorf("networks with the subnet %s were created at the same time, so %s can be an --aux-address or an --ip; run the docker command again", pending.subnet, address)
	}
	s.updateCreation(poolID, func(pending *creation) {
		if pending.isReserving = true; !slices.Contains(pending.auxiliary, address) {
			pending.auxiliary = append(slices.Clip(pending.auxiliary), address)
		}
	})
	defer s.updateCreation(poolID, func(pending *creation) { pending.isReserving = false })
	return true, host.ReserveAddress(address, len(pending.auxiliary) == 0)
}
