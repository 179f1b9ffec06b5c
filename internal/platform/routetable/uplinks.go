package routetable

import (
	"net/netip"
	"slices"
)

// ListUplinks returns the sorted names of the interfaces on which the kernel sends one of destinations to a gateway.
func (t *Table) ListUplinks(destinations []netip.Addr) (names []string) {
	isListed := map[int]bool{}
	for _, destination := range destinations {
		routes, _ := t.handle.RouteGet(destination.AsSlice()) // A blackhole or a missing route is an error.
		for _, route := range routes {
			if (route.Gw == nil && route.Via == nil) || isListed[route.LinkIndex] {
				continue
			}
			isListed[route.LinkIndex] = true
			if link, err := t.handle.LinkByIndex(route.LinkIndex); err == nil {
				names = append(names, link.Attrs().Name)
			}
		}
	}
	slices.Sort(names)
	return names
}
