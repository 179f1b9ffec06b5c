package firewall

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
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
	// Unrouted holds the prefixes from which no container gets an address.
	Unrouted []netip.Prefix
}

// ExplainDroppingPolicies describes, with its remedy, each forward chain whose policy
// is to drop and which has no rule that accepts the traffic of one of blocks.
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
			if path = append(path, baseChain{tables[*candidate.Table], candidate.Name}); !isDroppingForwardChain(candidate) {
				continue
			}
			for _, block := range ipFamily.selectPrefixes(blocks) {
				if ipFamily.dropsBlock(path, block, topology) {
					explanations = append(explanations, ipFamily.explainPolicy(candidate, block))
					break
				}
			}
		}
	}
	return explanations
}

type baseChain struct {
	table *foreignTable
	name  string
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

// dropsBlock reports whether the last chain of path drops a packet of block. The earlier ones can mark it.
// It evaluates the first and last address of block, and those at which the result of a comparison can change.
func (f family) dropsBlock(path []baseChain, block netip.Prefix, topology Topology) bool {
	samples := addressSamples{block: block, unrouted: topology.Unrouted, isSampled: map[*foreignSet]bool{}}
	samples.addAddress(block.Addr())
	samples.addAddress(netipx.PrefixLastIP(block))
	// The evaluation appends to samples.
	for index := 0; ; index++ {
		if index == len(samples.addresses) {
			return false
		}
		for _, packet := range f.listSamplePackets(block, topology) {
			packet.address, packet.recordBoundary = samples.addresses[index], samples.addBoundaries
			isAccepted := false
			for _, current := range path {
				packet.visitedChainCount = 0
				isAccepted = packet.isAcceptedBy(current.table, current.name)
			}
			if !isAccepted {
				return true
			}
		}
		for _, current := range path {
			samples.addSetBoundaries(current.table)
		}
	}
}

// listSamplePackets covers TCP and UDP in both directions of each uplink.
func (f family) listSamplePackets(block netip.Prefix, topology Topology) (packets []samplePacket) {
	// No real interface has a name with a slash, but veth/ matches the wildcard veth*.
	local, uplinks := cmp.Or(topology.BridgeByBlock[block], Interface{Name: "veth/"}), topology.Uplinks
	if len(uplinks) == 0 {
		uplinks = []Interface{{Name: "/"}}
	}
	for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP} {
		for _, uplink := range uplinks {
			packets = append(packets, samplePacket{family: f, input: local, output: uplink, protocol: protocol})
			// Without an uplink, only outbound connections are known to exist.
			if len(topology.Uplinks) > 0 {
				packets = append(packets, samplePacket{family: f, input: uplink, output: local, isInbound: true, protocol: protocol})
			}
		}
	}
	return packets
}

func isDroppingForwardChain(candidate *nftables.Chain) bool {
	isBaseChain := candidate != nil && candidate.Hooknum != nil && candidate.Policy != nil
	return isBaseChain && *candidate.Hooknum == *nftables.ChainHookForward && *candidate.Policy == nftables.ChainPolicyDrop
}

func (f family) explainPolicy(dropping *nftables.Chain, block netip.Prefix) string {
	name := f.program + " chain FORWARD"
	remedy := fmt.Sprintf("%[1]s -A FORWARD -s %[2]s -j ACCEPT && %[1]s -A FORWARD -d %[2]s -j ACCEPT", f.program, block)
	path := f.keyword + " " + dropping.Table.Name + " " + dropping.Name
	if dropping.Table.Family == nftables.TableFamilyINet {
		path = "inet " + dropping.Table.Name + " " + dropping.Name
	}
	if path != f.keyword+" filter FORWARD" {
		name = "nftables chain " + path
		remedy = fmt.Sprintf("nft add rule %[1]s %[2]s saddr %[3]s accept && nft add rule %[1]s %[2]s daddr %[3]s accept", path, f.keyword, block)
	}
	return fmt.Sprintf("the policy of the %s drops the traffic of containers in %s; run `%s`, and add those rules to the firewall's configuration", name, block, remedy)
}
