package routetable

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// nextHopPrefix, followed by a host's IPv4 address, is the gateway of the IPv6 routes
// to that host. The kernel has no IPv6 route with an IPv4 gateway.
var nextHopPrefix = netip.MustParsePrefix("fe80::82:0:0/96")

const linkLocalPrefixLength = 64

// DeriveNextHop returns the link-local address that AddNextHop gives the host with the IPv4 address endpoint.
func DeriveNextHop(endpoint netip.Addr) netip.Addr {
	octets := nextHopPrefix.Addr().As16()
	copy(octets[nextHopPrefix.Bits()/8:], endpoint.AsSlice())
	return netip.AddrFrom16(octets)
}

// AddNextHop adds the address that derives from endpoint to the interface that has endpoint.
func (t *Table) AddNextHop(endpoint netip.Addr) error {
	prefix := netip.PrefixFrom(DeriveNextHop(endpoint), linkLocalPrefixLength)
	addresses, err := t.handle.AddrList(nil, netlink.FAMILY_V4)
	for _, address := range addresses {
		if address.IP.Equal(endpoint.AsSlice()) && !endpoint.IsLoopback() {
			link := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: address.LinkIndex}}
			err = t.handle.AddrReplace(link, &netlink.Addr{IPNet: netipx.PrefixIPNet(prefix), Flags: unix.IFA_F_NODAD})
		}
	}
	if err != nil {
		return fmt.Errorf("add %s to the interface of %s, on which IPv6 must be enabled: %w", prefix, endpoint, err)
	}
	return nil
}

// RemoveNextHops undoes every AddNextHop.
func (t *Table) RemoveNextHops() error {
	addresses, err := t.handle.AddrList(nil, netlink.FAMILY_V6)
	for _, address := range addresses {
		if converted, _ := netipx.FromStdIP(address.IP); nextHopPrefix.Contains(converted) {
			err = errors.Join(err, t.handle.AddrDel(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: address.LinkIndex}}, &address))
		}
	}
	return err
}
