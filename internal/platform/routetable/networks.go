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

// isConnectedNetwork excludes the routes that each container's veth brings.
func isConnectedNetwork(route *netlink.Route) bool {
	if route.Protocol != unix.RTPROT_KERNEL || route.Table != unix.RT_TABLE_MAIN || route.Type != unix.RTN_UNICAST || route.Dst == nil {
		return false
	}
	prefixLength, addressLength := route.Dst.Mask.Size()
	return route.Gw == nil && prefixLength < addressLength && !route.Dst.IP.IsLinkLocalUnicast()
}

// EnableProxyARP makes the interface deviceIndex, if it is a bridge, answer at
// once for addresses that are routed through another interface.
func (t *Table) EnableProxyARP(deviceIndex int) error {
	link, err := t.handle.LinkByIndex(deviceIndex)
	if err != nil || link.Type() != "bridge" {
		return err
	}
	return errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/"+link.Attrs().Name+"/proxy_arp", []byte("1"), 0),
		os.WriteFile("/proc/sys/net/ipv4/neigh/"+link.Attrs().Name+"/proxy_delay", []byte("0"), 0))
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
				if isConnectedNetwork(&update.Route) {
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
