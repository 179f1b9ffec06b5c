package firewall

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// Topology describes where the containers' packets pass.
type Topology struct {
	// Uplinks lead to the containers of other hosts.
	Uplinks []Interface
	// BridgeByBlock has the blocks whose local containers are on a bridge. The others use veth interfaces.
	BridgeByBlock map[netip.Prefix]Interface
	// HasRoutedContainer, unless nil, reports whether a block of BridgeByBlock also has a container behind a veth interface.
	HasRoutedContainer func(block netip.Prefix) bool
	// Unrouted holds the prefixes from which no container gets an address.
	Unrouted []netip.Prefix
}

// No real interface has a name with a slash, but veth/ matches the wildcard veth*.
var anyVeth, unknownUplink = Interface{Name: "veth/"}, Interface{Name: "/"}

// ExplainDroppingPolicies describes, with its remedy, each forward chain that drops
// the traffic of one of blocks, by its policy or by a rule.
func (f Firewall) ExplainDroppingPolicies(blocks []netip.Prefix, topology Topology) (explanations []string) {
	socket, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil
	}
	defer socket.Close()
	chains, _ := f.connection.ListChains()
	tables := map[nftables.Table]*foreignTable{}
	for _, ipFamily := range families {
		var path []baseChain
		for _, candidate := range ipFamily.sortForwardingPath(chains) {
			if tables[*candidate.Table] == nil {
				tables[*candidate.Table] = newForeignTable(socket, *candidate.Table)
			}
			acceptsByDefault := candidate.Policy == nil || *candidate.Policy == nftables.ChainPolicyAccept
			path = append(path, baseChain{tables[*candidate.Table], candidate.Name, acceptsByDefault})
			// The daemon's own chains drop no traffic of containers.
			if *candidate.Hooknum != *nftables.ChainHookForward || strings.HasPrefix(candidate.Table.Name, tableName) {
				continue
			}
			for _, block := range ipFamily.selectPrefixes(blocks) {
				if drop := ipFamily.findBlockDrop(path, block, topology); drop != nil {
					explanations = append(explanations, ipFamily.explainDrop(candidate, block, drop))
					break
				}
			}
		}
	}
	return explanations
}

type baseChain struct {
	table            *foreignTable
	name             string
	acceptsByDefault bool
}

// sortForwardingPath returns the filter chains that a packet traverses up to the end of the forward hook, in order.
func (f family) sortForwardingPath(chains []*nftables.Chain) []*nftables.Chain {
	path := slices.DeleteFunc(slices.Clone(chains), func(candidate *nftables.Chain) bool {
		return candidate == nil || candidate.Hooknum == nil || candidate.Priority == nil || candidate.Type != nftables.ChainTypeFilter ||
			(*candidate.Hooknum != *nftables.ChainHookPrerouting && *candidate.Hooknum != *nftables.ChainHookForward) ||
			(candidate.Table.Family != f.tableFamily && candidate.Table.Family != nftables.TableFamilyINet)
	})
	slices.SortStableFunc(path, func(left, right *nftables.Chain) int {
		return cmp.Or(cmp.Compare(*left.Hooknum, *right.Hooknum), cmp.Compare(*left.Priority, *right.Priority))
	})
	return path
}

// packetDrop describes why a base chain does not accept a packet.
type packetDrop struct {
	// verdict is the result of evaluateChain.
	verdict     expr.VerdictKind
	isUncertain bool
}

// findBlockDrop returns nil if the last chain of path accepts the traffic of every kind of container that block has.
func (f family) findBlockDrop(path []baseChain, block netip.Prefix, topology Topology) *packetDrop {
	bridge, hasBridge := topology.BridgeByBlock[block]
	drop := findDrop(path, block, topology.Unrouted, f.listSamplePackets(cmp.Or(bridge, anyVeth), topology.Uplinks))
	if drop != nil || !hasBridge || topology.HasRoutedContainer == nil {
		return drop
	}
	// HasRoutedContainer is last, because it reads every route.
	if drop = findDrop(path, block, topology.Unrouted, f.listSamplePackets(anyVeth, topology.Uplinks)); drop != nil && topology.HasRoutedContainer(block) {
		return drop
	}
	return nil
}

// findDrop evaluates packets with the ends of block, and with each address at which the result of a comparison can change.
// A rule that drops counts only if it applies to all of them, since operators block single containers on purpose.
func findDrop(path []baseChain, block netip.Prefix, unrouted []netip.Prefix, packets []samplePacket) (uncertainDrop *packetDrop) {
	samples := addressSamples{block: block, unrouted: unrouted, isSampled: map[*foreignSet]bool{}}
	// A rule may single out the network, the gateway and the broadcast address.
	for _, address := range []netip.Addr{block.Addr().Next().Next(), block.Addr(), netipx.PrefixLastIP(block)} {
		samples.addAddress(address)
	}
	for _, template := range packets {
		// The evaluation appends to samples.
		for index := 0; index != len(samples.addresses); index++ {
			packet := template
			packet.address, packet.recordBoundary = samples.addresses[index], samples.addBoundaries
			verdict := packet.evaluatePath(path)
			for _, current := range path {
				samples.addSetBoundaries(current.table)
			}
			template.skipsRefusals = verdict != expr.VerdictDrop
			switch {
			case verdict == expr.VerdictAccept, verdict == expr.VerdictDrop && index+1 < len(samples.addresses):
			case packet.isUncertain:
				uncertainDrop = &packetDrop{verdict, true}
			default:
				return &packetDrop{verdict: verdict}
			}
		}
	}
	return uncertainDrop
}

// listSamplePackets covers TCP and UDP in both directions between local and each of uplinks.
func (f family) listSamplePackets(local Interface, uplinks []Interface) (packets []samplePacket) {
	addPackets := func(input, output Interface, isInbound bool) {
		for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP} {
			for _, port := range []uint16{sampleLowPort, sampleHighPort} {
				packets = append(packets, samplePacket{family: f, input: input, output: output, isInbound: isInbound, protocol: protocol, destinationPort: port})
			}
		}
	}
	// Without an uplink, only outbound connections are known to exist.
	if len(uplinks) == 0 {
		addPackets(local, unknownUplink, false)
	}
	for _, uplink := range uplinks {
		addPackets(local, uplink, false)
		addPackets(uplink, local, true)
	}
	return packets
}

func (f family) explainDrop(dropping *nftables.Chain, block netip.Prefix, drop *packetDrop) string {
	option, command := "-A", "add"
	if drop.verdict != expr.VerdictContinue {
		// The packet would not reach an appended rule.
		option, command = "-I", "insert"
	}
	name := f.program + " chain FORWARD"
	remedy := fmt.Sprintf("%[1]s %[2]s FORWARD -s %[3]s -j ACCEPT && %[1]s %[2]s FORWARD -d %[3]s -j ACCEPT", f.program, option, block)
	path := f.keyword + " " + dropping.Table.Name + " " + dropping.Name
	if dropping.Table.Family == nftables.TableFamilyINet {
		path = "inet " + dropping.Table.Name + " " + dropping.Name
	}
	if path != f.keyword+" filter FORWARD" {
		name = "nftables chain " + path
		remedy = fmt.Sprintf("nft %[1]s rule %[2]s %[3]s saddr %[4]s accept && nft %[1]s rule %[2]s %[3]s daddr %[4]s accept", command, path, f.keyword, block)
	}
	cause, action := "the policy of the "+name, fmt.Sprintf("run `%s`, and add those rules to the firewall's configuration", remedy)
	if drop.verdict == expr.VerdictDrop {
		cause, action = "a rule in or below the "+name, "change that rule, or "+action
	}
	if drop.isUncertain {
		return fmt.Sprintf("%s may drop the traffic of containers in %s, depending on a condition that ringlet cannot evaluate; if that traffic fails, %s", cause, block, action)
	}
	return fmt.Sprintf("%s drops the traffic of containers in %s; %s", cause, block, action)
}
