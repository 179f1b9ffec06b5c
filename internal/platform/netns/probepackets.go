package netns

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// The offsets of the IPv4 addresses in an ARP packet, and its size.
	arpSenderOffset, arpTargetOffset, arpPacketBytes = 14, 24, 28
	// The offsets of an IPv6 packet with a neighbor advertisement (RFC 4861), and its size without options.
	nextHeaderOffset, destinationOffset, ipv6HeaderBytes, advertisedOffset, maxAnswerBytes = 6, 24, 40, 48, 64
	solicitationType, advertisementType                                                    = 135, 136
)

// solicitationSource is not the unspecified address, which would fail the duplicate address detection of a guest that is starting.
var solicitationSource = netip.AddrFrom16([16]byte{0: 0xfe, 1: 0x80, 8: 0x52, 0x69, 0x6e, 0x67, 0x6c, 0x65, 0x74, 1})

// encodeProbe returns the packet that makes the guest of tap answer if it has address.
func encodeProbe(tap link, address netip.Addr) (packet []byte, destination *unix.SockaddrLinklayer) {
	destination = &unix.SockaddrLinklayer{Protocol: toNetworkOrder(unix.ETH_P_ARP), Ifindex: int(tap.index), Halen: 6, Addr: [8]byte{255, 255, 255, 255, 255, 255}}
	if address.Is4() {
		// RFC 5227: a request without a sender's address, which changes no ARP cache.
		return slices.Concat([]byte{0, unix.ARPHRD_ETHER, 8, 0, 6, 4, 0, 1}, tap.hardwareAddress[:], make([]byte, 10), address.AsSlice()), destination
	}
	const hopLimit, sourceAddressOption = 255, 1
	target := address.As16()
	group := [16]byte{0: 0xff, 1: 2, 11: 1, 0xff, target[13], target[14], target[15]}
	destination.Protocol, destination.Addr = toNetworkOrder(unix.ETH_P_IPV6), [8]byte{0x33, 0x33, 0xff, target[13], target[14], target[15]}
	endpoints := slices.Concat(solicitationSource.AsSlice(), group[:])
	message := slices.Concat([]byte{solicitationType, 7: 0}, target[:], []byte{sourceAddressOption, 1}, tap.hardwareAddress[:])
	sum := uint32(len(message) + unix.IPPROTO_ICMPV6)
	for word := range slices.Chunk(slices.Concat(endpoints, message), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(message[2:], ^uint16(sum))
	return slices.Concat([]byte{0x60, 0, 0, 0, 0, byte(len(message)), unix.IPPROTO_ICMPV6, hopLimit}, endpoints, message), destination
}

// decodeAnswer returns the address that an ARP packet or a neighbor advertisement announces, if it is complete.
// isReply means that it answers a probe. protocol is in network byte order.
func decodeAnswer(protocol uint16, packet []byte) (address netip.Addr, isReply bool) {
	switch isARP := protocol == toNetworkOrder(unix.ETH_P_ARP); {
	case isARP && len(packet) >= arpPacketBytes:
		return netip.AddrFrom4([4]byte(packet[arpSenderOffset:])), [4]byte(packet[arpTargetOffset:]) == [4]byte{}
	case !isARP && len(packet) >= maxAnswerBytes:
		return netip.AddrFrom16([16]byte(packet[advertisedOffset:])), [16]byte(packet[destinationOffset:]) == solicitationSource.As16()
	}
	return netip.Addr{}, false
}
