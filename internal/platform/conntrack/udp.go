package conntrack

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Constants of linux/netfilter/nfnetlink_conntrack.h.
const (
	ipv4DestinationAttribute, ipv6DestinationAttribute = 2, 4
	tupleProtocolAttribute, protocolNumberAttribute    = 2, 1
	sourcePortAttribute, destinationPortAttribute      = 2, 3
	// destinationNATFlag is in nf_conntrack_common.h.
	destinationNATFlag = 1 << 5
)

// DeleteUDPFlows deletes the UDP flows that were sent to one of endpoints, except those for which isCurrent is true.
// An unspecified address stands for every address of the host in its family.
func DeleteUDPFlows(endpoints []netip.AddrPort, isCurrent func(destination, translation netip.AddrPort) bool) error {
	if len(endpoints) == 0 {
		return nil
	}
	routes, err := rtnetlink.Open(make([]byte, rtnetlink.DatagramBytes))
	if err != nil {
		return err
	}
	defer routes.Close()
	isSelected, isLocal := map[netip.AddrPort]bool{}, map[netip.Addr]bool{}
	for _, endpoint := range endpoints {
		isSelected[endpoint] = true
	}
	return deleteMatchingFlows(func(flow rtnetlink.Attributes) bool {
		tuple := flow.Find(originalTupleAttribute)
		protocol, addresses := tuple.Find(tupleProtocolAttribute), tuple.Find(tupleAddressesAttribute)
		portBytes := protocol.Find(destinationPortAttribute)
		if !slices.Equal(protocol.Find(protocolNumberAttribute), []byte{unix.IPPROTO_UDP}) || len(portBytes) != 2 {
			return false
		}
		port := binary.BigEndian.Uint16(portBytes)
		address, wildcard := addresses.FindAddress(ipv4DestinationAttribute), netip.IPv4Unspecified()
		if !address.IsValid() {
			address, wildcard = addresses.FindAddress(ipv6DestinationAttribute), netip.IPv6Unspecified()
		}
		destination := netip.AddrPortFrom(address, port)
		isWildcard := isSelected[netip.AddrPortFrom(wildcard, port)]
		if (!isWildcard && !isSelected[destination]) || isCurrent(destination, getReplySource(flow)) {
			return false
		} else if !isWildcard {
			return true
		}
		if _, isKnown := isLocal[address]; !isKnown {
			isLocal[address] = isLocalAddress(routes, address)
		}
		return isLocal[address]
	})
}

// DeleteTranslatedUDPFlows deletes the UDP flows whose destination has been translated to one of addresses.
// The next datagram of each traverses the rules again.
func DeleteTranslatedUDPFlows(addresses []netip.Addr) error {
	return deleteMatchingFlows(func(flow rtnetlink.Attributes) bool {
		status, protocol := flow.Find(statusAttribute), flow.Find(originalTupleAttribute).Find(tupleProtocolAttribute)
		return len(status) == 4 && binary.BigEndian.Uint32(status)&destinationNATFlag != 0 &&
			slices.Equal(protocol.Find(protocolNumberAttribute), []byte{unix.IPPROTO_UDP}) && slices.Contains(addresses, getReplySource(flow).Addr())
	})
}

// getReplySource returns the destination of a UDP flow after its translation.
func getReplySource(flow rtnetlink.Attributes) netip.AddrPort {
	tuple := flow.Find(replyTupleAttribute)
	var port [2]byte
	copy(port[:], tuple.Find(tupleProtocolAttribute).Find(sourcePortAttribute))
	return netip.AddrPortFrom(getSource(tuple), binary.BigEndian.Uint16(port[:]))
}

func isLocalAddress(routes rtnetlink.Socket, address netip.Addr) (isLocal bool) {
	const typeOffset = 7
	query := make(rtnetlink.Attributes, unix.SizeofRtMsg)
	query[0], query[1] = unix.AF_INET6, uint8(address.BitLen())
	if address.Is4() {
		query[0] = unix.AF_INET
	}
	// An unreachable address is an error.
	_ = routes.Send(rtnetlink.Request{
		Kind: unix.RTM_GETROUTE, Payload: query.Add(unix.RTA_DST, address.AsSlice()),
		Visit: func(reply []byte) { isLocal = reply[typeOffset] == unix.RTN_LOCAL },
	})
	return isLocal
}
