// Package hostnetwork reads the interfaces and routes of the daemon's network namespace for package overlap.
package hostnetwork

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"ringlet/internal/core/overlap"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/platform/sysctl"
)

// maxDumpCount limits the repeats of a dump that a concurrent change has interrupted.
const maxDumpCount = 3

// ReadNetwork is an overlap.Reader.
func ReadNetwork(isRelevant func(route netip.Prefix) bool) (network overlap.Network) {
	network.LacksIPv6 = !sysctl.IsIPv6Enabled()
	// From Linux 6.9, only a dump of all families takes the RTNL mutex.
	for _, family := range []int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
		if network.Err == nil {
			network.Err = repeatDump(func() error { return addInterfaces(&network, family) })
		}
		if network.Err == nil && isRelevant != nil {
			network.Err = repeatDump(func() error { return addRoutes(&network, family, isRelevant) })
		}
	}
	return network
}

// repeatDump accepts the union of several interrupted dumps, since a host that keeps
// starting containers may never give an uninterrupted one.
func repeatDump(dump func() error) error {
	for range maxDumpCount {
		if err := dump(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return err
		}
	}
	return nil
}

func addInterfaces(network *overlap.Network, family int) error {
	addresses, err := netlink.AddrList(nil, family)
	for _, address := range addresses {
		prefix, isValid := netipx.FromStdIPNet(address.IPNet)
		if !isValid || !prefix.Addr().IsGlobalUnicast() {
			continue
		}
		configured := overlap.Interface{Name: address.Label, Address: prefix}
		// Only an IPv4 address has a label.
		if configured.Name == "" {
			if link, err := netlink.LinkByIndex(address.LinkIndex); err == nil {
				configured.Name = link.Attrs().Name
			}
		}
		if !slices.Contains(network.Interfaces, configured) {
			network.Interfaces = append(network.Interfaces, configured)
		}
	}
	return err
}

// addRoutes reads every routing table.
func addRoutes(network *overlap.Network, family int, isRelevant func(netip.Prefix) bool) error {
	filter := &netlink.Route{Table: unix.RT_TABLE_UNSPEC}
	return netlink.RouteListFilteredIter(family, filter, netlink.RT_FILTER_TABLE, func(route netlink.Route) bool {
		// The kernel adds local, broadcast and multicast routes for the addresses of interfaces.
		isImplied := route.Type != unix.RTN_UNICAST && (route.Protocol == unix.RTPROT_KERNEL || route.Protocol == unix.RTPROT_UNSPEC)
		if route.Dst == nil || isImplied || route.Type == unix.RTN_THROW || route.Protocol == routetable.Protocol {
			return true
		}
		if prefix, isValid := netipx.FromStdIPNet(route.Dst); isValid && isRelevant(prefix) {
			network.Routes = append(network.Routes, prefix)
		}
		return true
	})
}
