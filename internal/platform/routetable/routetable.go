// Package routetable keeps a set of routes in the kernel. It
// changes only routes of its own protocol number and metrics.
package routetable

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sort"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// Routing daemons select the routes by these values. See docs/routing.md.
const (
	// Protocol is unassigned in linux/rtnetlink.h.
	Protocol = 82
	// OwnMetric and PeerMetric exceed the metric of a container's host route, 0 for
	// IPv4 and 1024 for IPv6, so that route wins if its prefix is the same.
	OwnMetric  = 2048
	PeerMetric = 2049
	// ExportTable has a copy of the host's own CIDRs, and forwards no packet. In the main
	// table, a container's host route hides a CIDR of one address from a routing daemon.
	ExportTable = 82
)

// Route is one route of either address family. With a Gateway it leads to a
// peer. Otherwise it leads to the interface DeviceIndex, or to a blackhole if that is 0.
type Route struct {
	Prefix      netip.Prefix
	Gateway     netip.Addr
	DeviceIndex int
	// IsExported selects ExportTable instead of the main table.
	IsExported bool
}

func (r Route) getTable() int {
	if r.IsExported {
		return ExportTable
	}
	return unix.RT_TABLE_MAIN
}

func (r Route) getMetric() int {
	if r.Gateway.IsValid() {
		return PeerMetric
	}
	return OwnMetric
}

// comparePrefixes is a faster Prefix.Compare for masked prefixes.
func comparePrefixes(left, right netip.Prefix) int {
	return cmp.Or(left.Addr().Compare(right.Addr()), left.Bits()-right.Bits())
}

// compareKeys orders routes by what identifies them in the kernel.
func compareKeys(left, right Route) int {
	if order := comparePrefixes(left.Prefix, right.Prefix); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(left.getMetric(), right.getMetric()), cmp.Compare(left.getTable(), right.getTable()))
}

func (r Route) convertToNetlink() *netlink.Route {
	route := &netlink.Route{Dst: netipx.PrefixIPNet(r.Prefix), Table: r.getTable(), Protocol: Protocol, Priority: r.getMetric(), LinkIndex: r.DeviceIndex}
	switch {
	case r.Gateway.IsValid() && r.Gateway.Is4() == r.Prefix.Addr().Is4():
		route.Gw = r.Gateway.AsSlice()
	case r.Gateway.IsValid():
		route.Via = &netlink.Via{AddrFamily: netlink.FAMILY_V6, Addr: r.Gateway.AsSlice()}
	case r.DeviceIndex != 0:
		route.Scope = netlink.SCOPE_LINK
	default:
		route.Type = unix.RTN_BLACKHOLE
	}
	return route
}

func convertFromNetlink(route *netlink.Route) Route {
	result := Route{DeviceIndex: route.LinkIndex, IsExported: route.Table == ExportTable}
	if route.Dst != nil {
		result.Prefix, _ = netipx.FromStdIPNet(route.Dst)
	}
	result.Gateway, _ = netipx.FromStdIP(route.Gw)
	if via, hasVia := route.Via.(*netlink.Via); hasVia {
		result.Gateway, _ = netipx.FromStdIP(via.Addr)
	}
	// The kernel attaches an IPv6 blackhole to the loopback interface.
	if route.Type == unix.RTN_BLACKHOLE {
		result.DeviceIndex = 0
	}
	return result
}

// Table is the routing state of the caller's network namespace. It is not safe for concurrent use.
type Table struct {
	handle *netlink.Handle
	// installed is sorted by compareKeys.
	installed []Route
	networks  []network
}

// Open returns a table that knows no route until Reload.
func Open() (*Table, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	return &Table{handle: handle}, err
}

// Close leaves the routes in the kernel.
func (t *Table) Close() { t.handle.Close() }

// CountRoutes returns the number of routes that are installed in the main table.
func (t *Table) CountRoutes() (count int) {
	for _, route := range t.installed {
		if !route.IsExported {
			count++
		}
	}
	return count
}

// FindPeerRoutes returns the installed routes to peers that are inside prefix.
func (t *Table) FindPeerRoutes(prefix netip.Prefix) []Route {
	first, end := findInside(t.installed, prefix)
	return slices.DeleteFunc(slices.Clone(t.installed[first:end]), func(route Route) bool { return !route.Gateway.IsValid() })
}

// RestoreRoutes adds the installed routes to each of prefixes again, and stops at the first failure.
func (t *Table) RestoreRoutes(prefixes []netip.Prefix) error {
	for _, prefix := range prefixes {
		for index, end := findInside(t.installed, prefix); index < end && t.installed[index].Prefix == prefix; index++ {
			if err := t.handle.RouteReplace(t.installed[index].convertToNetlink()); err != nil {
				return err
			}
		}
	}
	return nil
}

// Reload reads the installed routes and the connected networks from the kernel.
func (t *Table) Reload() error {
	installed := t.installed[:0]
	var networks []network
	err := t.handle.RouteListFilteredIter(netlink.FAMILY_ALL, &netlink.Route{}, netlink.RT_FILTER_TABLE, func(route netlink.Route) bool {
		switch converted := convertFromNetlink(&route); {
		case route.Protocol == Protocol && route.Priority == converted.getMetric() && route.Table == converted.getTable():
			installed = append(installed, converted)
		case isDeviceRoute(&route):
			networks = append(networks, network{converted.Prefix, route.LinkIndex, route.Protocol != unix.RTPROT_KERNEL})
		}
		return true
	})
	if err != nil {
		t.installed = nil
		return fmt.Errorf("list the kernel's routes: %w", err)
	}
	// An added route counts only on a bridge, as in a migration. On a tunnel it leads to other hosts.
	networks = slices.DeleteFunc(networks, func(candidate network) bool { return candidate.isAdded && t.findBridge(candidate.deviceIndex) == nil })
	slices.SortFunc(installed, compareKeys)
	t.installed, t.networks = installed, networks
	return nil
}

// Everything is the scope of all routes.
var Everything = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}

// Apply makes desired, which it sorts, the set of installed routes inside the
// disjoint prefixes of scope. It continues after a failure, and returns the first.
func (t *Table) Apply(scope []netip.Prefix, desired []Route) (firstErr error) {
	slices.SortFunc(desired, compareKeys)
	for _, prefix := range scope {
		first, end := findInside(t.installed, prefix)
		desiredFirst, desiredEnd := findInside(desired, prefix)
		installed, err := t.replaceRoutes(t.installed[first:end], desired[desiredFirst:desiredEnd])
		t.installed, firstErr = slices.Replace(t.installed, first, end, installed...), cmp.Or(firstErr, err)
	}
	return firstErr
}

// findInside returns the indexes of the sorted routes that are inside prefix.
func findInside(routes []Route, prefix netip.Prefix) (first, end int) {
	first, _ = slices.BinarySearchFunc(routes, prefix, func(route Route, prefix netip.Prefix) int { return comparePrefixes(route.Prefix, prefix) })
	return first, first + sort.Search(len(routes)-first, func(index int) bool { return !prefix.Contains(routes[first+index].Prefix.Addr()) })
}

// replaceRoutes returns the routes that are installed afterwards. All three lists
// are sorted. It adds before it deletes, so that no address lacks a route in between.
func (t *Table) replaceRoutes(previous, desired []Route) (installed []Route, firstErr error) {
	if slices.Equal(previous, desired) {
		return previous, nil
	}
	hasFailed := func(action string, route Route, err error) bool {
		if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("%s the route to %s: %w", action, route.Prefix, err)
		}
		return err != nil
	}
	for _, route := range desired {
		index, isFound := slices.BinarySearchFunc(previous, route, compareKeys)
		if isFound && previous[index] == route || !hasFailed("add", route, t.handle.RouteReplace(route.convertToNetlink())) {
			installed = append(installed, route)
		}
	}
	addedCount := len(installed)
	for _, route := range previous {
		if _, isReplaced := slices.BinarySearchFunc(installed[:addedCount], route, compareKeys); !isReplaced {
			if err := t.handle.RouteDel(route.convertToNetlink()); !errors.Is(err, unix.ESRCH) && hasFailed("delete", route, err) {
				installed = append(installed, route)
			}
		}
	}
	slices.SortFunc(installed, compareKeys)
	t.announceMovedAddresses(previous, installed)
	return installed, firstErr
}
