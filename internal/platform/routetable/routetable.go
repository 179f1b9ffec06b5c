// Package routetable keeps a set of routes in the kernel. It
// changes only routes of its own protocol number and metrics.
package routetable

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sort"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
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

func containsKey(sorted []Route, route Route) bool {
	_, isFound := slices.BinarySearchFunc(sorted, route, compareKeys)
	return isFound
}

// Table is the routing state of the caller's network namespace. It is not safe for concurrent use.
type Table struct {
	// ListRecentAddresses, unless nil, returns the addresses that local containers have recently released.
	ListRecentAddresses func() []netip.Addr

	handle *netlink.Handle
	// socket carries the routes, in batches, which handle lacks. See journal/route-reconciler.md.
	socket rtnetlink.Socket
	// installed is sorted by compareKeys.
	installed []Route
	networks  []network
}

// Open returns a table that knows no route until Reload.
func Open() (*Table, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	socket, err := rtnetlink.Open(make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		handle.Close()
		return nil, err
	}
	return &Table{handle: handle, socket: socket}, nil
}

// Close leaves the routes in the kernel.
func (t *Table) Close() {
	t.handle.Close()
	t.socket.Close()
}

// CountRoutes returns the number of routes that are installed in the main table.
func (t *Table) CountRoutes() (count int) {
	for _, route := range t.installed {
		if !route.IsExported {
			count++
		}
	}
	return count
}

// FindPeerRoutes returns the installed routes to peers that overlap prefix.
func (t *Table) FindPeerRoutes(prefix netip.Prefix) []Route {
	first, end := findInside(t.installed, prefix)
	routes := slices.Clone(t.installed[first:end])
	// The installed prefixes are disjoint or equal, so only the previous one can contain prefix.
	if first > 0 && t.installed[first-1].Prefix.Overlaps(prefix) {
		routes = append(routes, t.installed[first-1])
	}
	return slices.DeleteFunc(routes, func(route Route) bool { return !route.Gateway.IsValid() })
}

// RestoreRoutes adds the installed routes to each of prefixes again, and returns the first failure.
func (t *Table) RestoreRoutes(prefixes []netip.Prefix) error {
	var routes []Route
	for _, prefix := range prefixes {
		for index, end := findInside(t.installed, prefix); index < end && t.installed[index].Prefix == prefix; index++ {
			routes = append(routes, t.installed[index])
		}
	}
	_, err := t.sendRoutes(unix.RTM_NEWROUTE, routes, nil)
	return err
}

func (t *Table) visitRoutes(visit func(kernelRoute)) error {
	return t.socket.Send(rtnetlink.Request{
		Kind: unix.RTM_GETROUTE, Flags: unix.NLM_F_DUMP, Payload: make([]byte, unix.SizeofRtMsg), Visit: func(payload []byte) { visit(parseRoute(payload)) },
	})
}

// Reload reads the installed routes and the connected networks from the kernel.
func (t *Table) Reload() error {
	installed := t.installed[:0]
	var networks []network
	err := t.visitRoutes(func(route kernelRoute) {
		switch {
		case route.protocol == Protocol && route.Prefix.IsValid() && route.metric == route.getMetric() && route.table == route.getTable():
			installed = append(installed, route.Route)
		case route.isDeviceRoute():
			networks = append(networks, network{route.Prefix, route.DeviceIndex, route.protocol != unix.RTPROT_KERNEL})
		}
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
	notAdded, addErr := t.sendRoutes(unix.RTM_NEWROUTE, desired, func(route Route) bool {
		index, isFound := slices.BinarySearchFunc(previous, route, compareKeys)
		return isFound && previous[index] == route
	})
	installed = slices.DeleteFunc(slices.Clone(desired), func(route Route) bool { return containsKey(notAdded, route) })
	notDeleted, deleteErr := t.sendRoutes(unix.RTM_DELROUTE, previous, func(route Route) bool { return containsKey(installed, route) })
	installed, firstErr = append(installed, notDeleted...), cmp.Or(addErr, deleteErr)
	slices.SortFunc(installed, compareKeys)
	t.announceMovedAddresses(previous, installed)
	return installed, firstErr
}
