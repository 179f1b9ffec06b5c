package routetable

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// resubscribeDelay follows the end of a subscription, which a burst of events can cause.
const resubscribeDelay = time.Second

// Network is a network on which an interface has the address LocalAddress. That is zero for IPv6.
type Network struct {
	Prefix       netip.Prefix
	DeviceIndex  int
	LocalAddress netip.Addr
	// isAdded means that a program added the route, not the kernel with an address.
	isAdded bool
}

// Networks lists connected networks.
type Networks []Network

// Find returns the smallest network that contains prefix, or the zero Network.
func (n Networks) Find(prefix netip.Prefix) (found Network) {
	for _, network := range n {
		if network.Prefix.Contains(prefix.Addr()) && network.Prefix.Bits() <= prefix.Bits() && network.Prefix.Bits() > found.Prefix.Bits() {
			found = network
		}
	}
	return found
}

// isDeviceRoute selects the routes to a network without a gateway. It excludes
// this package's routes, and the routes that each container's veth brings.
func isDeviceRoute(route *netlink.Route) bool {
	if route.Protocol == Protocol || route.Table != unix.RT_TABLE_MAIN || route.Type != unix.RTN_UNICAST || route.Dst == nil {
		return false
	}
	prefixLength, addressLength := route.Dst.Mask.Size()
	return route.Gw == nil && route.Via == nil && route.LinkIndex != 0 && prefixLength > 0 && prefixLength < addressLength && !route.Dst.IP.IsLinkLocalUnicast()
}

// findBridge returns the name of the interface deviceIndex if it is a bridge, or "".
func (t *Table) findBridge(deviceIndex int) string {
	if link, err := t.handle.LinkByIndex(deviceIndex); err == nil && link.Type() == "bridge" {
		return link.Attrs().Name
	}
	return ""
}

// EnableProxyARP makes the interface deviceIndex, if it is a bridge, answer at
// once for addresses that are routed through another interface.
func (t *Table) EnableProxyARP(deviceIndex int) error {
	name := t.findBridge(deviceIndex)
	if name == "" {
		return nil
	}
	return errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/proxy_arp", []byte("1"), 0),
		os.WriteFile("/proc/sys/net/ipv4/neigh/"+name+"/proxy_delay", []byte("0"), 0))
}

// WatchNetworks calls notify whenever the connected networks may have changed,
// until ctx ends. That includes an interface that comes up again, having lost its routes.
func WatchNetworks(ctx context.Context, notify func()) {
	for ctx.Err() == nil {
		subscription, cancel := context.WithCancel(ctx)
		updates := make(chan netlink.RouteUpdate)
		if netlink.RouteSubscribe(updates, subscription.Done()) == nil {
			notify()
			for update := range updates {
				if isDeviceRoute(&update.Route) {
					notify()
				}
			}
		}
		cancel()
		select {
		case <-ctx.Done():
		case <-time.After(resubscribeDelay):
		}
	}
}
