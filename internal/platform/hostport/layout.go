package hostport

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// In each family, an owner has a chain with the name of its interface, and these rules:
//
//	chain         comment after the interface's name     rule
//	mappings      ADDRESS CHECKSUM RULE_COUNT            the jump to its chain, before those of earlier owners
//	masquerading  hairpin, loopback                      source NAT
//	mappings      a Mapping                              one for each mapping, up to maxSharedMappingCount
//	its own       a Mapping, with the ports 0 for a map  or else one for each protocol and address of the host
//
// So no chain grows with the number of ports. Commit 6a547762 has no jump, and puts every mapping into the chain
// mappings. It removes the rules of the two shared chains by their comments, and so those of this layout too.

// maxSharedMappingCount lets the CHECK and the scan of commit 6a547762 see the mappings of most containers.
const maxSharedMappingCount = 4

// summary is the comment of a jump.
type summary struct {
	address netip.Addr
	// checksum is that of the owner's record, and ruleCount the number of its rules in both families.
	checksum  uint32
	ruleCount int
}

const summaryFormat = "%s %s %x %d"

func parseSummary(comment string) (parsed summary) {
	var hostInterface, addressText string
	// An altered comment leaves zeros, which no owner's rules match.
	_, _ = fmt.Sscanf(comment, summaryFormat, &hostInterface, &addressText, &parsed.checksum, &parsed.ruleCount)
	parsed.address, _ = netip.ParseAddr(addressText)
	return parsed
}

// isOwnJump reports whether r leads to an owner's chain.
func (r rule) isOwnJump() bool {
	return r.table == tableName && r.chain == mappingChain && r.targetChain != ""
}

// findIntactSummary returns the summary of an owner's rules, if they are all that one transaction has added.
func findIntactSummary(rules []rule) (first summary, isIntact bool) {
	for _, jump := range rules {
		if !jump.isOwnJump() {
			continue
		}
		current := parseSummary(jump.comment)
		if current.ruleCount != len(rules) || (isIntact && current.checksum != first.checksum) {
			return summary{}, false
		}
		first, isIntact = current, true
	}
	return first, isIntact
}

// getTemplate returns m without its ports. The mappings with one template share a rule.
func (m Mapping) getTemplate() Mapping {
	return Mapping{m.Protocol, netip.AddrPortFrom(m.Host.Addr(), 0), netip.AddrPortFrom(m.Container.Addr(), 0)}
}

// normalizeMappings drops each mapping that an earlier one hides. It sorts the others by
// their template, with the unspecified address last, which keeps their precedence.
func normalizeMappings(mappings []Mapping) (visible []Mapping) {
	for key, container := range indexMappings(mappings) {
		visible = append(visible, Mapping{key.protocol, key.host, container})
	}
	slices.SortFunc(visible, func(left, right Mapping) int {
		return cmp.Or(cmp.Compare(left.Host.Addr().BitLen(), right.Host.Addr().BitLen()), right.Host.Addr().Compare(left.Host.Addr()),
			strings.Compare(left.Protocol, right.Protocol), cmp.Compare(left.Host.Port(), right.Host.Port()))
	})
	return visible
}

type endpoint struct {
	protocol string
	host     netip.AddrPort
}

// mappingIndex holds the destinations of mappings of which none hides another.
type mappingIndex map[endpoint]netip.AddrPort

// indexMappings takes mappings in the order of their precedence.
func indexMappings(mappings []Mapping) mappingIndex {
	index := make(mappingIndex, len(mappings))
	for _, mapping := range mappings {
		if !index.findTranslation(mapping.Protocol, mapping.Host).IsValid() {
			index[endpoint{mapping.Protocol, mapping.Host}] = mapping.Container
		}
	}
	return index
}

// findTranslation returns the zero value if no mapping applies to host.
func (x mappingIndex) findTranslation(protocol string, host netip.AddrPort) netip.AddrPort {
	wildcard := netip.AddrPortFrom(netip.PrefixFrom(host.Addr(), 0).Masked().Addr(), host.Port())
	return cmp.Or(x[endpoint{protocol, host}], x[endpoint{protocol, wildcard}])
}

// buildRules returns the rules of mappings. Those of each family begin with the jump.
func buildRules(hostInterface string, mappings []Mapping, checksum uint32) (rules []rule) {
	for _, family := range families {
		selected := slices.DeleteFunc(slices.Clone(mappings), func(mapping Mapping) bool { return getFamily(mapping.Host.Addr()) != family })
		if len(selected) == 0 {
			continue
		}
		address := selected[0].Container.Addr()
		rules = append(rules, rule{family: family, table: tableName, chain: mappingChain, group: hostInterface,
			destination: address, targetChain: hostInterface, expressions: jumpToChain(hostInterface)})
		rules = slices.Concat(rules, buildMasqueradeRules(hostInterface, address), buildTranslationRules(hostInterface, selected))
	}
	for index, jump := range rules {
		if jump.isOwnJump() {
			rules[index].comment = fmt.Sprintf(summaryFormat, hostInterface, jump.destination, checksum, len(rules))
		}
	}
	return rules
}

// buildMasqueradeRules exists because a container would not send its reply through the host to a client with its own or a loopback address.
func buildMasqueradeRules(hostInterface string, address netip.Addr) []rule {
	family := getFamily(address)
	buildRule := func(description string, source []byte) rule {
		return rule{family: family, table: tableName, chain: masqueradeChain, group: hostInterface, comment: hostInterface + " " + description,
			expressions: slices.Concat(matchDestination(family, unix.NFT_CMP_EQ, address.AsSlice()), matchSource(family, source), masqueradeSource())}
	}
	if address.Is4() {
		return []rule{buildRule("hairpin", address.AsSlice()), buildRule("loopback", loopbackNetwork)}
	}
	return []rule{buildRule("hairpin", address.AsSlice())}
}

// buildTranslationRules takes mappings of one family.
func buildTranslationRules(hostInterface string, mappings []Mapping) (rules []rule) {
	if len(mappings) <= maxSharedMappingCount {
		for _, mapping := range mappings {
			rules = append(rules, buildTranslationRule(hostInterface, mappingChain, []Mapping{mapping}))
		}
		return rules
	}
	for rest := normalizeMappings(mappings); len(rest) > 0; {
		count := slices.IndexFunc(rest, func(mapping Mapping) bool { return mapping.getTemplate() != rest[0].getTemplate() })
		if count < 0 {
			count = len(rest)
		}
		rules, rest = append(rules, buildTranslationRule(hostInterface, hostInterface, rest[:count])), rest[count:]
	}
	return rules
}

// buildTranslationRule takes mappings with one template. With several, addRule completes the rule's expressions.
func buildTranslationRule(hostInterface, chain string, mappings []Mapping) rule {
	described := mappings[0]
	family := getFamily(described.Host.Addr())
	built := rule{family: family, table: tableName, chain: chain, group: hostInterface}
	built.expressions = matchMeta(unix.NFT_META_L4PROTO, unix.NFT_CMP_EQ, []byte{GetProtocolNumber(described.Protocol)})
	if hostAddress := described.Host.Addr(); !hostAddress.IsUnspecified() {
		built.expressions = append(matchDestination(family, unix.NFT_CMP_EQ, hostAddress.AsSlice()), built.expressions...)
	}
	if len(mappings) > 1 {
		described, built.mapElements = described.getTemplate(), mappings
	} else {
		built.expressions = slices.Concat(built.expressions, matchPort(described.Host.Port()),
			translateDestination(described.Container.Addr(), loadValue(unix.NFT_REG_2, encodePort(described.Container.Port()))))
	}
	built.comment = hostInterface + " " + described.String()
	return built
}

// addOwnerRules adds the result of buildRules, before or after that of the other owners.
// It fails with errConflict if the owner has a chain that this transaction does not delete.
func (t *transaction) addOwnerRules(rules []rule, isNewest bool) {
	for _, family := range families {
		ordered := slices.DeleteFunc(slices.Clone(rules), func(added rule) bool { return added.family != family })
		if len(ordered) == 0 {
			continue
		}
		t.appendChange(unix.NFT_MSG_NEWCHAIN, unix.NLM_F_CREATE|unix.NLM_F_EXCL, describeChain(family, tableName, ordered[0].targetChain))
		flags := uint16(unix.NLM_F_APPEND)
		if isNewest {
			// Each insertion precedes the previous one. lookUpOwnerRules needs the jump and the source NAT first.
			slices.Reverse(ordered[len(listLeadingChains(family)):])
			flags = 0
		}
		for _, added := range ordered {
			t.addRule(added, flags)
		}
	}
}

// listLeadingChains returns the chains of the rules with which buildRules begins a family.
func listLeadingChains(family uint8) []string {
	if family == unix.NFPROTO_IPV4 {
		return []string{mappingChain, masqueradeChain, masqueradeChain}
	}
	return []string{mappingChain, masqueradeChain}
}
