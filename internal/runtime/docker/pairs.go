package docker

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
)

// maxSharedPoolRequestCount limits the requests that are kept for a PoolID that several networks share.
const maxSharedPoolRequestCount = 16

// pairState relates an IPv6 request to the IPv4 request of its endpoint. Docker creates one
// endpoint of a network at a time, IPv4 first, so that is the latest one of some IPv4 pool.
//
// An --ip6 may use the allocation of that request if it has the same offset. Docker does not say
// which pools form one network, so a shared allocation lasts until both addresses are released.
type pairState struct {
	mutex sync.Mutex
	// latestByPoolID holds the IPv4 requests that an IPv6 request may follow.
	latestByPoolID map[string][]ipv4Request
	sharedByOffset map[block.Offset]sharedAllocation
}

type ipv4Request struct {
	id                      string
	offset                  block.Offset
	isClaim, hasKnownEngine bool
}

type sharedAllocation struct {
	id string
	// released is the address that Docker has released first, or the zero address.
	released netip.Addr
}

func (s *pairState) recordIPv4(poolID string, latest ipv4Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latestByPoolID == nil {
		s.latestByPoolID, s.sharedByOffset = map[string][]ipv4Request{}, map[block.Offset]sharedAllocation{}
	}
	requests, maxCount := append(s.latestByPoolID[poolID], latest), 1
	if !strings.Contains(poolID, poolIDSeparator) {
		maxCount = maxSharedPoolRequestCount
	}
	s.latestByPoolID[poolID] = requests[max(len(requests)-maxCount, 0):]
}

func (s *pairState) removePool(poolID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.latestByPoolID, poolID)
}

func (s *pairState) listLatest() []ipv4Request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(s.latestByPoolID))...)
}

// findStarting returns the allocation of r, unless it is released or a scan has found its container.
func (r ipv4Request) findStarting(host Host) (_ allocator.Allocation, isStarting bool) {
	holders, _ := host.Lookup(request.SelectID(r.id))
	if len(holders) == 0 {
		return allocator.Allocation{}, false
	}
	return holders[0], !holders[0].Namespace.IsKnown()
}

// consumeIPv4Request reports whether the --ip6 of claim shares the allocation of an IPv4 request.
func (s *pairState) consumeIPv4Request(claim request.Allocation, host Host) bool {
	for _, latest := range s.listLatest() {
		if latest.offset != claim.Offset {
			continue
		}
		holder, isStarting := latest.findStarting(host)
		if !isStarting {
			continue
		}
		if !latest.isClaim {
			if !latest.hasKnownEngine || !s.isSameContainer(holder, claim, host) {
				return false
			}
			// The repeated request pins the address, as any other --ip6 does.
			claim.ID, claim.Attributes = holder.ID, holder.Attributes
			if _, err := host.Allocate(claim); err != nil {
				return false
			}
		}
		return s.shareAllocation(latest)
	}
	return false
}

// isSameContainer reports whether holder, the allocation of a latest IPv4 request, certainly belongs to the container of claim.
// Without a name, that holds if the endpoint must have made an IPv4 request, and no other request can be its own.
func (s *pairState) isSameContainer(holder allocator.Allocation, claim request.Allocation, host Host) bool {
	if holder.Pool != claim.Pool || !host.IsKnownEngine(claim.Caller) {
		return false
	}
	if claim.Name != "" {
		return holder.Name == claim.Name
	}
	for _, other := range s.listLatest() {
		if _, isStarting := other.findStarting(host); isStarting && other.id != holder.ID {
			if isConfigured, err := host.IsConfigured(other.offset); err != nil || !isConfigured {
				return false
			}
		}
	}
	networks, err := host.ListSubnets()
	return err == nil && !slices.ContainsFunc(networks, func(subnets []netip.Prefix) bool {
		return len(subnets) > 0 && !slices.ContainsFunc(subnets, func(subnet netip.Prefix) bool { return subnet.Addr().Is4() })
	})
}

func (s *pairState) shareAllocation(claim ipv4Request) (isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFirst = s.sharedByOffset[claim.offset].id != claim.id; isFirst {
		s.sharedByOffset[claim.offset] = sharedAllocation{id: claim.id}
	}
	return isFirst
}

// recordRelease reports whether the allocation holderID at offset still has the partner of address, and whether it ever had.
func (s *pairState) recordRelease(offset block.Offset, holderID string, address netip.Addr) (hasPartner, isShared bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared, found := s.sharedByOffset[offset]
	isShared = found && shared.id == holderID
	if hasPartner = isShared && (!shared.released.IsValid() || shared.released == address); hasPartner {
		s.sharedByOffset[offset] = sharedAllocation{holderID, address}
	} else {
		delete(s.sharedByOffset, offset)
	}
	return hasPartner, isShared
}

// releaseAbandonedIPv4 follows a refused IPv6 request, after which Docker may not release the endpoint's IPv4 address.
func (d *Driver) releaseAbandonedIPv4() {
	for _, latest := range d.pairs.listLatest() {
		if holder, isStarting := latest.findStarting(d.host); isStarting && latest.hasKnownEngine {
			d.releaseIfUnlisted(holder)
		}
	}
}
