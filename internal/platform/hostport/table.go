package hostport

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	// tableName exists in the families ip and ip6, since NAT in the family inet needs Linux 5.2.
	tableName = "ringlet_hostports"
	// mappingChain and masqueradeChain are the shared chains. The comments of their rules start with Owner.HostInterface.
	mappingChain, masqueradeChain = "mappings", "masquerading"
	// Like portmap's rules, the mappings follow those of kube-proxy, whose priority is -100.
	destinationNATPriority = -99
	// sourceNATPriority precedes every rule that could keep the source of a hairpin connection.
	sourceNATPriority = 98
	// rawPriority precedes the translation that gives the reply to a client of 127.0.0.1 that destination.
	rawPriority = -300
)

var (
	families = []uint8{unix.NFPROTO_IPV4, unix.NFPROTO_IPV6}
	// loopbackNetwork is the first byte of 127.0.0.0/8.
	loopbackNetwork = []byte{127}
)

func getFamily(address netip.Addr) uint8 {
	if address.Is4() {
		return unix.NFPROTO_IPV4
	}
	return unix.NFPROTO_IPV6
}

// baseChain is a hook, unless kind is empty. Only the first packet of a connection traverses one whose kind is "nat".
type baseChain struct {
	name, kind string
	hook       uint32
	priority   int32
	rules      []expressions
}

// buildNATChains keeps the number of rules that commit 6a547762 expects in each chain. Its plugin
// and its daemon share the table with this release's during an upgrade or a rollback.
func buildNATChains(family uint8) []baseChain {
	toHost, outputTarget := matchDestinationOutsideSet(family, serviceSet), localMappingChain
	if family == unix.NFPROTO_IPV6 {
		// The kernel routes no packet from ::1 to a container, so a client must get a refusal and try 127.0.0.1.
		toHost = append(toHost, matchDestination(family, unix.NFT_CMP_NEQ, netip.IPv6Loopback().AsSlice())...)
		outputTarget = mappingChain
	}
	toHost = append(toHost, matchLocalDestination()...)
	toMappings := slices.Concat(toHost, jumpToChain(mappingChain))
	toMasquerading := slices.Concat(matchDestinationNAT(), jumpToChain(masqueradeChain))
	return []baseChain{
		{"prerouting", "nat", unix.NF_INET_PRE_ROUTING, destinationNATPriority, append(buildLoopbackGuards(family), toMappings)},
		{"output", "nat", unix.NF_INET_LOCAL_OUT, destinationNATPriority, []expressions{slices.Concat(toHost, jumpToChain(outputTarget))}},
		{"postrouting", "nat", unix.NF_INET_POST_ROUTING, sourceNATPriority, []expressions{toMasquerading}},
	}
}

// buildLoopbackGuards returns the rules without which a neighbor could reach a port that is published only on 127.0.0.1.
func buildLoopbackGuards(family uint8) []expressions {
	if family == unix.NFPROTO_IPV6 {
		return nil
	}
	fromOutside := matchOtherInputThanLoopback()
	return []expressions{
		slices.Concat(matchDestination(family, unix.NFT_CMP_EQ, loopbackNetwork), fromOutside, dropPacket()),
		slices.Concat(matchSource(family, loopbackNetwork), fromOutside, dropPacket()),
	}
}

// buildBaseChains lists the target of a jump before its rule.
func buildBaseChains(family uint8, canRewrite bool) []baseChain {
	if family == unix.NFPROTO_IPV6 {
		return buildNATChains(family)
	}
	guard := baseChain{"guard_loopback", "filter", unix.NF_INET_PRE_ROUTING, rawPriority, buildLoopbackGuards(family)}
	return append(slices.Concat(buildLoopbackChains(canRewrite), buildNATChains(family)), guard)
}

// hasChains is false after an error, which the transaction that adds the chains then reports.
func (t *transaction) hasChains(family uint8, chains []baseChain) bool {
	isActive := false
	query := newRequest(unix.NFT_MSG_GETTABLE, 0, newPayload(family).AddString(unix.NFTA_TABLE_NAME, tableName))
	query.Visit = func(reply []byte) {
		isActive = findInteger(reply[headerBytes:], unix.NFTA_TABLE_FLAGS)&unix.NFT_TABLE_F_DORMANT == 0
	}
	if t.socket.Send(query) != nil || !isActive {
		return false
	}
	return !slices.ContainsFunc(chains, func(expected baseChain) bool {
		listed, err := t.listPrivateChain(family, expected.name)
		return err != nil || len(listed) != len(expected.rules)
	})
}

// ensureBaseChains keeps the containers' rules, so concurrent transactions may all repeat its changes.
func (t *transaction) ensureBaseChains(family uint8) {
	chains := buildBaseChains(family, !t.followsRefusal)
	if t.hasChains(family, chains) && t.hasServiceSet(family) {
		return
	}
	table := newPayload(family).AddString(unix.NFTA_TABLE_NAME, tableName).Add(unix.NFTA_TABLE_FLAGS, encodeInteger(0))
	t.appendChange(unix.NFT_MSG_NEWTABLE, unix.NLM_F_CREATE, table)
	for _, name := range []string{mappingChain, masqueradeChain} {
		t.appendChange(unix.NFT_MSG_NEWCHAIN, unix.NLM_F_CREATE, describeChain(family, tableName, name))
	}
	t.ensureServiceSet(family)
	for _, chain := range chains {
		description := describeChain(family, tableName, chain.name)
		if chain.kind != "" {
			hook := rtnetlink.Attributes{}.Add(unix.NFTA_HOOK_HOOKNUM, encodeInteger(chain.hook)).
				Add(unix.NFTA_HOOK_PRIORITY, encodeInteger(uint32(chain.priority)))
			description = description.AddString(unix.NFTA_CHAIN_TYPE, chain.kind).Add(unix.NLA_F_NESTED|unix.NFTA_CHAIN_HOOK, hook)
		}
		t.appendChange(unix.NFT_MSG_NEWCHAIN, unix.NLM_F_CREATE, description)
		// Without a handle, this deletes every rule of the chain.
		t.appendChange(unix.NFT_MSG_DELRULE, 0, selectChainRules(family, tableName, chain.name))
		for _, body := range chain.rules {
			t.addRule(rule{family: family, table: tableName, chain: chain.name, expressions: body}, unix.NLM_F_APPEND)
		}
	}
}

func listFamilies(rules []rule) []uint8 {
	return slices.DeleteFunc(slices.Clone(families), func(family uint8) bool {
		return !slices.ContainsFunc(rules, func(candidate rule) bool { return candidate.family == family })
	})
}
