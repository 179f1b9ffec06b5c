package routetable

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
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

// Path says how the kernel reaches an address. It is zero for one that is behind a router, or unreachable.
type Path struct {
	// DeviceIndex is the interface on whose link the address is.
	DeviceIndex int
	// IsLocal means that the address is this host's.
	IsLocal bool
}

// FindPath asks the kernel, so it does not matter which program has added the route to address.
func (t *Table) FindPath(address netip.Addr) Path {
	routes, err := t.handle.RouteGet(address.AsSlice())
	if err != nil || len(routes) == 0 || routes[0].Gw != nil || routes[0].Via != nil {
		return Path{}
	}
	if routes[0].Type == unix.RTN_LOCAL {
		return Path{IsLocal: true}
	}
	return Path{DeviceIndex: routes[0].LinkIndex}
}
