package firewall

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
	"ringlet/internal/platform/sysctl"
)

const (
	tableName = "ringlet"
	// masqueradeMarks are the bits by which portmap and kube-proxy ask for masquerading.
	masqueradeMarks = 0x2000 | 0x4000
	// metaKeyOutputKind is NFT_META_OIFKIND, which requires Linux 5.1.
	metaKeyOutputKind expr.MetaKey = 27
	// routedClientSetName holds the machines that have opened a TCP connection to a container's own address.
	// routedClientTimeout exceeds the five days after which conntrack forgets an idle connection.
	routedClientSetName = "routed_clients"
	routedClientTimeout = 30 * 24 * time.Hour
)

// Foreign holds the parts of the blocks that belong to other machines or to the host, and those that are not masqueraded.
type Foreign struct {
	// Unrouted holds the excluded and the reserved prefixes. A container may have had an address before its reservation.
	Unrouted, Excluded []netip.Prefix
	// Unmasqueraded holds the prefixes of the containers that keep their source address.
	Unmasqueraded []netip.Prefix
	// IsImporting means that the addresses that no host has claimed get no route either.
	IsImporting bool
}

func (f family) newUnroutedSet(prefixes []netip.Prefix) addressSet {
	return f.newAddressSet("unrouted", prefixes)
}

// buildChains returns the table for blocks. Only a connection's first packet traverses its NAT chains.
func (f family) buildChains(blocks []netip.Prefix, unrouted, excluded, unmasqueraded addressSet, hasOutputKind bool) []*chain {
	// The first translation of a connection is final. So "egress" runs after the
	// operator's own rules, and "internal" before the rules of the standard
	// plugins' ipMasq, which exempt only a container's own block.
	egress := &chain{name: "egress", priority: nftables.ChainPriorityRef(*nftables.ChainPriorityNATSource + 20)}
	internal := &chain{name: "internal", priority: nftables.ChainPriorityRef(*nftables.ChainPriorityNATSource - 1)}
	translate, keepSource := &chain{name: "translate"}, &chain{name: "keep_source"}
	loadMark := &expr.Meta{Key: expr.MetaKeyMARK, Register: 1}
	keepSource.addRule(compareMasked(loadMark, binary.NativeEndian.AppendUint32(nil, masqueradeMarks), expr.CmpOpNeq, make([]byte, 4)), returnVerdict)
	// Random ports keep simultaneous connections of different containers from choosing the same one.
	masquerade := &expr.Masq{FullyRandom: true}
	f.addSetRule(egress, f.sourceOffset, excluded, returnVerdict)
	f.addSetRule(egress, f.sourceOffset, unmasqueraded, returnVerdict)
	// Only a packet of the host's own processes has a socket's owner.
	f.addSetRule(egress, f.sourceOffset, unrouted, &expr.Meta{Key: expr.MetaKeySKUID, Register: 1}, &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{255, 255, 255, 255}}, returnVerdict)
	f.addSetRule(translate, f.destinationOffset, excluded, masquerade)
	// A reserved address may be a container's if it is behind a veth interface, or on a bridge without a router between.
	onLink := []expr.Any{&expr.Rt{Key: f.nextHopKey, Register: 1}, &expr.Lookup{SourceRegister: 1, SetName: unrouted.name}}
	if hasOutputKind {
		onLink = append(onLink, &expr.Meta{Key: metaKeyOutputKind, Register: 1}, &expr.Cmp{Register: 1, Data: []byte("bridge\x00")})
	}
	chains := []*chain{translate, egress}
	if len(unrouted.elements) > 0 {
		nextHop := f.buildNextHopChain(unrouted, masquerade)
		chains = slices.Insert(chains, 0, nextHop)
		f.addSetRule(translate, f.destinationOffset, unrouted, append(onLink, &expr.Verdict{Kind: expr.VerdictGoto, Chain: nextHop.name})...)
	}
	// The interface's kind would also match the uplink of a host that is itself a container.
	isOtherInterface := []expr.Any{&expr.Meta{Key: expr.MetaKeyOIFNAME, Register: 1}}
	for _, prefix := range sysctl.ContainerInterfacePrefixes {
		isOtherInterface = append(isOtherInterface, &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte(prefix)})
	}
	f.addSetRule(translate, f.destinationOffset, unrouted, append(isOtherInterface, masquerade)...)
	f.addSetRule(translate, f.destinationOffset, unrouted, &expr.Meta{Key: expr.MetaKeyOIFNAME, Register: 1}, &expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte(sysctl.LXCBridgePrefix)}, masquerade)
	f.addSetRule(keepSource, f.destinationOffset, unrouted, returnVerdict)
	for _, block := range blocks {
		isFromBlock, isToBlock := f.compareAddress(f.sourceOffset, expr.CmpOpEq, block), f.compareAddress(f.destinationOffset, expr.CmpOpEq, block)
		egress.addRule(isFromBlock, &expr.Verdict{Kind: expr.VerdictGoto, Chain: translate.name})
		translate.addRule(isToBlock, returnVerdict)
		internal.addRule(slices.Concat(isFromBlock, f.compareAddress(f.destinationOffset, expr.CmpOpNeq, block)), &expr.Verdict{Kind: expr.VerdictGoto, Chain: keepSource.name})
		keepSource.addRule(isToBlock, f.loadAddress(f.sourceOffset), &expr.NAT{Type: expr.NATTypeSourceNAT, Family: uint32(f.tableFamily), RegAddrMin: 1, RegAddrMax: 1})
	}
	for _, prefix := range f.multicast {
		translate.addRule(f.compareAddress(f.destinationOffset, expr.CmpOpEq, prefix), returnVerdict)
	}
	translate.addRule(nil, masquerade)
	chains = append(chains, f.buildRoutedClientChain(blocks))
	chains = append(chains, f.buildInvalidChains(blocks, unrouted, excluded, unmasqueraded)...)
	if len(blocks) == 1 {
		return chains
	}
	return append(chains, keepSource, internal)
}

// buildRoutedClientChain records the source of each untranslated TCP connection from outside blocks to a container.
func (f family) buildRoutedClientChain(blocks []netip.Prefix) *chain {
	record := &chain{name: "record_routed_client", priority: nftables.ChainPriorityRef(*nftables.ChainPriorityNATSource + 21)}
	for _, block := range blocks {
		record.addRule(f.compareAddress(f.sourceOffset, expr.CmpOpEq, block), returnVerdict)
	}
	isUntranslated := slices.Concat(matchProtocol(unix.IPPROTO_TCP), matchStatus(destinationNATStatus, false))
	for _, block := range blocks {
		record.addRule(slices.Concat(f.compareAddress(f.destinationOffset, expr.CmpOpEq, block), isUntranslated),
			f.loadAddress(f.sourceOffset), &expr.Dynset{SrcRegKey: 1, SetName: routedClientSetName, Operation: unix.NFT_DYNSET_OP_UPDATE})
	}
	return record
}

// buildInvalidChains drops a packet that would be masqueraded, but that NAT skips because it belongs to no connection.
func (f family) buildInvalidChains(blocks []netip.Prefix, unrouted, excluded, unmasqueraded addressSet) []*chain {
	source, destination := &chain{name: "check_invalid_source"}, &chain{name: "check_invalid_destination"}
	for _, set := range []addressSet{unrouted, excluded, unmasqueraded} {
		f.addSetRule(source, f.sourceOffset, set, returnVerdict)
	}
	// A member or a routed client has a route to the container, so the packet can belong to its untranslated connection.
	destination.addRule([]expr.Any{f.loadAddress(f.destinationOffset), &expr.Lookup{SourceRegister: 1, SetName: routedClientSetName}}, returnVerdict)
	destination.addRule(compareInterface(expr.MetaKeyOIFNAME, expr.CmpOpEq, rtnetlink.TunnelName), returnVerdict)
	loadMark := &expr.Meta{Key: expr.MetaKeyMARK, Register: 1}
	destination.addRule(compareMasked(loadMark, encodeWord(rtnetlink.HostRouteMark), expr.CmpOpNeq, encodeWord(0)), returnVerdict)
	f.addSetRule(destination, f.destinationOffset, excluded, dropVerdict)
	for _, block := range blocks {
		source.addRule(f.compareAddress(f.sourceOffset, expr.CmpOpEq, block), newGoto(destination))
	}
	for _, prefix := range slices.Concat(blocks, f.multicast, f.selectPrefixes([]netip.Prefix{netip.MustParsePrefix(rtnetlink.HostAddressPrefix)})) {
		destination.addRule(f.compareAddress(f.destinationOffset, expr.CmpOpEq, prefix), returnVerdict)
	}
	destination.addRule(nil, dropVerdict)
	forward := newFilterChain("drop_invalid", nftables.ChainHookForward, nftables.ChainPriorityFilter)
	loadState := &expr.Ct{Key: expr.CtKeySTATE, Register: 1}
	forward.addRule(compareMasked(loadState, encodeWord(expr.CtStateBitINVALID), expr.CmpOpNeq, encodeWord(0)), newGoto(source))
	return []*chain{destination, source, forward}
}

// buildNextHopChain applies action to a packet whose destination and next hop are different members of set.
// nftables compares only with constants, so there are two rules for each bit in which the members can differ.
func (f family) buildNextHopChain(set addressSet, action expr.Any) *chain {
	nextHop, zero := &chain{name: "next_hop"}, make([]byte, f.addressBytes)
	for bit := set.commonPrefixLength; bit < 8*len(zero); bit++ {
		mask := slices.Clone(zero)
		mask[bit/8] = 0x80 >> (bit % 8)
		for _, value := range [][]byte{zero, mask} {
			nextHop.addRule(slices.Concat(compareMasked(f.loadAddress(f.destinationOffset), mask, expr.CmpOpEq, value),
				compareMasked(&expr.Rt{Key: f.nextHopKey, Register: 1}, mask, expr.CmpOpNeq, value)), action)
		}
	}
	return nextHop
}

// SetMasquerade makes connections from blocks, without foreign, to any other address take the host's source
// address. It atomically replaces the table "ringlet" of a family if that differs, and
// deletes it if blocks has no prefix of the family.
func (f Firewall) SetMasquerade(blocks []netip.Prefix, foreign Foreign) error {
	err := f.installMasquerade(blocks, foreign, true)
	if errors.Is(err, unix.EOPNOTSUPP) && len(foreign.Unrouted) > 0 {
		// The kernel lacks metaKeyOutputKind.
		return f.installMasquerade(blocks, foreign, false)
	}
	return err
}

func (f Firewall) installMasquerade(blocks []netip.Prefix, foreign Foreign, hasOutputKind bool) error {
	for _, ipFamily := range families {
		table, selected := &nftables.Table{Family: ipFamily.tableFamily, Name: tableName}, ipFamily.selectPrefixes(blocks)
		if len(selected) > 0 {
			unrouted, excluded := ipFamily.newUnroutedSet(foreign.Unrouted), ipFamily.newAddressSet("excluded", foreign.Excluded)
			unmasqueraded := ipFamily.newAddressSet("unmasqueraded", foreign.Unmasqueraded)
			chains := ipFamily.buildChains(selected, unrouted, excluded, unmasqueraded, hasOutputKind)
			routedClients := addressSet{name: routedClientSetName, isHashed: true, timeout: routedClientTimeout}
			if err := f.ensureTable(table, chains, unrouted, excluded, unmasqueraded, routedClients); err != nil {
				return err
			}
		} else {
			f.deleteTableIfPresent(table)
		}
		if err := f.connection.Flush(); err != nil {
			return err
		}
	}
	return nil
}
