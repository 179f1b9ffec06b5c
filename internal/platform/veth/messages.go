package veth

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Constants of linux/veth.h, linux/if_link.h, linux/rtnetlink.h and linux/ipv6.h that package unix lacks.
const (
	vethInfoPeer          = 1
	addressGenerationNone = 1
	skipStatisticsFilter  = 1 << 3
	// The indexes in IFLA_INET_CONF and IFLA_INET6_CONF.
	forwardingIndex  = 0
	acceptRAIndex    = 3
	disableIPv6Index = 26
)

const (
	createFlags = unix.NLM_F_CREATE | unix.NLM_F_EXCL
	// payloadCapacity holds most payloads. One size class costs fewer page faults than several.
	payloadCapacity = 64
)

// MAC is an Ethernet address.
type MAC [6]byte

func (m MAC) String() string {
	const digits = "0123456789abcdef"
	text := make([]byte, 0, 3*len(m))
	for _, octet := range m {
		text = append(text, ':', digits[octet>>4], digits[octet&15])
	}
	return string(text[1:])
}

// link is the kernel's description of an interface.
type link struct {
	index, peerIndex, mtu      uint32
	mac                        MAC
	name, alias, kind          string
	isUp, isVeth, usesARP      bool
	isBridgePort               bool
	forwardsIPv4, forwardsIPv6 bool
	// supportsIPv6 is false if the kernel has no IPv6, or if mtu is below 1280.
	supportsIPv6, isIPv6Disabled, acceptsRouterAdvertisements bool
}

// getLink returns the interface with index, or with name if index is 0. The error is ENODEV if there is none.
func getLink(socket rtnetlink.Socket, index uint32, name string) (found link, _ error) {
	payload := newLinkQuery(index)
	if index == 0 {
		payload = payload.AddString(unix.IFLA_IFNAME, name)
	}
	err := socket.Send(rtnetlink.Request{Kind: unix.RTM_GETLINK, Payload: payload, Visit: func(reply []byte) { found = parseLink(reply) }})
	return found, err
}

func newLinkQuery(index uint32) rtnetlink.Attributes {
	return newLinkHeader(index, 0).AddUint32(unix.IFLA_EXT_MASK, skipStatisticsFilter)
}

func parseLink(reply rtnetlink.Attributes) link {
	attributes := reply[unix.SizeofIfInfomsg:]
	ipv4 := attributes.Find(unix.IFLA_AF_SPEC).Find(unix.AF_INET).Find(unix.IFLA_INET_CONF)
	ipv6 := attributes.Find(unix.IFLA_AF_SPEC).Find(unix.AF_INET6).Find(unix.IFLA_INET6_CONF)
	parsed := link{
		index: reply.GetUint32(1), peerIndex: attributes.FindUint32(unix.IFLA_LINK), mtu: attributes.FindUint32(unix.IFLA_MTU),
		name:         unix.ByteSliceToString(attributes.Find(unix.IFLA_IFNAME)),
		alias:        unix.ByteSliceToString(attributes.Find(unix.IFLA_IFALIAS)),
		kind:         unix.ByteSliceToString(attributes.Find(unix.IFLA_LINKINFO).Find(unix.IFLA_INFO_KIND)),
		isUp:         reply.GetUint32(2)&unix.IFF_UP != 0,
		usesARP:      reply.GetUint32(2)&unix.IFF_NOARP == 0,
		isVeth:       bytes.Equal(attributes.Find(unix.IFLA_LINKINFO).Find(unix.IFLA_INFO_KIND), []byte("veth\x00")),
		isBridgePort: bytes.Equal(attributes.Find(unix.IFLA_LINKINFO).Find(unix.IFLA_INFO_SLAVE_KIND), []byte("bridge\x00")),
		forwardsIPv4: ipv4.GetUint32(forwardingIndex) != 0, forwardsIPv6: ipv6.GetUint32(forwardingIndex) != 0,
		supportsIPv6: ipv6 != nil, isIPv6Disabled: ipv6.GetUint32(disableIPv6Index) != 0,
		acceptsRouterAdvertisements: ipv6.GetUint32(acceptRAIndex) != 0,
	}
	copy(parsed.mac[:], attributes.Find(unix.IFLA_ADDRESS))
	return parsed
}

// newPayload starts a payload with a header of four single bytes, followed by words.
func newPayload(first [4]byte, words ...uint32) rtnetlink.Attributes {
	payload := append(make([]byte, 0, payloadCapacity), first[:]...)
	for _, word := range words {
		payload = binary.NativeEndian.AppendUint32(payload, word)
	}
	return payload
}

func newNested() rtnetlink.Attributes { return make([]byte, 0, payloadCapacity) }

// newLinkHeader returns an ifinfomsg that sets flags.
func newLinkHeader(index, flags uint32) rtnetlink.Attributes {
	return newPayload([4]byte{}, index, flags, flags)
}

// newRouteHeader returns an rtmsg for a unicast route of the main table.
func newRouteHeader(destination netip.Prefix, scope uint8, flags uint32) rtnetlink.Attributes {
	header := append(newPayload([4]byte{getFamily(destination.Addr()), uint8(destination.Bits())}), unix.RT_TABLE_MAIN, unix.RTPROT_BOOT, scope, unix.RTN_UNICAST)
	return rtnetlink.Attributes(binary.NativeEndian.AppendUint32(header, flags)).Add(unix.RTA_DST, destination.Addr().AsSlice())
}

func getFamily(address netip.Addr) uint8 {
	if address.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

// ToHostPrefix returns the /32 or /128 of address.
func ToHostPrefix(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, address.BitLen())
}

// newRequest returns a request whose error starts with action.
func newRequest(action string, kind, flags uint16, payload []byte) rtnetlink.Request {
	return rtnetlink.Request{Kind: kind, Flags: flags, Payload: payload, HandleError: func(err error) error { return fmt.Errorf("%s: %w", action, err) }}
}

func newLinkUpRequest(index uint32) rtnetlink.Request {
	return newRequest("set the interface up", unix.RTM_SETLINK, 0, newLinkHeader(index, unix.IFF_UP))
}

// newActivationRequest makes an interface transmit. It drops packets until the kernel has handled
// its carrier in the background. Since Linux 6.8, a query of the interface does that at once.
func newActivationRequest(index uint32) rtnetlink.Request {
	return newRequest("activate the interface", unix.RTM_GETLINK, 0, newLinkQuery(index))
}

// newNoLinkLocalRequest prevents the automatic IPv6 address of an interface, and with
// it duplicate address detection and router solicitations.
func newNoLinkLocalRequest(index uint32) rtnetlink.Request {
	mode := newNested().Add(unix.IFLA_INET6_ADDR_GEN_MODE, []byte{addressGenerationNone})
	return newRequest("set addrgenmode", unix.RTM_SETLINK, 0, newLinkHeader(index, 0).Add(unix.IFLA_AF_SPEC, newNested().Add(unix.AF_INET6, mode)))
}

func newAddressRequest(index uint32, address netip.Addr) rtnetlink.Request {
	payload := newPayload([4]byte{getFamily(address), uint8(address.BitLen())}, index).Add(unix.IFA_LOCAL, address.AsSlice())
	if address.Is6() {
		payload = payload.AddUint32(unix.IFA_FLAGS, unix.IFA_F_NODAD|unix.IFA_F_NOPREFIXROUTE)
	}
	return newRequest("add the address", unix.RTM_NEWADDR, createFlags, payload)
}

// newLocalRouteRequest makes an interface accept packets for its new IPv6 address at once. The kernel
// adds its own local route only in the background, even without duplicate address detection.
func newLocalRouteRequest(index uint32, address netip.Addr) rtnetlink.Request {
	const tableIndex, typeIndex, lifetimeSeconds = 4, 7, 60
	header := newRouteHeader(ToHostPrefix(address), unix.RT_SCOPE_HOST, 0)
	header[tableIndex], header[typeIndex] = unix.RT_TABLE_LOCAL, unix.RTN_LOCAL
	return newRequest("add the local route", unix.RTM_NEWROUTE, unix.NLM_F_CREATE, header.AddUint32(unix.RTA_OIF, index).AddUint32(unix.RTA_EXPIRES, lifetimeSeconds))
}

func newNeighborRequest(index uint32, address netip.Addr, mac MAC) rtnetlink.Request {
	header := append(binary.NativeEndian.AppendUint16(newPayload([4]byte{getFamily(address)}, index), unix.NUD_PERMANENT), 0, 0)
	return newRequest("add the neighbor", unix.RTM_NEWNEIGH, unix.NLM_F_CREATE|unix.NLM_F_REPLACE,
		rtnetlink.Attributes(header).Add(unix.NDA_DST, address.AsSlice()).Add(unix.NDA_LLADDR, mac[:]))
}

// lookUpRoute returns the attributes of the kernel's route to destination, or nil. It sends no packet.
func lookUpRoute(socket rtnetlink.Socket, destination netip.Addr) (route rtnetlink.Attributes) {
	// An unreachable destination is an error.
	_ = socket.Send(rtnetlink.Request{Kind: unix.RTM_GETROUTE, Payload: newRouteHeader(ToHostPrefix(destination), 0, 0), Visit: func(reply []byte) {
		route = bytes.Clone(reply[unix.SizeofRtMsg:])
	}})
	return route
}
