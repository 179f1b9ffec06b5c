package routetable

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// NextHopPrefix, followed by a host's IPv4 address, is the gateway of the IPv6 routes
// to that host. The kernel has no IPv6 route with an IPv4 gateway.
var NextHopPrefix = netip.MustParsePrefix("fe80::82:0:0/96")

// infiniteLifetime is the kernel's INFINITY_LIFE_TIME. With an int of 32 bits it is 68 years.
const infiniteLifetime = min(math.MaxUint32, math.MaxInt)

// DeriveNextHop returns the link-local address that AddNextHops gives the host with the IPv4 address endpoint.
func DeriveNextHop(endpoint netip.Addr) netip.Addr { return embedAddress(NextHopPrefix, endpoint) }

// embedAddress appends the IPv4 address endpoint to an IPv6 prefix of 96 bits.
func embedAddress(prefix netip.Prefix, endpoint netip.Addr) netip.Addr {
	octets := prefix.Addr().As16()
	copy(octets[prefix.Bits()/8:], endpoint.AsSlice())
	return netip.AddrFrom16(octets)
}

// AddNextHops adds, beside each IPv4 address that isEndpoint selects, the address that derives from it. It fails only if it adds none.
func (t *Table) AddNextHops(isEndpoint func(netip.Prefix) bool) error {
	addresses, err := t.handle.AddrList(nil, netlink.FAMILY_V4)
	hasAdded := false
	for _, address := range addresses {
		if endpoint, _ := netipx.FromStdIPNet(address.IPNet); isEndpoint(endpoint) && !endpoint.Addr().IsLoopback() {
			// The address must not become the source of link-local connections, such as BGP sessions. The kernel avoids
			// an address without a preferred lifetime, and BIRD one whose prefix lacks the neighbor.
			prefix := netip.PrefixFrom(DeriveNextHop(endpoint.Addr()), 128)
			nextHop := &netlink.Addr{IPNet: netipx.PrefixIPNet(prefix), Flags: unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE, ValidLft: infiniteLifetime}
			if addErr := t.handle.AddrReplace(newLink(address), nextHop); addErr != nil {
				err = fmt.Errorf("add %s to the interface of %s, on which IPv6 must be enabled: %w", prefix, endpoint.Addr(), addErr)
			} else {
				hasAdded = true
			}
		}
	}
	if hasAdded {
		return nil
	}
	return err
}

func newLink(address netlink.Addr) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: address.LinkIndex}}
}

// RemoveStaleNextHops removes each address of AddNextHops whose interface has lost the IPv4 address, which another host may get.
func (t *Table) RemoveStaleNextHops() error {
	endpoints, err := t.handle.AddrList(nil, netlink.FAMILY_V4)
	if err != nil {
		return err
	}
	return t.removeNextHopsExcept(endpoints)
}

// RemoveNextHops undoes every AddNextHops.
func (t *Table) RemoveNextHops() error { return t.removeNextHopsExcept(nil) }

func (t *Table) removeNextHopsExcept(endpoints []netlink.Addr) error {
	addresses, err := t.handle.AddrList(nil, netlink.FAMILY_V6)
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil // A container is starting. The next audit covers any skipped address.
	}
	for _, address := range addresses {
		nextHop, _ := netipx.FromStdIP(address.IP)
		if NextHopPrefix.Contains(nextHop) && !slices.ContainsFunc(endpoints, func(endpoint netlink.Addr) bool {
			converted, _ := netipx.FromStdIP(endpoint.IP)
			return endpoint.LinkIndex == address.LinkIndex && DeriveNextHop(converted) == nextHop
		}) {
			err = errors.Join(err, t.handle.AddrDel(newLink(address), &address))
		}
	}
	return err
}
