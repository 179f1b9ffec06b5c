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

// creationState tells an --aux-address from a container's --ip. From Docker 29, only the latter has an endpoint's name.
//
// An older engine sends equal requests: the former before it lists the network, and the latter afterwards.
// The list has no PoolIDs, so only one network with a given subnet is in creation at a time. If a
// creation stalls, the list can be ambiguous, and the request is refused.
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
	// stalledCount counts the earlier creations with subnet that were idle and not known to be listed at the RequestPool.
	stalledCount int
	// hasNamedEndpoints means that the engine names the endpoint in each request of a container.
	hasNamedEndpoints bool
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
	if host.NamesEndpoints() {
		s.recordCreation(poolID, creation{subnet: subnet, poolIDs: []string{poolID}, hasNamedEndpoints: true}, host)
		return nil
	}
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
	stalled := s.selectCreations(func(other creation) bool { return other.subnet == subnet })
	delete(stalled, key)
	s.recordCreation(key, creation{subnet: subnet, poolIDs: []string{poolID}, stalledCount: len(stalled)}, host)
	return true
}

// recordCreation does nothing if Docker's networks cannot be listed, as in a Swarm.
func (s *creationState) recordCreation(key string, pending creation, host Host) {
	ids, err := host.ListNetworkIDs(netip.Prefix{}, nil)
	if err != nil {
		return
	}
	pending.earlierIDs, pending.activeAt = ids, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.creationByID[key] = pending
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

// isListed reports whether Docker has finished c, so that the request for address is a container's.
// It fails if the request can be of either kind.
func (c creation) isListed(address netip.Addr, host Host) (bool, error) {
	// The engine may have been replaced with an older one.
	if c.hasNamedEndpoints && host.NamesEndpoints() {
		return false, nil
	}
	switch listedCount, err := c.countListed(host); {
	case err != nil || listedCount > c.concurrentCount+c.stalledCount:
		return true, nil
	case listedCount == 0:
		return false, nil
	case host.HasStaticContainer(address):
		return true, nil
	default:
		return false, fmt.Errorf("the creations of several networks with the subnet %s have overlapped, "+
			"so %s can be an --aux-address or an --ip; run the docker command again", c.subnet, address)
	}
}

// reserveIfCreating reserves address, which a request without an endpoint's name asks for, if the network of poolID is in creation.
func (s *creationState) reserveIfCreating(poolID string, address netip.Addr, host Host) (isAuxiliary bool, _ error) {
	s.mutex.Lock()
	pending, found := s.creationByID[poolID]
	s.mutex.Unlock()
	if !found {
		return false, nil
	}
	isListed, err := pending.isListed(address, host)
	if isListed || err != nil {
		// A refusal ends a creation too, so any later request for poolID is a container's.
		s.endCreation(poolID)
		return err != nil, err
	}
	s.updateCreation(poolID, func(pending *creation) {
		if pending.isReserving = true; !slices.Contains(pending.auxiliary, address) {
			pending.auxiliary = append(slices.Clip(pending.auxiliary), address)
		}
	})
	defer s.updateCreation(poolID, func(pending *creation) { pending.isReserving = false })
	return true, host.ReserveAddress(address, len(pending.auxiliary) == 0)
}
