package routetable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
	"ringlet/internal/platform/sysctl"
)

// The tunnel has two interfaces. A frame's destination is the same MAC address on every host, so that no host needs
// a neighbor entry per peer. VXLAN drops a frame whose source is its own interface's address, so a macvlan
// interface above it has the shared address, and carries the routes. See journal/vxlan.md.
const (
	// TunnelName is the macvlan interface.
	TunnelName = rtnetlink.TunnelName
	vxlanName  = TunnelNamePrefix + "-vxlan"
	// TunnelNamePrefix begins the names of both interfaces.
	TunnelNamePrefix = "ringlet"
	// NetworkIdentifier is the VNI.
	NetworkIdentifier = 82
	// HostRouteMark is the bit of the packet mark that SetSourceRules requires.
	HostRouteMark = rtnetlink.HostRouteMark
	// minTunnelMTU is the MTU below which the kernel disables IPv6 on an interface.
	minTunnelMTU = 1280
	// sourceRulePriority precedes the rules of VPNs, such as Tailscale's from 5210, and that of the main table.
	sourceRulePriority = 82
	// sourceRuleProtocol differs from Protocol so that commit 6a547762 ignores the rules after a rollback.
	// It would fail to delete them, because it expects another priority.
	sourceRuleProtocol = 83
)

var (
	tunnelMAC = net.HardwareAddr{0x02, 0x52, 0, 0, 0, 1}
	// tunnelAddress is never a source. On an interface without an address, a loose reverse path filter is strict.
	tunnelAddress = netip.MustParseAddr("169.254.82.1")
	// HostAddressPrefix, followed by a host's IPv4 endpoint, is the source of the host's own IPv6 packets in the
	// tunnel.
	HostAddressPrefix = netip.MustParsePrefix(rtnetlink.HostAddressPrefix)
)

// ListTunnelAddressWords returns the first 32 bits of each address that TunnelName can have.
func ListTunnelAddressWords() [2][4]byte {
	return [2][4]byte{tunnelAddress.As4(), [4]byte(HostAddressPrefix.Addr().AsSlice())}
}

// DeriveHostAddress returns the IPv6 address that the host at endpoint has in the tunnel.
func DeriveHostAddress(endpoint netip.Addr) netip.Addr {
	if !endpoint.Is4() {
		return endpoint
	}
	return embedAddress(HostAddressPrefix, endpoint)
}

// ComputeTunnelMTU returns the size of the largest packet that a link with uplinkMTU carries from endpoint in VXLAN.
func ComputeTunnelMTU(uplinkMTU int, endpoint netip.Addr) int {
	const ipv4HeaderBytes, ipv6HeaderBytes, udpHeaderBytes, vxlanHeaderBytes, ethernetHeaderBytes = 20, 40, 8, 8, 14
	overhead := ipv4HeaderBytes + udpHeaderBytes + vxlanHeaderBytes + ethernetHeaderBytes
	if endpoint.Is6() {
		overhead += ipv6HeaderBytes - ipv4HeaderBytes
	}
	return max(min(uplinkMTU, math.MaxUint16)-overhead, minTunnelMTU)
}

// Tunnel describes the VXLAN interfaces.
type Tunnel struct {
	Port, MTU int
	// IPv6Address, if valid, is the result of DeriveHostAddress for an IPv4 endpoint.
	IPv6Address netip.Addr
	// StaysDown leaves a new interface down, so that it accepts no packet.
	StaysDown bool
}

// EnsureTunnel creates or repairs the interfaces, and returns the index of TunnelName. It leaves a correct one alone.
func (t *Table) EnsureTunnel(tunnel Tunnel) (deviceIndex int, _ error) {
	vxlan := &netlink.Vxlan{LinkAttrs: newLinkAttributes(vxlanName, tunnel.MTU), FlowBased: true, Port: tunnel.Port}
	lowerIndex, err := t.ensureLink(vxlan, tunnel.StaysDown, func(link netlink.Link) bool {
		installed, isVXLAN := link.(*netlink.Vxlan)
		return isVXLAN && installed.FlowBased && installed.Port == tunnel.Port
	})
	if err != nil {
		return 0, fmt.Errorf("set up the VXLAN interface %s on UDP port %d: %w", vxlanName, tunnel.Port, err)
	}
	macvlan := &netlink.Macvlan{
		LinkAttrs: newLinkAttributes(TunnelName, tunnel.MTU),
		Mode:      netlink.MACVLAN_MODE_PRIVATE,
	}
	macvlan.ParentIndex, macvlan.HardwareAddr = lowerIndex, tunnelMAC
	deviceIndex, err = t.ensureLink(macvlan, tunnel.StaysDown, func(link netlink.Link) bool {
		return link.Attrs().ParentIndex == lowerIndex && bytes.Equal(link.Attrs().HardwareAddr, tunnelMAC)
	})
	if err == nil {
		err = t.setTunnelAddresses(deviceIndex, tunnel.IPv6Address)
	}
	if err != nil {
		return 0, fmt.Errorf("set up the macvlan interface %s: %w", TunnelName, err)
	}
	return deviceIndex, nil
}

// HasTunnel reports whether the interface TunnelName exists.
func (t *Table) HasTunnel() bool {
	_, err := t.handle.LinkByName(TunnelName)
	return err == nil
}

// GetTunnelPort returns the UDP port of the installed tunnel, or 0 if there is none.
func (t *Table) GetTunnelPort() uint16 {
	link, _ := t.handle.LinkByName(vxlanName)
	if vxlan, isVXLAN := link.(*netlink.Vxlan); isVXLAN {
		return uint16(vxlan.Port)
	}
	return 0
}

func newLinkAttributes(name string, mtu int) netlink.LinkAttrs {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU = name, mtu
	return attributes
}

// ensureLink replaces the interface with the name of expected unless isUsable, and sets it up without ARP.
func (t *Table) ensureLink(
	expected netlink.Link,
	staysDown bool,
	isUsable func(netlink.Link) bool,
) (deviceIndex int, _ error) {
	name, mtu := expected.Attrs().Name, expected.Attrs().MTU
	link, err := t.handle.LinkByName(name)
	if err != nil || !isUsable(link) {
		link = expected
		if err := errors.Join(t.deleteLink(name), t.handle.LinkAdd(link)); err != nil {
			return 0, err
		}
	}
	var errs []error
	if link.Attrs().MTU != mtu {
		errs = append(errs, t.handle.LinkSetMTU(link, mtu))
	}
	const expectedFlags = unix.IFF_UP | unix.IFF_NOARP
	if link.Attrs().RawFlags&expectedFlags != expectedFlags && !staysDown {
		// The interface needs no link-local address and no router. Both writes fail on a kernel without IPv6.
		_ = sysctl.WriteValue("ipv6/conf/"+name+"/addr_gen_mode", "1")
		_ = sysctl.WriteValue("ipv6/conf/"+name+"/accept_ra", "0")
		errs = append(errs, t.handle.LinkSetARPOff(link), t.handle.LinkSetUp(link))
	}
	return link.Attrs().Index, errors.Join(errs...)
}

func (t *Table) deleteLink(name string) error {
	link, err := t.handle.LinkByName(name)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil
	} else if err != nil {
		return err
	}
	return t.handle.LinkDel(link)
}

func (t *Table) setTunnelAddresses(deviceIndex int, ipv6Address netip.Addr) error {
	link := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: deviceIndex}}
	missing := []netlink.Addr{{IPNet: netipx.AddrIPNet(tunnelAddress), Scope: unix.RT_SCOPE_LINK}}
	if ipv6Address.IsValid() {
		// The kernel prefers it to the deprecated gateway that ringlet-veth adds, but not to an address of the uplink.
		missing = append(
			missing,
			netlink.Addr{IPNet: netipx.AddrIPNet(ipv6Address), Flags: unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE},
		)
	}
	installed, _ := t.handle.AddrList(link, netlink.FAMILY_ALL) // A start of a container can interrupt the dump.
	var err error
	for _, address := range installed {
		if index := slices.IndexFunc(missing, address.Equal); index >= 0 {
			missing = slices.Delete(missing, index, index+1)
		} else {
			err = errors.Join(err, t.handle.AddrDel(link, &address))
		}
	}
	for _, address := range missing {
		err = errors.Join(err, t.handle.AddrReplace(link, &address))
	}
	return err
}

// RemoveTunnel deletes the interfaces with their routes and nexthop objects, the source rules and the address labels.
func (t *Table) RemoveTunnel() error {
	return errors.Join(t.deleteLink(vxlanName), t.SetSourceRules(nil), t.SetAddressLabels(nil))
}

// SetSourceRules makes the packets from sources that have HostRouteMark consult HostTable before the main table. With
// an IPv6 source, so does every packet for an address of DeriveHostAddress, including the host's own ICMP errors.
func (t *Table) SetSourceRules(sources []netip.Prefix) error {
	installed, err := t.handle.RuleListFiltered(
		netlink.FAMILY_ALL,
		&netlink.Rule{Table: HostTable},
		netlink.RT_FILTER_TABLE,
	)
	if err != nil {
		return fmt.Errorf("list the routing rules: %w", err)
	}
	if slices.ContainsFunc(sources, func(source netip.Prefix) bool { return source.Addr().Is6() }) {
		sources = append(slices.Clone(sources), HostAddressPrefix)
	}
	newRule := func(prefix netip.Prefix) *netlink.Rule {
		rule := netlink.NewRule()
		rule.Table, rule.Priority, rule.Protocol = HostTable, sourceRulePriority, sourceRuleProtocol
		if prefix == HostAddressPrefix {
			rule.Dst = netipx.PrefixIPNet(prefix)
		} else {
			rule.Src, rule.Mark, rule.Mask = netipx.PrefixIPNet(prefix), HostRouteMark, new(uint32(HostRouteMark))
		}
		return rule
	}
	var present []netip.Prefix
	var obsolete []*netlink.Rule
	for _, rule := range installed {
		isCurrent := rule.Protocol == sourceRuleProtocol && rule.Priority == sourceRulePriority
		if network := cmp.Or(rule.Src, rule.Dst); (isCurrent || rule.Protocol == Protocol) && network != nil {
			prefix, _ := netipx.FromStdIPNet(network)
			if isCurrent && slices.Contains(sources, prefix) {
				present = append(present, prefix)
			} else {
				installedRule := newRule(prefix)
				installedRule.Priority, installedRule.Protocol = rule.Priority, rule.Protocol
				obsolete = append(obsolete, installedRule)
			}
		}
	}
	for _, source := range sources {
		if !slices.Contains(present, source) {
			err = errors.Join(err, t.handle.RuleAdd(newRule(source)))
		}
	}
	for _, rule := range obsolete {
		err = errors.Join(err, t.handle.RuleDel(rule))
	}
	if err != nil {
		return fmt.Errorf("set the routing rules of table %d: %w", HostTable, err)
	}
	return nil
}
