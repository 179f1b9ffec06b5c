package firewall

import (
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A relay is a host that forwards a packet from one host to another, as an address's previous owner does. No host
// forwards a packet twice, even while hosts take each other for the owner. See journal/vxlan.md.
const (
	// The first relay sets the TTL to firstRelayTimeToLive, which numbers the later ones. The third is the last.
	firstRelayTimeToLive, thirdRelayTimeToLive = 4, 2
	// relayedSetName holds the sources and destinations for which this host was the first relay, for relayedTimeout.
	// While it has maxDynamicElementCount elements, the first relay of another pair can also be its third.
	relayedSetName = "relayed"
	relayedTimeout = time.Second
	// ipv4ChecksumOffset is the offset of the checksum in the IPv4 header.
	ipv4ChecksumOffset = 10
)

// buildRelayChains returns the chains of the forward hook, where the TTL has already been decremented.
func (f family) buildRelayChains(tunnel Tunnel) []*chain {
	// The 32-bit registers from NFT_REG32_00 overlay register 1.
	loadPair := []expr.Any{f.loadAddress(f.sourceOffset), &expr.Payload{
		DestRegister: unix.NFT_REG32_00 + f.addressBytes/wordBytes,
		Base:         expr.PayloadBaseNetworkHeader, Offset: f.destinationOffset, Len: f.addressBytes,
	}}
	relay := &chain{name: "relay"}
	if index := slices.IndexFunc(tunnel.HostAddresses, f.hasAddress); index >= 0 {
		own := netip.PrefixFrom(tunnel.HostAddresses[index], tunnel.HostAddresses[index].BitLen())
		relay.addRule(f.compareAddress(f.sourceOffset, expr.CmpOpEq, own), dropVerdict)
	}
	relay.addRule(f.limitTimeToLive(firstRelayTimeToLive))
	relay.addRule(slices.Concat(f.compareTimeToLive(expr.CmpOpEq, firstRelayTimeToLive), loadPair),
		&expr.Dynset{SrcRegKey: 1, SetName: relayedSetName, Operation: unix.NFT_DYNSET_OP_UPDATE})
	// Among three relays, only the first and the third can be the same host.
	relay.addRule(slices.Concat(f.compareTimeToLive(expr.CmpOpEq, thirdRelayTimeToLive), loadPair),
		&expr.Lookup{SourceRegister: 1, SetName: relayedSetName}, dropVerdict)
	relay.addRule(f.compareTimeToLive(expr.CmpOpLt, thirdRelayTimeToLive), dropVerdict)

	toPeer := &chain{name: "check_input_interface"}
	// A packet that this host has translated, or that comes from outside the cluster, begins its path here.
	toPeer.addRule(matchStatus(destinationNATStatus, true), returnVerdict)
	toPeer.addRule(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, tunnel.InterfaceName), newGoto(relay))
	fromUplink := &chain{name: "check_relay_source"}
	fromUplink.addRule(f.compareTimeToLive(expr.CmpOpLt, firstRelayTimeToLive), newGoto(relay))
	fromUplink.addRule(f.matchMember(true), newGoto(relay))
	for _, block := range f.selectPrefixes(tunnel.Blocks) {
		fromUplink.addRule(f.compareAddress(f.sourceOffset, expr.CmpOpEq, block), newGoto(relay))
	}
	for _, name := range tunnel.Uplinks {
		toPeer.addRule(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, name), newGoto(fromUplink))
	}
	forward := newFilterChain("limit_relays", nftables.ChainHookForward, nftables.ChainPriorityMangle)
	forward.addRule(compareInterface(expr.MetaKeyOIFNAME, expr.CmpOpEq, tunnel.InterfaceName), newGoto(toPeer))
	if tunnel.RoutesDirectly {
		loadNextHop := &expr.Rt{Key: f.nextHopKey, Register: 1}
		peerMatches := [][]expr.Any{{loadNextHop, &expr.Lookup{SourceRegister: 1, SetName: memberSetName}}}
		if prefix := tunnel.NextHopPrefix; f.hasAddress(prefix.Addr()) {
			leadingBytes := prefix.Addr().AsSlice()[:prefix.Bits()/8]
			peerMatches = append(peerMatches, []expr.Any{loadNextHop, &expr.Cmp{Register: 1, Data: leadingBytes}})
		}
		for _, block := range f.selectPrefixes(tunnel.Blocks) {
			for _, isToPeer := range peerMatches {
				isToBlock := f.compareAddress(f.destinationOffset, expr.CmpOpEq, block)
				forward.addRule(slices.Concat(isToBlock, isToPeer), newGoto(toPeer))
			}
		}
	}
	return []*chain{relay, fromUplink, toPeer, forward}
}

// addReturnRules drops a local container's packet that a relay has returned, unless it is for a local container.
// Before Linux 6.15, only prerouting can look up a route. The result holds the chains that the rules jump to.
func (f family) addReturnRules(prerouting *chain, tunnel Tunnel) []*chain {
	matchRoute := func(isSource bool, name string) []expr.Any {
		matches := compareInterface(0, expr.CmpOpEq, name)
		matches[0] = &expr.Fib{Register: 1, FlagSADDR: isSource, FlagDADDR: !isSource, ResultOIFNAME: true}
		return matches
	}
	fromPeer, relayed := &chain{name: "check_return"}, &chain{name: "check_relayed"}
	for _, name := range tunnel.listPeerInterfaces() {
		fromPeer.addRule(matchRoute(true, name), returnVerdict)
		relayed.addRule(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, name), newGoto(fromPeer))
	}
	for _, block := range f.selectPrefixes(tunnel.Blocks) {
		for _, name := range tunnel.listPeerInterfaces() {
			isToBlock := f.compareAddress(f.destinationOffset, expr.CmpOpEq, block)
			fromPeer.addRule(slices.Concat(isToBlock, matchRoute(false, name)), dropVerdict)
		}
		prerouting.addRule(slices.Concat(
			f.compareTimeToLive(expr.CmpOpLte, firstRelayTimeToLive), f.compareAddress(f.sourceOffset, expr.CmpOpEq, block),
		), &expr.Verdict{Kind: expr.VerdictJump, Chain: relayed.name})
	}
	return []*chain{fromPeer, relayed}
}

func (t Tunnel) listPeerInterfaces() []string { return append([]string{t.InterfaceName}, t.Uplinks...) }

// limitTimeToLive returns a rule that lowers a higher TTL to limit.
func (f family) limitTimeToLive(limit byte) []expr.Any {
	write := &expr.Payload{
		OperationType: expr.PayloadWrite, SourceRegister: 1,
		Base: expr.PayloadBaseNetworkHeader, Offset: f.timeToLiveOffset, Len: 1,
	}
	if f.tableFamily == nftables.TableFamilyIPv4 {
		write.CsumType, write.CsumOffset = expr.CsumTypeInet, ipv4ChecksumOffset
	}
	return append(f.compareTimeToLive(expr.CmpOpGt, limit), &expr.Immediate{Register: 1, Data: []byte{limit}}, write)
}

func (f family) compareTimeToLive(operator expr.CmpOp, value byte) []expr.Any {
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: f.timeToLiveOffset, Len: 1},
		&expr.Cmp{Op: operator, Register: 1, Data: []byte{value}},
	}
}
