package firewall

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// maxVisitedChainCount limits the search for accepting rules below one policy.
const maxVisitedChainCount = 256

// ExplainDroppingPolicies describes, with its remedy, each forward chain whose policy
// is to drop and which has no rule that accepts one of blocks as the source.
func (f Firewall) ExplainDroppingPolicies(blocks []netip.Prefix) (explanations []string) {
	// The families ip and ip6 are not listed, because kube-proxy keeps thousands of chains there.
	sharedChains, _ := f.connection.ListChainsOfTableFamily(nftables.TableFamilyINet)
	for _, ipFamily := range families {
		iptablesChain, _ := f.connection.ListChain(&nftables.Table{Family: ipFamily.tableFamily, Name: "filter"}, "FORWARD")
		for _, candidate := range append(slices.Clip(sharedChains), iptablesChain) {
			if !isDroppingForwardChain(candidate) {
				continue
			}
			accepted := f.listAcceptedSources(ipFamily, candidate)
			for _, block := range ipFamily.selectPrefixes(blocks) {
				if !slices.ContainsFunc(accepted, func(source netip.Prefix) bool { return source.Overlaps(block) && source.Bits() <= block.Bits() }) {
					explanations = append(explanations, ipFamily.explainPolicy(candidate, block))
					break
				}
			}
		}
	}
	return explanations
}

func isDroppingForwardChain(candidate *nftables.Chain) bool {
	isBaseChain := candidate != nil && candidate.Hooknum != nil && candidate.Policy != nil
	return isBaseChain && *candidate.Hooknum == *nftables.ChainHookForward && *candidate.Policy == nftables.ChainPolicyDrop
}

func (f family) explainPolicy(dropping *nftables.Chain, block netip.Prefix) string {
	name := f.program + " chain FORWARD"
	remedy := fmt.Sprintf("%[1]s -A FORWARD -s %[2]s -j ACCEPT && %[1]s -A FORWARD -d %[2]s -j ACCEPT", f.program, block)
	if dropping.Table.Family == nftables.TableFamilyINet {
		path := "inet " + dropping.Table.Name + " " + dropping.Name
		name = "nftables chain " + path
		remedy = fmt.Sprintf("nft add rule %[1]s %[2]s saddr %[3]s accept && nft add rule %[1]s %[2]s daddr %[3]s accept", path, f.keyword, block)
	}
	return fmt.Sprintf("the policy of the %s drops the traffic of containers in %s; run `%s`, and add those rules to the firewall's configuration", name, block, remedy)
}

// listAcceptedSources returns the source prefixes of the accepting rules of start and of the chains that it reaches.
func (f Firewall) listAcceptedSources(ipFamily family, start *nftables.Chain) (sources []netip.Prefix) {
	names := []string{start.Name}
	for index := 0; index < len(names) && index < maxVisitedChainCount; index++ {
		rules, _ := f.connection.GetRules(start.Table, &nftables.Chain{Name: names[index]})
		for _, rule := range rules {
			switch source, verdict := ipFamily.parseRule(rule); {
			case verdict == nil:
			case verdict.Kind == expr.VerdictAccept:
				sources = append(sources, source)
			case verdict.Chain != "" && !slices.Contains(names, verdict.Chain):
				names = append(names, verdict.Chain)
			}
		}
	}
	return sources
}

// parseRule returns the verdict of rule, and the source prefix that it requires. That is
// every address for a rule without a condition, and invalid for one with only other conditions.
func (f family) parseRule(rule *nftables.Rule) (source netip.Prefix, verdict *expr.Verdict) {
	decodePrefix := func(data []byte, length int) netip.Prefix {
		octets := make([]byte, f.addressBytes)
		copy(octets, data)
		address, _ := netip.AddrFromSlice(octets)
		return netip.PrefixFrom(address, length)
	}
	loadedBitCount, hasCondition := 0, false
	for _, expression := range rule.Exprs {
		switch typed := expression.(type) {
		case *expr.Counter:
		case *expr.Verdict:
			verdict = typed
		case *expr.Payload:
			if loadedBitCount = 0; typed.Base == expr.PayloadBaseNetworkHeader && typed.Offset == f.sourceOffset {
				loadedBitCount = 8 * int(typed.Len)
			}
		case *expr.Bitwise:
			maskBitCount, _ := net.IPMask(typed.Mask).Size()
			loadedBitCount = min(loadedBitCount, maskBitCount)
		case *expr.Cmp:
			if loadedBitCount > 0 && typed.Op == expr.CmpOpEq {
				source = decodePrefix(typed.Data, loadedBitCount)
			}
			loadedBitCount, hasCondition = 0, true
		default:
			loadedBitCount, hasCondition = 0, true
		}
	}
	if !hasCondition {
		source = decodePrefix(nil, 0)
	}
	return source, verdict
}
