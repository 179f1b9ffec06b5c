package routetable

import (
	"errors"
	"net/netip"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"

	"ringlet/internal/platform/sysctl"
)

// RestrictedForwarding is the setting forwarding of an interface on which the daemon has enabled
// it only for containers. The kernel treats it like 1.
const RestrictedForwarding = "2"

// EnableInterfaceForwarding enables IPv4 forwarding on new interfaces, on each that has a route that isContainerRoute
// selects, and with includesDefault on those of the preferred default route. It leaves the others to the operator.
func (t *Table) EnableInterfaceForwarding(isContainerRoute func(netip.Prefix) bool, includesDefault bool) error {
	names, disabled := sysctl.ListInterfaces("forwarding", "0", RestrictedForwarding), map[int]string{}
	var selected []string
	for _, name := range names {
		if name == "default" {
			selected = append(selected, name)
		} else if link, err := t.handle.LinkByName(name); err == nil {
			disabled[link.Attrs().Index] = name
		}
	}
	var err error
	if len(disabled) > 0 {
		err = t.handle.RouteListFilteredIter(netlink.FAMILY_V4, &netlink.Route{}, 0, func(route netlink.Route) bool {
			destination, _ := netipx.FromStdIPNet(route.Dst)
			if isDefault := destination.Bits() == 0; isContainerRoute(destination) || (isDefault && includesDefault) {
				// The kernel lists the routes to one destination by ascending metric.
				includesDefault = includesDefault && !isDefault
				for _, hop := range append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex}) {
					if name, isDisabled := disabled[hop.LinkIndex]; isDisabled {
						selected = append(selected, name)
						delete(disabled, hop.LinkIndex)
					}
				}
			}
			return true
		})
	}
	for _, name := range selected {
		err = errors.Join(err, sysctl.WriteIPv4Setting(name, "forwarding", "1"))
	}
	return err
}
