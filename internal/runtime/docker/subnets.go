package docker

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlet/internal/core/block"
)

// subnetListTimeout limits the wait for Docker's API, which does not answer while dockerd restarts its containers.
const subnetListTimeout = 500 * time.Millisecond

// subnetState finds the other IPv4 subnets of a network. Docker tries a network's next subnet
// only after an error that no remote driver can return, so it always names the first.
type subnetState struct {
	// listingByID maps the PoolID of one network to its *subnetListing, unless that has failed.
	listingByID sync.Map
}

type subnetListing struct {
	// finished is closed after others is set.
	finished chan struct{}
	others   []pool
}

// listPools returns the pools that may serve a request for any address of first, starting with it.
// Docker does not say which network asks, so these are the ones that all networks with first have.
// It waits for Docker's answer only if the host has no free address in first.
func (s *subnetState) listPools(call methodCall, first pool, host Host) []pool {
	if first.offsets == nil || !strings.Contains(call.PoolID, poolIDSeparator) || !host.IsKnownEngine(call.caller) {
		return []pool{first}
	}
	stored, isStarted := s.listingByID.LoadOrStore(call.PoolID, &subnetListing{finished: make(chan struct{})})
	listing := stored.(*subnetListing)
	if !isStarted {
		go func() {
			defer close(listing.finished)
			if networks, err := host.ListSubnets(); err == nil {
				listing.others = selectSharedPools(host.Plan(), first, networks)
			} else {
				s.listingByID.CompareAndDelete(call.PoolID, listing)
			}
		}()
	}
	select {
	case <-listing.finished:
	default:
		if host.HasFreeAddress(first.offsets) {
			return []pool{first}
		}
	}
	select {
	case <-listing.finished:
		return append([]pool{first}, listing.others...)
	case <-time.After(subnetListTimeout):
		return []pool{first}
	}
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
