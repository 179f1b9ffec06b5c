package firewall

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

const tunnelTableName, memberSetName = tableName + "_vxlan", "members"

// maxForwardedTimeToLive is the highest TTL with which a member forwards another sender's packet for the VXLAN port.
// A member's own packet starts with 64, so it can pass 39 routers and still have a higher one.
const maxForwardedTimeToLive = 24

// Tunnel describes the rules around the VXLAN interface.
type Tunnel struct {
	InterfaceName     string
	Port              uint16
	NetworkIdentifier uint32
	Blocks            []netip.Prefix
	// HostAddresses holds, for at most each family, the source to which peers reply through the tunnel.
	HostAddresses []netip.Addr
	// LocalEndpoint is the address to which peers send. It is invalid if a NAT gateway has that address.
	LocalEndpoint netip.Addr
	// HostRouteMark is the bit of the packet mark that selects the route through the tunnel to another host's own address.
	HostRouteMark uint32
	// Masquerades means that a container's connection to another host's own address needs no tunnel.
	Masquerades bool
	// Unmasqueraded holds the sources for which Masquerades is false.
	Unmasqueraded []netip.Prefix
	// Unrouted and IsImporting are those of Foreign. Members have no route through the tunnel to such sources.
	Unrouted    []netip.Prefix
	IsImporting bool
	// Uplinks lead to or from other members. On RelaxedInterfaces, these rules replace a strict reverse path filter.
	Uplinks, RelaxedInterfaces []string
	// DefaultInterfaces have a default route. On them and on Uplinks, the network can route replies to containers.
	DefaultInterfaces []string
	// RoutesDirectly means that a route to a peer can have a gateway: a member's address, or one of NextHopPrefix.
	RoutesDirectly bool
	NextHopPrefix  netip.Prefix
	// IsSwitching means that routes are moving into the tunnel, and that their flows are being replaced.
	IsSwitching bool
	// OverriddenBlocks have routes that move into the tunnel only when a BGP daemon stops.
	OverriddenBlocks []netip.Prefix
}

func (f family) newTunnelTable() *nftables.Table {
	return &nftables.Table{Family: f.tableFamily, Name: tunnelTableName}
}

// SetTunnel atomically replaces the tunnel's table of a family if that differs. Only members may send VXLAN packets.
func (f Firewall) SetTunnel(tunnel Tunnel, members []netip.Addr) error {
	for _, ipFamily := range families {
		set := addressSet{name: memberSetName, isHashed: true, elements: ipFamily.encodeAddresses(members)}
		relayed := addressSet{name: relayedSetName, isHashed: true, timeout: relayedTimeout, holdsPairs: true}
		unrouted := ipFamily.newUnroutedSet(tunnel.Unrouted)
		if err := f.ensureTable(ipFamily.newTunnelTable(), ipFamily.buildTunnelChains(tunnel), set, relayed, unrouted); err != nil {
			return err
		}
	}
	return f.connection.Flush()
}

// HasTunnel reports whether the rules of tunnel are installed. It does not read the members.
func (f Firewall) HasTunnel(tunnel Tunnel) bool {
	return !slices.ContainsFunc(families, func(ipFamily family) bool {
		return !f.hasChains(ipFamily.newTunnelTable(), ipFamily.buildTunnelChains(tunnel))
	})
}

// ChangeMembers takes the same time for any number of members. It fails if an address of removed is no member.
func (f Firewall) ChangeMembers(added, removed []netip.Addr) error {
	for _, ipFamily := range families {
		set := &nftables.Set{Table: ipFamily.newTunnelTable(), Name: memberSetName}
		for batch := range slices.Chunk(ipFamily.encodeAddresses(added), maxElementBatchSize) {
			if err := f.connection.SetAddElements(set, batch); err != nil {
				return err
			}
		}
		for batch := range slices.Chunk(ipFamily.encodeAddresses(removed), maxElementBatchSize) {
			if err := f.connection.SetDeleteElements(set, batch); err != nil {
				return err
			}
		}
	}
	return f.connection.Flush()
}

// ListMembers returns the installed members.
func (f Firewall) ListMembers() (members []netip.Addr) {
	for _, ipFamily := range families {
		elements, _ := f.connection.GetSetElements(
			&nftables.Set{Table: ipFamily.newTunnelTable(), Name: memberSetName},
		) // The table may be missing.
		for _, element := range elements {
			address, _ := netip.AddrFromSlice(element.Key)
			members = append(members, address)
		}
	}
	return members
}

// RemoveTunnel deletes the tables of SetTunnel.
func (f Firewall) RemoveTunnel() error {
	for _, ipFamily := range families {
		f.deleteTableIfPresent(ipFamily.newTunnelTable())
	}
	return f.connection.Flush()
}

// encodeAddresses returns those of addresses that are of the family, in ascending order.
func (f family) encodeAddresses(addresses []netip.Addr) (elements []nftables.SetElement) {
	for _, address := range slices.SortedFunc(slices.Values(addresses), netip.Addr.Compare) {
		if f.hasAddress(address) {
			elements = append(elements, nftables.SetElement{Key: address.AsSlice()})
		}
	}
	return elements
}

func (f family) buildTunnelChains(tunnel Tunnel) []*chain {
	// Each flow in the tunnel has its own source port, so tracking the outer packets would double the host's flows.
	isEncapsulated := slices.Concat(matchUDPPort(tunnel.Port), matchVXLANHeader(tunnel.NetworkIdentifier))
	received := newFilterChain("untrack_received", nftables.ChainHookPrerouting, nftables.ChainPriorityRef(*nftables.ChainPriorityRaw-1))
	// With the mark, another firewall's reverse path rule finds the route that the container's reply takes.
	isFromTunnel := compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, tunnel.InterfaceName)
	received.addRule(slices.Concat(isFromTunnel, f.matchMember(true)), setMarkBits(tunnel.HostRouteMark)...)
	received.addRule(slices.Concat(isEncapsulated, f.matchMember(true)), &expr.Notrack{})
	sent := newFilterChain("untrack_sent", nftables.ChainHookOutput, nftables.ChainPriorityRaw)
	sent.addRule(isEncapsulated, &expr.Notrack{})
	return slices.Concat(f.buildAdmissionChains(tunnel), f.buildRelayChains(tunnel),
		[]*chain{received, sent, f.buildSourceChain(tunnel)})
}

// addSwitchRule drops a TCP segment that arrives while its flow is being replaced, so that its sender repeats it.
// It would otherwise get another translation, or be answered with a reset.
func addSwitchRule(target *chain, tunnel Tunnel) {
	if tunnel.IsSwitching {
		loadState, states := &expr.Ct{Key: expr.CtKeySTATE, Register: 1}, encodeWord(expr.CtStateBitNEW|expr.CtStateBitINVALID)
		target.addRule(slices.Concat(matchSegmentWithoutSYN(), compareMasked(loadState, states, expr.CmpOpNeq, encodeWord(0))), dropVerdict)
	}
}

func matchSegmentWithoutSYN() []expr.Any {
	const tcpFlagsOffset, synFlag = 13, 2
	loadFlags := &expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: tcpFlagsOffset, Len: 1}
	return slices.Concat(matchProtocol(unix.IPPROTO_TCP), compareMasked(loadFlags, []byte{synFlag}, expr.CmpOpEq, []byte{0}))
}

func setMarkBits(bits uint32) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyMARK, Register: 1},
		&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: wordBytes, Mask: encodeWord(^bits), Xor: encodeWord(bits)},
		&expr.Meta{Key: expr.MetaKeyMARK, Register: 1, SourceRegister: true},
	}
}

// buildAdmissionChains sees each arriving packet after its destination NAT and before its source NAT. So a
// container can reach no member's port, whether through its own host's address or through a translated port.
func (f family) buildAdmissionChains(tunnel Tunnel) []*chain {
	hasNoReversePath := []expr.Any{
		&expr.Fib{
			Register:  1,
			FlagSADDR: true,
			FlagMARK:  true,
			FlagIIF:   true,
			ResultOIF: true,
		},
		&expr.Cmp{Register: 1, Data: encodeWord(0)},
	}
	sender := &chain{name: "check_sender"}
	sender.addRule(f.matchMember(false), dropVerdict)
	// A member's packets are untracked. A translated one was sent to another port, which the sender's host does not guard.
	sender.addRule(matchStatus(sourceNATStatus|destinationNATStatus, true), dropVerdict)
	// The sender's host does not know this host's local addresses, so it forwards a container's packet to them.
	if !tunnel.LocalEndpoint.IsValid() {
		sender.addRule(f.compareTimeToLive(expr.CmpOpLte, maxForwardedTimeToLive), dropVerdict)
	}
	for _, name := range tunnel.Uplinks {
		sender.addRule(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, name), returnVerdict)
	}
	// A container can forge a member's address.
	sender.addRule(hasNoReversePath, dropVerdict)

	// The interface accepts every VNI, on every address of the host. The kernel can split a packet into datagrams
	// after this hook, so a header shows only the first: addresses alone keep a container from a member's port.
	isForHost := []expr.Any{
		&expr.Fib{Register: 1, FlagDADDR: true, ResultADDRTYPE: true},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: encodeWord(unix.RTN_UNICAST)},
	}
	port := &chain{name: "check_port"}
	if endpoint := tunnel.LocalEndpoint; f.hasAddress(endpoint) {
		isForOtherAddress := f.compareAddress(f.destinationOffset, expr.CmpOpNeq, netip.PrefixFrom(endpoint, endpoint.BitLen()))
		port.addRule(slices.Concat(isForOtherAddress, f.matchMemberAt(f.destinationOffset, false), isForHost), dropVerdict)
	}
	port.addRule(matchVXLANHeader(tunnel.NetworkIdentifier), newGoto(sender))
	port.addRule(f.matchMemberAt(f.destinationOffset, true), dropVerdict)
	port.addRule(isForHost, dropVerdict)
	port.addRule(f.limitTimeToLive(maxForwardedTimeToLive))

	admission := newFilterChain("admit", nftables.ChainHookPrerouting, nftables.ChainPriorityFilter)
	addSwitchRule(admission, tunnel)
	admission.addRule(matchUDPPort(tunnel.Port), newGoto(port))
	targets := append(f.addReturnRules(admission, tunnel), sender, port, f.addHostRouteRules(admission, tunnel))
	if f.tableFamily != nftables.TableFamilyIPv4 || len(tunnel.RelaxedInterfaces) == 0 {
		return append(targets, admission)
	}

	// Two hosts may choose different paths to each other, and a previous owner passes on a third host's packets.
	reversePath := &chain{name: "check_reverse_path"}
	for _, block := range f.selectPrefixes(tunnel.Blocks) {
		reversePath.addRule(f.compareAddress(f.sourceOffset, expr.CmpOpEq, block), returnVerdict)
	}
	isFromTunnel := compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, tunnel.InterfaceName)
	for _, prefix := range f.selectPrefixes(tunnel.listUnmasqueradedPrefixes()) {
		reversePath.addRule(slices.Concat(isFromTunnel, f.compareAddress(f.destinationOffset, expr.CmpOpEq, prefix)), returnVerdict)
	}
	reversePath.addRule(slices.Concat(f.matchMember(false), hasNoReversePath), dropVerdict)
	for _, name := range tunnel.RelaxedInterfaces {
		admission.addRule(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, name), newGoto(reversePath))
	}
	return append(targets, reversePath, admission)
}

// addHostRouteRules marks a container's packet for another host's own address, unless NAT will give it this host's
// source. Such a packet needs no tunnel, so it also reaches a member that has none. The result is a chain that the
// rules jump to.
func (f family) addHostRouteRules(prerouting *chain, tunnel Tunnel) *chain {
	const originalDirection, replyDirection = 0, 1
	matchDirection := func(direction byte) []expr.Any {
		return []expr.Any{&expr.Ct{Key: expr.CtKeyDIRECTION, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{direction}}}
	}
	setMark := setMarkBits(tunnel.HostRouteMark)
	hostRoute, isPublished := &chain{name: "select_host_route"}, matchStatus(destinationNATStatus, true)
	hostRoute.addRule(slices.Concat(matchDirection(replyDirection), isPublished), returnVerdict)
	if tunnel.Masquerades {
		for _, prefix := range f.selectPrefixes(tunnel.Unmasqueraded) {
			hostRoute.addRule(slices.Concat(f.compareAddress(f.sourceOffset, expr.CmpOpEq, prefix), setMark), returnVerdict)
		}
		hostRoute.addRule(matchDirection(originalDirection), returnVerdict)
	}
	hostRoute.addRule(setMark)
	for _, block := range f.selectPrefixes(tunnel.Blocks) {
		isFromBlock := f.compareAddress(f.sourceOffset, expr.CmpOpEq, block)
		prerouting.addRule(
			slices.Concat(isFromBlock, f.matchMemberAt(f.destinationOffset, true)),
			&expr.Verdict{Kind: expr.VerdictJump, Chain: hostRoute.name},
		)
	}
	return hostRoute
}

// buildSourceChain gives each connection that enters the tunnel a source to which the peer has a route. It precedes
// other programs' masquerading, which would choose an arbitrary address, because the interface has no global one.
func (f family) buildSourceChain(tunnel Tunnel) *chain {
	source := &chain{name: "select_source", priority: nftables.ChainPriorityRef(*nftables.ChainPriorityNATSource - 2)}
	addSwitchRule(source, tunnel) // The host's own segments do not pass prerouting.
	index := slices.IndexFunc(tunnel.HostAddresses, f.hasAddress)
	if index < 0 {
		return source
	}
	takeHostAddress := []expr.Any{
		&expr.Immediate{Register: 1, Data: tunnel.HostAddresses[index].AsSlice()},
		&expr.NAT{
			Type:        expr.NATTypeSourceNAT,
			Family:      uint32(f.tableFamily),
			RegAddrMin:  1,
			RegAddrMax:  1,
			FullyRandom: true,
		},
	}
	isFromHost := []expr.Any{
		&expr.Fib{
			Register:       1,
			FlagSADDR:      true,
			ResultADDRTYPE: true,
		},
		&expr.Cmp{Register: 1, Data: encodeWord(unix.RTN_LOCAL)},
	}
	// Every host has a bridge's gateway. An uplink without an IPv6 address makes that the source on a shared link too.
	for _, block := range f.selectPrefixes(tunnel.Blocks) {
		for _, name := range tunnel.Uplinks {
			if block.Addr().Is6() {
				source.addRule(slices.Concat(
					compareInterface(expr.MetaKeyOIFNAME, expr.CmpOpEq, name),
					f.compareAddress(
						f.sourceOffset,
						expr.CmpOpEq,
						block,
					),
					f.compareAddress(f.destinationOffset, expr.CmpOpEq, block),
					isFromHost,
				), takeHostAddress...)
			}
		}
	}
	isMasqueraded := compareMasked(&expr.Meta{Key: expr.MetaKeyMARK, Register: 1}, encodeWord(masqueradeMarks), expr.CmpOpNeq, encodeWord(0))
	movingBlocks := tunnel.OverriddenBlocks
	if tunnel.IsSwitching {
		movingBlocks = tunnel.Blocks
	}
	// Masquerading would bind a flow that starts now to the uplink that its route is about to leave.
	for _, block := range f.selectPrefixes(movingBlocks) {
		for _, name := range tunnel.Uplinks {
			isToUplink := compareInterface(expr.MetaKeyOIFNAME, expr.CmpOpEq, name)
			source.addRule(slices.Concat(isToUplink, isMasqueraded, f.compareAddress(f.destinationOffset, expr.CmpOpEq, block)), takeHostAddress...)
		}
	}
	source.addRule(compareInterface(expr.MetaKeyOIFNAME, expr.CmpOpNeq, tunnel.InterfaceName), returnVerdict)
	source.addRule(isMasqueraded, takeHostAddress...)
	source.addRule(f.matchMember(true), returnVerdict)
	source.addRule(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, tunnel.InterfaceName), returnVerdict)
	source.addRule(isFromHost, takeHostAddress...)
	externalInterfaces := slices.Compact(slices.Sorted(slices.Values(slices.Concat(tunnel.Uplinks, tunnel.DefaultInterfaces))))
	isToMember, unrouted := f.matchMemberAt(f.destinationOffset, true), f.newUnroutedSet(tunnel.Unrouted)
	// The network routes the replies to another machine, but not those to a local bridge such as docker0.
	for _, name := range externalInterfaces {
		f.addSetRule(source, f.sourceOffset, unrouted, append(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, name), returnVerdict)...)
	}
	f.addSetRule(source, f.sourceOffset, unrouted, slices.Concat(isToMember, takeHostAddress)...)
	for _, block := range f.selectPrefixes(tunnel.Blocks) {
		isFromBlock := f.compareAddress(f.sourceOffset, expr.CmpOpEq, block)
		// A translation to the same address excludes the masquerading of all that leaves the blocks, as by ipMasq.
		// A container that has not been imported yet needs that masquerading.
		if !tunnel.IsImporting {
			source.addRule(slices.Concat(isFromBlock, isToMember),
				f.loadAddress(f.sourceOffset), &expr.NAT{Type: expr.NATTypeSourceNAT, Family: uint32(f.tableFamily), RegAddrMin: 1, RegAddrMax: 1})
		}
		source.addRule(isFromBlock, returnVerdict)
	}
	// The network can route an unmasqueraded container's replies through this host, which has not seen the request.
	// Conntrack takes such a UDP datagram, or a TCP segment without SYN, for the start of a connection.
	// A packet from another interface, such as a local bridge, starts one: peers may have no route to its source.
	for _, prefix := range f.selectPrefixes(tunnel.listUnmasqueradedPrefixes()) {
		for _, name := range externalInterfaces {
			isRouted := slices.Concat(compareInterface(expr.MetaKeyIIFNAME, expr.CmpOpEq, name),
				f.compareAddress(f.destinationOffset, expr.CmpOpEq, prefix), matchStatus(destinationNATStatus, false))
			source.addRule(slices.Concat(isRouted, matchProtocol(unix.IPPROTO_UDP)), returnVerdict)
			source.addRule(slices.Concat(isRouted, matchSegmentWithoutSYN()), returnVerdict)
		}
	}
	source.addRule(takeHostAddress)
	return source
}

// listUnmasqueradedPrefixes returns the prefixes of the containers that keep their source outside the blocks.
func (t Tunnel) listUnmasqueradedPrefixes() []netip.Prefix {
	if t.Masquerades {
		return t.Unmasqueraded
	}
	return t.Blocks
}

// These are IPS_SRC_NAT and IPS_DST_NAT.
const sourceNATStatus, destinationNATStatus = 1 << 4, 1 << 5

// matchStatus matches a tracked packet whose connection has one of bits, or none of them.
func matchStatus(bits uint32, isSet bool) []expr.Any {
	operator := expr.CmpOpEq
	if isSet {
		operator = expr.CmpOpNeq
	}
	return compareMasked(&expr.Ct{Key: expr.CtKeySTATUS, Register: 1}, encodeWord(bits), operator, encodeWord(0))
}

func matchProtocol(protocol byte) []expr.Any {
	return []expr.Any{&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}, &expr.Cmp{Register: 1, Data: []byte{protocol}}}
}

// matchMember matches a packet whose source is a member's address, or one whose source is not.
func (f family) matchMember(isMember bool) []expr.Any {
	return f.matchMemberAt(f.sourceOffset, isMember)
}

func (f family) matchMemberAt(headerOffset uint32, isMember bool) []expr.Any {
	return []expr.Any{
		f.loadAddress(headerOffset),
		&expr.Lookup{SourceRegister: 1, SetName: memberSetName, Invert: !isMember},
	}
}

func matchUDPPort(port uint16) []expr.Any { return matchDestinationPort(unix.IPPROTO_UDP, port) }

func matchDestinationPort(protocol byte, port uint16) []expr.Any {
	return append(matchProtocol(protocol),
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
		&expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)},
	)
}

// matchVXLANHeader compares the second word of the header, which has the VNI and a reserved byte (RFC 7348).
func matchVXLANHeader(networkIdentifier uint32) []expr.Any {
	const identifierOffset = 12
	return []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: identifierOffset, Len: 4},
		&expr.Cmp{Register: 1, Data: binary.BigEndian.AppendUint32(nil, networkIdentifier<<8)},
	}
}

func newGoto(target *chain) expr.Any {
	return &expr.Verdict{Kind: expr.VerdictGoto, Chain: target.name}
}
