package firewall

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// maxVisitedChainCount limits the search for accepting rules below one policy.
const maxVisitedChainCount = 256

// ExplainDroppingPolicies describes, with its remedy, each forward chain whose policy
// is to drop and which has no rule that accepts the traffic of one of blocks.
// uplinks names the interfaces that lead to the containers of other hosts.
func (f Firewall) ExplainDroppingPolicies(blocks []netip.Prefix, uplinks ...string) (explanations []string) {
	socket, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil
	}
	defer socket.Close()
	chains, _ := f.connection.ListChains()
	for _, ipFamily := range families {
		for _, candidate := range chains {
			if !isDroppingForwardChain(candidate) || (candidate.Table.Family != ipFamily.tableFamily && candidate.Table.Family != nftables.TableFamilyINet) {
				continue
			}
			rulesByChain := map[string][]filterRule{}
			getRules := func(chainName string) []filterRule {
				if _, isListed := rulesByChain[chainName]; !isListed {
					rulesByChain[chainName] = listRules(socket, candidate.Table, chainName)
				}
				return rulesByChain[chainName]
			}
			isInSet := f.newSetLookup(candidate.Table)
			isDropped := func(packet samplePacket) bool {
				packet.isInSet = isInSet
				return !acceptsPacket(candidate.Name, packet, getRules)
			}
			for _, block := range ipFamily.selectPrefixes(blocks) {
				if slices.ContainsFunc(ipFamily.listSamplePackets(block, uplinks), isDropped) {
					explanations = append(explanations, ipFamily.explainPolicy(candidate, block))
					break
				}
			}
		}
	}
	return explanations
}

// listSamplePackets covers the first and last address of block, TCP and UDP, and both directions of each of uplinks.
func (f family) listSamplePackets(block netip.Prefix, uplinks []string) (packets []samplePacket) {
	directions := []bool{false, true}
	if len(uplinks) == 0 {
		// Only outbound connections are known to exist. No real interface has this name.
		uplinks, directions = []string{"/"}, []bool{false}
	}
	for _, address := range []netip.Addr{block.Addr(), netipx.PrefixLastIP(block)} {
		for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP} {
			for _, uplink := range uplinks {
				for _, isInbound := range directions {
					packets = append(packets, samplePacket{family: f, address: address, uplink: uplink, isInbound: isInbound, protocol: protocol})
				}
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

// acceptsPacket reports whether start, or a chain to which it passes packet, has a rule that accepts it.
func acceptsPacket(start string, packet samplePacket, getRules func(chainName string) []filterRule) bool {
	names := []string{start}
	for index := 0; index < len(names) && index < maxVisitedChainCount; index++ {
		for _, rule := range getRules(names[index]) {
			switch verdict := rule.verdict; {
			case !packet.matchesRule(rule):
			case verdict.Kind == expr.VerdictAccept:
				return true
			case verdict.Chain != "" && !slices.Contains(names, verdict.Chain):
				names = append(names, verdict.Chain)
			}
		}
	}
	return false
}
