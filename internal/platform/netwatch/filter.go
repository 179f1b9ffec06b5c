package netwatch

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Offsets in struct rtmsg.
const (
	familyOffset   = 0
	lengthOffset   = 1
	tableOffset    = 4
	protocolOffset = 5
	scopeOffset    = 6
	typeOffset     = 7
)

const (
	// destinationOffset is that of RTA_DST in a message, where it follows RTA_TABLE.
	destinationOffset = unix.NLMSG_HDRLEN + unix.SizeofRtMsg + 8 + unix.SizeofRtAttr
	// These are NETCONFA_FORWARDING, NETCONFA_RP_FILTER and NETCONFA_PROXY_NEIGH.
	forwardingAttribute, reversePathAttribute, proxyARPAttribute = 2, 3, 5
	netconfHeaderSize, nextHopHeaderSize                         = 4, 8
	// nextHopProtocolOffset is an offset in struct nhmsg.
	nextHopProtocolOffset = 2
)

var (
	acceptMessage, dropMessage = bpf.RetConstant{Val: math.MaxUint32}, bpf.RetConstant{}
	loadMessageKind            = bpf.LoadAbsolute{Off: 4, Size: 2}
	// loadNetconfInterface loads NETCONFA_IFINDEX, which is the first attribute.
	loadNetconfInterface = bpf.LoadAbsolute{Off: unix.NLMSG_HDRLEN + netconfHeaderSize + unix.SizeofRtAttr, Size: 4}
	// loadNetconfKind and loadNetconfValue load the second attribute.
	loadNetconfKind  = bpf.LoadAbsolute{Off: loadNetconfInterface.Off + 6, Size: 2}
	loadNetconfValue = bpf.LoadAbsolute{Off: loadNetconfInterface.Off + 8, Size: 4}
	// loadAddressWord loads bits 64 to 95 of IFA_ADDRESS, which is the first attribute.
	loadAddressWord = bpf.LoadAbsolute{Off: unix.NLMSG_HDRLEN + unix.SizeofIfAddrmsg + unix.SizeofRtAttr + 8, Size: 4}
)

// buildRouteFilter accepts changes of the settings of all interfaces, the end of IPv4 forwarding or proxy ARP on one,
// deleted addresses of fe80::82:0:0/96, deleted routes of routeProtocol, and routes that may lead directly to a network, or to one address that buildContainerFilter does not drop.
// With includesContainers, it also accepts an interface that goes down.
func buildRouteFilter(routeProtocol uint8, includesContainers bool, blocks []netip.Prefix) []bpf.Instruction {
	const allInterfaces, nextHopWord = math.MaxUint32, 0x82
	linkFilter := buildLinkDownFilter()
	if !includesContainers {
		linkFilter = []bpf.Instruction{dropMessage}
	}
	return slices.Concat(
		runIfEqual(loadMessageKind, encodeKind(unix.RTM_NEWNETCONF), slices.Concat(
			runIfEqual(loadNetconfInterface, allInterfaces, acceptMessage),
			runIfEqual(loadField(familyOffset), unix.AF_INET6, dropMessage),
			runIfEqual(loadNetconfValue, 0, slices.Concat(
				runIfEqual(loadNetconfKind, encodeKind(proxyARPAttribute), acceptMessage),
				acceptOnly(loadNetconfKind, encodeKind(forwardingAttribute)))...),
			[]bpf.Instruction{dropMessage})...),
		runIfEqual(loadMessageKind, encodeKind(unix.RTM_NEWLINK), linkFilter...),
		runIfEqual(loadMessageKind, encodeKind(unix.RTM_DELLINK), dropMessage),
		runIfEqual(loadMessageKind, encodeKind(unix.RTM_NEWADDR), dropMessage),
		runIfEqual(loadMessageKind, encodeKind(unix.RTM_DELADDR), acceptOnly(loadAddressWord, nextHopWord)...),
		runIfEqual(loadMessageKind, encodeKind(unix.RTM_DELNETCONF), dropMessage),
		runIfEqual(loadField(protocolOffset), uint32(routeProtocol), acceptOnly(loadMessageKind, encodeKind(unix.RTM_DELROUTE))...),
		buildContainerFilter(includesContainers, blocks),
		runIfEqual(loadField(familyOffset), unix.AF_INET, acceptOnly(loadField(scopeOffset), unix.RT_SCOPE_LINK)...),
		acceptOnly(loadField(typeOffset), unix.RTN_UNICAST))
}

// buildTunnelFilter decides every message about a routing rule or a nexthop object. Unless tunnel is zero, it accepts their
// deletions, and each change of the tunnel's interfaces, a reverse path filter or a default route. It passes other messages on.
func buildTunnelFilter(routeProtocol uint8, tunnel Tunnel) (filter []bpf.Instruction) {
	if tunnel != (Tunnel{}) {
		// IFLA_IFNAME is the first attribute.
		loadName := bpf.LoadAbsolute{Off: unix.NLMSG_HDRLEN + unix.SizeofIfInfomsg + unix.SizeofRtAttr, Size: 4}
		acceptDevice := runIfEqual(loadName, binary.BigEndian.Uint32([]byte(tunnel.NamePrefix)), acceptMessage)
		filter = slices.Concat(
			runIfEqual(loadMessageKind, encodeKind(unix.RTM_NEWLINK), acceptDevice...),
			runIfEqual(loadMessageKind, encodeKind(unix.RTM_DELLINK), acceptDevice...),
			runIfEqual(loadMessageKind, encodeKind(unix.RTM_DELRULE), acceptOnly(loadField(tableOffset), uint32(tunnel.Table))...),
			runIfEqual(loadMessageKind, encodeKind(unix.RTM_DELNEXTHOP), acceptOnly(loadField(nextHopProtocolOffset), uint32(routeProtocol))...),
			runIfEqual(loadMessageKind, encodeKind(unix.RTM_NEWNETCONF), runIfEqual(loadNetconfKind, encodeKind(reversePathAttribute), acceptMessage)...))
		for _, kind := range []uint16{unix.RTM_NEWROUTE, unix.RTM_DELROUTE} {
			filter = append(filter, runIfEqual(loadMessageKind, encodeKind(kind), runIfEqual(loadField(lengthOffset), 0, acceptMessage)...)...)
		}
		loadFirstWord := bpf.LoadAbsolute{Off: unix.NLMSG_HDRLEN + addressOffset, Size: 4}
		for _, word := range tunnel.AddressWords {
			acceptAddress := runIfEqual(loadFirstWord, binary.BigEndian.Uint32(word[:]), acceptMessage)
			filter = append(filter, runIfEqual(loadMessageKind, encodeKind(unix.RTM_DELADDR), acceptAddress...)...)
		}
	}
	for _, kind := range []uint16{unix.RTM_NEWRULE, unix.RTM_DELRULE, unix.RTM_NEWNEXTHOP, unix.RTM_DELNEXTHOP} {
		filter = append(filter, runIfEqual(loadMessageKind, encodeKind(kind), dropMessage)...)
	}
	return filter
}

// buildLocalRouteFilter accepts the new local route of address, unless that is zero. It passes other messages on.
func buildLocalRouteFilter(address netip.Addr) []bpf.Instruction {
	if !address.IsValid() {
		return nil
	}
	filter := []bpf.Instruction{acceptMessage}
	for offset := 0; offset < address.BitLen()/8; offset += 4 {
		filter = runIfEqual(bpf.LoadAbsolute{Off: uint32(destinationOffset + offset), Size: 4}, binary.BigEndian.Uint32(address.AsSlice()[offset:]), filter...)
	}
	filter = runIfEqual(loadField(lengthOffset), uint32(address.BitLen()), filter...)
	return runIfEqual(loadMessageKind, encodeKind(unix.RTM_NEWROUTE), runIfEqual(loadField(typeOffset), unix.RTN_LOCAL, filter...)...)
}

func loadField(offset uint32) bpf.Instruction {
	return bpf.LoadAbsolute{Off: unix.NLMSG_HDRLEN + offset, Size: 1}
}

// buildContainerFilter drops the routes to one address of blocks, or to any one address if blocks is empty. With keepsIPv4, it drops only IPv6 routes.
func buildContainerFilter(keepsIPv4 bool, blocks []netip.Prefix) (filter []bpf.Instruction) {
	if len(blocks) == 0 {
		blocks = []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 0), netip.PrefixFrom(netip.IPv6Unspecified(), 0)}
	}
	var ipv4Blocks []netip.Prefix
	for _, block := range blocks {
		if block.Addr().Is4() {
			ipv4Blocks = append(ipv4Blocks, block)
			continue
		}
		body := []bpf.Instruction{dropMessage}
		for bit := 0; bit < block.Bits(); bit += 32 {
			applyMask := bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: math.MaxUint32 << max(bit+32-block.Bits(), 0)}
			body = append([]bpf.Instruction{bpf.LoadAbsolute{Off: uint32(destinationOffset + bit/8), Size: 4}},
				runIfEqual(applyMask, binary.BigEndian.Uint32(block.Addr().AsSlice()[bit/8:]), body...)...)
		}
		filter = append(filter, runIfEqual(loadField(lengthOffset), uint32(block.Addr().BitLen()), body...)...)
	}
	if keepsIPv4 {
		return filter
	}
	return append(filter, runIfEqual(loadField(lengthOffset), 32, buildIPv4DestinationFilter(ipv4Blocks)...)...)
}

// buildIPv4DestinationFilter drops the routes into blocks, which it sorts. It loads the destination only once,
// because the kernel expands each load, and limits the old and the new filter together to net.core.optmem_max.
func buildIPv4DestinationFilter(blocks []netip.Prefix) []bpf.Instruction {
	// Each mask then applies to the result of the previous one.
	slices.SortFunc(blocks, func(left, right netip.Prefix) int { return right.Bits() - left.Bits() })
	filter := []bpf.Instruction{bpf.LoadAbsolute{Off: destinationOffset, Size: 4}}
	for index, block := range blocks {
		filter = append(filter, bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: math.MaxUint32 << (32 - block.Bits())},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: binary.BigEndian.Uint32(block.Addr().AsSlice()), SkipTrue: uint8(2*(len(blocks)-index) - 1)})
	}
	return append(filter, bpf.Jump{Skip: 1}, dropMessage)
}

// buildLinkDownFilter accepts an RTM_NEWLINK that clears IFF_UP. That of a new interface has every bit of ifi_change set.
func buildLinkDownFilter() []bpf.Instruction {
	loadFlags, loadChange := bpf.LoadAbsolute{Off: unix.NLMSG_HDRLEN + 8, Size: 4}, bpf.LoadAbsolute{Off: unix.NLMSG_HDRLEN + 12, Size: 4}
	upFlag := binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, unix.IFF_UP))
	return append(runIfEqual(loadChange, math.MaxUint32, dropMessage),
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: upFlag, SkipTrue: 1}, dropMessage,
		loadFlags, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: upFlag, SkipTrue: 1}, acceptMessage, dropMessage)
}

// buildFirewallFilter accepts the one message that ends each transaction.
func buildFirewallFilter() []bpf.Instruction {
	return acceptOnly(loadMessageKind, encodeKind(unix.NFNL_SUBSYS_NFTABLES<<8|unix.NFT_MSG_NEWGEN))
}

func runIfEqual(load bpf.Instruction, value uint32, body ...bpf.Instruction) []bpf.Instruction {
	return append([]bpf.Instruction{load, bpf.JumpIf{Cond: bpf.JumpEqual, Val: value, SkipFalse: uint8(len(body))}}, body...)
}

func acceptOnly(load bpf.Instruction, value uint32) []bpf.Instruction {
	return append(runIfEqual(load, value, acceptMessage), dropMessage)
}

// encodeKind returns what a filter, which loads big-endian, reads for a message of kind.
func encodeKind(kind uint16) uint32 {
	return uint32(binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, kind)))
}
