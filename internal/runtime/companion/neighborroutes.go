package companion

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/platform/bird"
)

// missingPollCount consecutive polls without a route exceed the time in which routers learn a new CIDR.
const missingPollCount = 3

// missingRoute is a neighbor's CIDR for which BIRD had no route in the last pollCount polls.
type missingRoute struct {
	cidr      netip.Prefix
	hostName  string
	pollCount int
}

// findMissingRoutes asks BIRD only about neighbors: they are certainly reachable, their number hardly grows
// with the fleet, and each host is the neighbor of others. previous is the result of the last poll.
func findMissingRoutes(bgpSocket string, neighbors []api.HostRoutes, previous []missingRoute) (missing []missingRoute, _ error) {
	for _, neighbor := range neighbors {
		for _, cidr := range sampleCIDRs(neighbor.CIDRs) {
			if hasRoute, err := bird.HasRoute(bgpSocket, cidr.Addr()); err != nil {
				return nil, err
			} else if hasRoute {
				continue
			}
			route := missingRoute{cidr, neighbor.Name, 1}
			if index := slices.IndexFunc(previous, func(other missingRoute) bool { return other.cidr == cidr }); index >= 0 {
				route.pollCount += previous[index].pollCount
			}
			missing = append(missing, route)
		}
	}
	return missing, nil
}

// sampleCIDRs returns the shortest and the longest prefix of each family, since a filter accepts a range of lengths.
func sampleCIDRs(cidrs []netip.Prefix) (sample []netip.Prefix) {
	compareLengths := func(left, right netip.Prefix) int { return cmp.Compare(left.Bits(), right.Bits()) }
	for _, isIPv6 := range []bool{false, true} {
		family := slices.DeleteFunc(slices.Clone(cidrs), func(cidr netip.Prefix) bool { return cidr.Addr().Is6() != isIPv6 })
		if len(family) > 0 {
			sample = append(sample, slices.MinFunc(family, compareLengths), slices.MaxFunc(family, compareLengths))
		}
	}
	return slices.Compact(sample)
}

// checkNeighborRoutes returns at most one problem.
func (s *bgpState) checkNeighborRoutes() []string {
	index := slices.IndexFunc(s.missingRoutes, func(route missingRoute) bool { return route.pollCount >= missingPollCount })
	if index < 0 {
		return nil
	}
	return []string{fmt.Sprintf("the routers announce no route to %s of the host %q; check that host's BGP sessions, and that the "+
		"routers' filters accept and announce every prefix inside the blocks", s.missingRoutes[index].cidr, s.missingRoutes[index].hostName)}
}
