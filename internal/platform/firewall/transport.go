package firewall

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// The sample ports have no service, so a rule for particular services matches none of them.
const (
	sampleSourcePort, sampleLowPort, sampleHighPort = 52731, 4, 47219
	tcpFlagsOffset, synFlag                         = 13, 2
	// portRangeBytes is the size of the ranges of source and destination ports that begin struct xt_tcp and struct xt_udp.
	portRangeBytes = 8
)

func (p *samplePacket) evaluateTransportPayload(data rtnetlink.Attributes, offset, length uint32) bool {
	ports := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, sampleSourcePort), p.destinationPort)
	switch {
	case int(offset+length) <= len(ports):
		p.loadRegister(data, unix.NFTA_PAYLOAD_DREG, ports[offset:offset+length])
	case offset == tcpFlagsOffset && length == 1 && p.protocol == unix.IPPROTO_TCP:
		p.loadRegister(data, unix.NFTA_PAYLOAD_DREG, []byte{synFlag})
	default:
		p.loadUnknownValue()
	}
	// Operators block some ports on purpose.
	return !p.isRefusal
}

// evaluateTransportMatch evaluates the iptables match tcp, udp or multiport. The layouts are those of linux/netfilter/xt_tcpudp.h and xt_multiport.h.
func (p *samplePacket) evaluateTransportMatch(name string, options []byte) bool {
	const tcpBytes, multiportBytes, invertsFlags = 12, 48, 4
	switch {
	case p.isRefusal:
		return false
	case name == "udp" && len(options) > portRangeBytes:
		return p.matchesPortRanges(options, options[portRangeBytes])
	case name == "tcp" && len(options) >= tcpBytes:
		option, mask, flags, inversion := options[portRangeBytes], options[portRangeBytes+1], options[portRangeBytes+2], options[portRangeBytes+3]
		p.hasUnknownCondition = p.hasUnknownCondition || option != 0
		return p.matchesPortRanges(options, inversion) && (synFlag&mask == flags) == (inversion&invertsFlags == 0)
	case name == "multiport" && len(options) >= multiportBytes:
		return p.matchesPortList(options) == (options[multiportBytes-1] == 0)
	}
	p.hasUnknownCondition = true
	return true
}

// matchesPortRanges inverts the test of the source port if inversion has bit 0, and that of the destination port for bit 1.
func (p *samplePacket) matchesPortRanges(options []byte, inversion byte) bool {
	return isInPortRange(sampleSourcePort, options, options[2:]) == (inversion&1 == 0) && isInPortRange(p.destinationPort, options[4:], options[6:]) == (inversion&2 == 0)
}

func (p *samplePacket) matchesPortList(options []byte) bool {
	const sourceOnly, destinationOnly, maxPortCount, rangeFlagsOffset = 0, 1, 15, 32
	direction, ports := options[0], options[2:]
	for index := 0; index < min(int(options[1]), maxPortCount); index++ {
		first := ports[2*index:]
		if options[rangeFlagsOffset+index] != 0 {
			index++
		}
		last := ports[2*index:]
		if (direction != destinationOnly && isInPortRange(sampleSourcePort, first, last)) || (direction != sourceOnly && isInPortRange(p.destinationPort, first, last)) {
			return true
		}
	}
	return false
}

func isInPortRange(port uint16, first, last []byte) bool {
	return binary.NativeEndian.Uint16(first) <= port && port <= binary.NativeEndian.Uint16(last)
}
