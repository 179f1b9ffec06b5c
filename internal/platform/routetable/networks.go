package routetable

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// network is the destination of a route without a gateway.
type network struct {
	prefix      netip.Prefix
	deviceIndex int
	// isAdded means that a program added the route, not the kernel with an address.
	isAdded bool
}

// FindConnectedDevice returns the interface of the smallest connected network that
// contains prefix, as of the last Reload, or 0.
func (t *Table) FindConnectedDevice(prefix netip.Prefix) (deviceIndex int) {
	var found network
	for _, candidate := range t.networks {
		if candidate.prefix.Contains(prefix.Addr()) && candidate.prefix.Bits() <= prefix.Bits() && candidate.prefix.Bits() > found.prefix.Bits() {
			found = candidate
		}
	}
	return found.deviceIndex
}

// IsConnectedNetwork reports whether prefix is exactly a connected network, as of the last Reload.
func (t *Table) IsConnectedNetwork(prefix netip.Prefix) bool {
	return slices.ContainsFunc(t.networks, func(candidate network) bool { return candidate.prefix == prefix })
}

// Path says how the kernel reaches an address. It is zero for one that is unreachable.
type Path struct {
	// DeviceIndex is the interface on whose link the address is, or 0 if the address is behind a router.
	DeviceIndex int
	// OutputIndex and Source are the interface and the source address of a packet to another machine.
	OutputIndex int
	Source      netip.Addr
	// IsLocal means that the address is this host's.
	IsLocal bool
}

// FindPath asks the kernel, so it does not matter which program has added the route to address.
func (t *Table) FindPath(address netip.Addr) (path Path) {
	header := make(rtnetlink.Attributes, unix.SizeofRtMsg, maxRouteBytes)
	header[0], header[1] = getFamily(address), uint8(address.BitLen())
	visit := func(payload []byte) {
		route := parseRoute(payload)
		if path.IsLocal = route.routeType == unix.RTN_LOCAL; path.IsLocal {
			return
		}
		path.OutputIndex, path.Source = route.DeviceIndex, rtnetlink.Attributes(payload[unix.SizeofRtMsg:]).FindAddress(unix.RTA_PREFSRC)
		if !route.Gateway.IsValid() {
			path.DeviceIndex = route.DeviceIndex
		}
	}
	// An unreachable address is an error.
	_ = t.socket.Send(rtnetlink.Request{Kind: unix.RTM_GETROUTE, Payload: header.Add(unix.RTA_DST, address.AsSlice()), Visit: visit})
	return path
}
