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
	// HostTable has the routes through the tunnel to other hosts' own addresses. Only containers' packets consult it.
	HostTable = 83
)

// Route is one route of either address family. With a Gateway it leads to a
// peer. Otherwise it leads to the interface DeviceIndex, or to a blackhole if that is 0.
type Route struct {
	Prefix      netip.Prefix
	Gateway     netip.Addr
	DeviceIndex int
	// NextHopID is 0 unless Encapsulate has returned the route. Gateway is then the other end of the tunnel.
	NextHopID uint32
	// IsExported selects ExportTable instead of the main table, and IsHostRoute selects HostTable.
	IsExported, IsHostRoute bool
}

func (r Route) getTable() int {
	if r.IsExported {
		return ExportTable
	} else if r.IsHostRoute {
		return HostTable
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
	// TracksBGPRoutes enables SelectOverriddenBlocks, at the cost of memory for each such route.
	TracksBGPRoutes bool

	handle *netlink.Handle
	// socket carries the routes, in batches, which handle lacks. See journal/route-reconciler.md.
	socket rtnetlink.Socket
	// hostRoutes holds the routes of HostTable, and installed all others.
	installed, hostRoutes *routeSet
	nextHops              nextHopObjects
	networks              []network
	// defaultDeviceIndexes holds the interfaces of the default routes of all tables.
	defaultDeviceIndexes []int
	// bgpPrefixes holds the destinations of the BGP routes whose metric is below PeerMetric.
	bgpPrefixes []netip.Prefix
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
	return &Table{handle: handle, socket: socket, installed: newRouteSet(), hostRoutes: newRouteSet(), nextHops: newNextHopObjects()}, nil
}

// Close leaves the routes in the kernel.
func (t *Table) Close() {
	t.handle.Close()
	t.socket.Close()
}

// CountRoutes returns the number of routes that are installed in the main table.
func (t *Table) CountRoutes() int { return t.installed.tree.Len() - t.installed.exportedCount }

// FindPeerRoutes returns the installed routes to peers that overlap prefix.
func (t *Table) FindPeerRoutes(prefix netip.Prefix) []Route {
	routes := t.installed.listInside(prefix)
	// The installed prefixes are disjoint or equal, so only the previous one can contain prefix.
	if previous := t.installed.findPrevious(prefix); previous.Prefix.Overlaps(prefix) {
		routes = append(routes, previous)
	}
	return slices.DeleteFunc(routes, func(route Route) bool { return !route.Gateway.IsValid() })
}

// FindHostRoutes returns the installed routes of HostTable inside prefix.
func (t *Table) FindHostRoutes(prefix netip.Prefix) []Route { return t.hostRoutes.listInside(prefix) }

// RestoreRoutes adds the installed routes to each of prefixes again, and returns the first failure.
func (t *Table) RestoreRoutes(prefixes []netip.Prefix) error {
	var routes []Route
	for _, prefix := range prefixes {
		inside := append(t.installed.listInside(prefix), t.hostRoutes.listInside(prefix)...)
		routes = append(routes, slices.DeleteFunc(inside, func(route Route) bool { return route.Prefix != prefix })...)
	}
	_, err := t.sendRoutes(unix.RTM_NEWROUTE, routes, nil)
	return err
}

func (t *Table) visitRoutes(visit func(kernelRoute)) error {
	return t.socket.Send(rtnetlink.Request{
		Kind: unix.RTM_GETROUTE, Flags: unix.NLM_F_DUMP, Payload: make([]byte, unix.SizeofRtMsg), Visit: func(payload []byte) { visit(parseRoute(payload)) },
	})
}

// Reload reads the installed routes, their nexthop objects and the connected networks from the kernel.
func (t *Table) Reload() error {
	t.installed, t.hostRoutes = newRouteSet(), newRouteSet()
	encapsulations, err := t.loadNextHops()
	if err != nil {
		return fmt.Errorf("list the kernel's nexthop objects: %w", err)
	}
	var networks []network
	t.defaultDeviceIndexes, t.bgpPrefixes = nil, nil
	err = t.visitRoutes(func(route kernelRoute) {
		t.defaultDeviceIndexes = append(t.defaultDeviceIndexes, route.defaultDeviceIndexes...)
		if route.NextHopID != 0 && route.protocol == Protocol {
			route.Gateway, route.DeviceIndex = encapsulations[route.NextHopID].destination, encapsulations[route.NextHopID].deviceIndex
		}
		isInstalled := route.protocol == Protocol && route.Prefix.IsValid() && route.metric == route.getMetric() && route.table == route.getTable()
		switch {
		case isInstalled && route.IsHostRoute:
			t.hostRoutes.addRoute(route.Route)
		case isInstalled:
			t.installed.addRoute(route.Route)
		case route.isDeviceRoute():
			networks = append(networks, network{route.Prefix, route.DeviceIndex, route.protocol != unix.RTPROT_KERNEL})
		case t.TracksBGPRoutes && route.table == unix.RT_TABLE_MAIN && route.metric < PeerMetric &&
			(route.protocol == unix.RTPROT_BGP || route.protocol == unix.RTPROT_BIRD):
			t.bgpPrefixes = append(t.bgpPrefixes, route.Prefix)
		}
	})
	if err != nil {
		return fmt.Errorf("list the kernel's routes: %w", err)
	}
	// An added route counts only on a bridge, as in a migration. On a tunnel it leads to other hosts.
	t.networks = slices.DeleteFunc(networks, func(candidate network) bool { return candidate.isAdded && t.findBridge(candidate.deviceIndex) == nil })
	return nil
}

// SelectOverriddenBlocks returns those of blocks in which, at the last Reload, a BGP route took precedence over a route to a peer.
func (t *Table) SelectOverriddenBlocks(blocks []netip.Prefix) (selected []netip.Prefix) {
	for _, block := range blocks {
		if slices.ContainsFunc(t.bgpPrefixes, func(prefix netip.Prefix) bool { return prefix.Bits() >= block.Bits() && block.Overlaps(prefix) }) {
			selected = append(selected, block)
		}
	}
	return selected
}

// Everything is the scope of all routes.
var Everything = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}

// Apply makes desired, which it sorts, the set of installed routes inside the
// disjoint prefixes of scope. It continues after a failure, and returns the first.
func (t *Table) Apply(scope []netip.Prefix, desired []Route) error {
	return t.applyToSet(t.installed, scope, desired)
}

// ApplyHostRoutes is Apply for HostTable.
func (t *Table) ApplyHostRoutes(scope []netip.Prefix, desired []Route) error {
	return t.applyToSet(t.hostRoutes, scope, desired)
}

func (t *Table) applyToSet(set *routeSet, scope []netip.Prefix, desired []Route) error {
	firstErr := t.sendInBatches(t.nextHops.pending)
	t.nextHops.pending = nil
	slices.SortFunc(desired, compareKeys)
	for _, prefix := range scope {
		first, end := findInside(desired, prefix)
		firstErr = cmp.Or(firstErr, t.replaceRoutes(set, set.listInside(prefix), desired[first:end]))
	}
	return firstErr
}

// findInside returns the indexes of the sorted routes that are inside prefix.
func findInside(routes []Route, prefix netip.Prefix) (first, end int) {
	first, _ = slices.BinarySearchFunc(routes, prefix, func(route Route, prefix netip.Prefix) int { return comparePrefixes(route.Prefix, prefix) })
	return first, first + sort.Search(len(routes)-first, func(index int) bool { return !prefix.Contains(routes[first+index].Prefix.Addr()) })
}

// replaceRoutes takes sorted lists. It adds before it deletes, so that no address lacks a route in between.
func (t *Table) replaceRoutes(set *routeSet, previous, desired []Route) error {
	if slices.Equal(previous, desired) {
		return nil
	}
	isPresent := func(route Route) bool {
		index, isFound := slices.BinarySearchFunc(previous, route, compareKeys)
		return isFound && previous[index] == route
	}
	notAdded, addErr := t.sendRoutes(unix.RTM_NEWROUTE, desired, isPresent)
	isKept := func(route Route) bool { return containsKey(desired, route) && !containsKey(notAdded, route) }
	notDeleted, deleteErr := t.sendRoutes(unix.RTM_DELROUTE, previous, isKept)
	for _, route := range previous {
		if !isKept(route) && !containsKey(notDeleted, route) {
			set.removeRoute(route)
		}
	}
	for _, route := range desired {
		if !isPresent(route) && !containsKey(notAdded, route) {
			set.addRoute(route)
		}
	}
	t.announceMovedAddresses(previous, desired)
	return cmp.Or(addErr, deleteErr)
}
