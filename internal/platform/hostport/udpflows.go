package hostport

import (
	"net/netip"
	"slices"
	"sync"

	"ringlet/internal/platform/conntrack"
)

// DeleteStaleUDPFlows makes the clients of endpoints traverse the rules again, unless their flow already
// has the current translation. A UDP flow otherwise keeps its translation, or the lack of one, for as long
// as its client sends. The call reads the whole conntrack table, and all UDP mappings if an endpoint has a flow.
func DeleteStaleUDPFlows(endpoints []netip.AddrPort) {
	getIndex := sync.OnceValue(func() mappingIndex { return indexMappings(listUDPMappings()) })
	// A failure, as on a kernel without ctnetlink, would fail every retry too.
	_ = conntrack.DeleteUDPFlows(endpoints, func(destination, translation netip.AddrPort) bool {
		return getIndex().findTranslation("udp", destination) == translation
	})
}

// ListUDPEndpoints returns the argument of DeleteStaleUDPFlows for c.
func (c Change) ListUDPEndpoints() []netip.AddrPort {
	return selectUDPEndpoints(slices.Concat(c.removed, c.added))
}

// DeleteStaleUDPFlows is the function of that name right after SetMappings. It reads no rule: the added
// mappings precede all others, and a flow that no removed mapping has translated is as current as before.
func (c Change) DeleteStaleUDPFlows() {
	removed, added := indexMappings(c.removed), indexMappings(c.added)
	_ = conntrack.DeleteUDPFlows(c.ListUDPEndpoints(), func(destination, translation netip.AddrPort) bool {
		if current := added.findTranslation("udp", destination); current.IsValid() {
			return current == translation
		}
		return removed.findTranslation("udp", destination) != translation
	})
}

// ListUDPEndpoints returns the host's side of each UDP mapping in the kernel.
func ListUDPEndpoints() []netip.AddrPort { return selectUDPEndpoints(listUDPMappings()) }

// listUDPMappings returns the mappings in the order of their precedence, or none after an error.
func listUDPMappings() (mappings []Mapping) {
	_ = runTransaction(func(query *transaction) error {
		listed, err := query.listChains(tableName, mappingChain)
		if err == nil {
			listed, err = query.addChainRules(listed)
		}
		if err == nil {
			mappings, err = query.listMappings(listed, "udp")
		}
		return err
	})
	return mappings
}

func selectUDPEndpoints(mappings []Mapping) (endpoints []netip.AddrPort) {
	for _, mapping := range mappings {
		if mapping.Protocol == "udp" {
			endpoints = append(endpoints, mapping.Host)
		}
	}
	return endpoints
}
