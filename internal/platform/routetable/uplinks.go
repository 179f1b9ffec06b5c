package routetable

import (
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Interface is a network interface of the host.
type Interface struct {
	Name  string
	Index int
}

// Link is the result of DescribeLink.
type Link struct {
	Name string
	MTU  int
	// LacksLinkLayer means that the interface, like a layer-3 VPN's, ignores a route's gateway.
	LacksLinkLayer bool
}

// DescribeLink fails if the interface deviceIndex is gone.
func (t *Table) DescribeLink(deviceIndex int) (Link, error) {
	link, err := t.handle.LinkByIndex(deviceIndex)
	if err != nil {
		return Link{}, err
	}
	attributes := link.Attrs()
	return Link{attributes.Name, attributes.MTU, attributes.EncapType != "ether" && attributes.EncapType != "infiniband"}, nil
}

// FindIngressInterface returns the name of the interface that has the local address, or "" if that
// is the loopback interface or a bridge, on which containers' packets can arrive too.
func (t *Table) FindIngressInterface(address netip.Addr) string {
	if !address.IsValid() {
		return ""
	}
	routes, _ := t.handle.RouteGetWithOptions(address.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true}) // The address may be gone.
	for _, route := range routes {
		link, err := t.handle.LinkByIndex(route.LinkIndex)
		if err == nil && route.Type == unix.RTN_LOCAL && link.Type() != "bridge" && link.Attrs().RawFlags&unix.IFF_LOOPBACK == 0 {
			return link.Attrs().Name
		}
	}
	return ""
}

// ListDefaultInterfaces returns the sorted names of the interfaces that have a default route in any table, as of
// the last Reload, or that lead to one of probes, as a VPN's two halves of a default route do.
func (t *Table) ListDefaultInterfaces(probes []netip.Addr) (names []string) {
	for _, uplink := range t.ListUplinks(probes) {
		names = append(names, uplink.Name)
	}
	for _, index := range t.defaultDeviceIndexes {
		if index == 0 {
			continue
		}
		if link, err := t.DescribeLink(index); err == nil {
			names = append(names, link.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// FindActiveBridge returns the bridge whose network contains prefix, as of the last Reload, if one of its ports is up.
func (t *Table) FindActiveBridge(prefix netip.Prefix) (_ Interface, found bool) {
	if index := t.FindConnectedDevice(prefix); index != 0 {
		if bridge := t.findBridge(index); bridge != nil && bridge.RawFlags&unix.IFF_RUNNING != 0 {
			return Interface{bridge.Name, index}, true
		}
	}
	return Interface{}, false
}

// HasRoutedContainer reports whether a single address of prefix has a route through a container's veth interface.
func (t *Table) HasRoutedContainer(prefix netip.Prefix) bool {
	var deviceIndexes []int
	// A partial list is still useful.
	_ = t.visitRoutes(func(route kernelRoute) {
		if route.isDirect() && route.Prefix.IsSingleIP() && prefix.Contains(route.Prefix.Addr()) {
			deviceIndexes = append(deviceIndexes, route.DeviceIndex)
		}
	})
	return slices.ContainsFunc(deviceIndexes, func(index int) bool {
		link, err := t.handle.LinkByIndex(index)
		return err == nil && strings.HasPrefix(link.Attrs().Name, "veth")
	})
}

// Uplink is an interface that leads to other hosts' containers.
type Uplink struct {
	Interface
	// HasGateway is false if the interface may also be the link of local containers.
	HasGateway bool
}

// ListUplinks returns the interfaces on which the kernel sends a packet to one of destinations, sorted by index.
func (t *Table) ListUplinks(destinations []netip.Addr) (uplinks []Uplink) {
	hasGatewayByIndex := map[int]bool{}
	for _, destination := range destinations {
		routes, _ := t.handle.RouteGet(destination.AsSlice()) // A blackhole or a missing route is an error.
		for _, route := range routes {
			if route.Type == unix.RTN_UNICAST {
				hasGatewayByIndex[route.LinkIndex] = hasGatewayByIndex[route.LinkIndex] || route.Gw != nil || route.Via != nil
			}
		}
	}
	for _, index := range slices.Sorted(maps.Keys(hasGatewayByIndex)) {
		if link, err := t.handle.LinkByIndex(index); err == nil {
			uplinks = append(uplinks, Uplink{Interface{link.Attrs().Name, index}, hasGatewayByIndex[index]})
		}
	}
	return uplinks
}
