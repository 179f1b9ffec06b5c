package hostport

import (
	"net/netip"
	"slices"

	"ringlet/internal/platform/conntrack"
)

// DeleteStaleUDPFlows makes the clients of endpoints traverse the rules again, unless their flow already
// has the current translation. A UDP flow otherwise keeps its translation, or the lack of one, for as long
// as its client sends. The call reads the whole conntrack table.
func DeleteStaleUDPFlows(endpoints []netip.AddrPort) {
	if len(endpoints) == 0 {
		return
	}
	mappingsByPort := map[uint16][]Mapping{}
	for _, mapping := range listUDPMappings() {
		mappingsByPort[mapping.Host.Port()] = append(mappingsByPort[mapping.Host.Port()], mapping)
	}
	// A failure, as on a kernel without ctnetlink, would fail every retry too.
	_ = conntrack.DeleteUDPFlows(endpoints, func(destination, translation netip.AddrPort) bool {
		return findTranslation(mappingsByPort[destination.Port()], destination.Addr()) == translation
	})
}

// findTranslation returns the destination of the first of mappings that applies to hostAddress, if any.
func findTranslation(mappings []Mapping, hostAddress netip.Addr) netip.AddrPort {
	for _, mapping := range mappings {
		mapped := mapping.Host.Addr()
		if mapped == hostAddress || (mapped.IsUnspecified() && mapped.Is4() == hostAddress.Is4()) {
			return mapping.Container
		}
	}
	return netip.AddrPort{}
}

// ListUDPEndpoints returns the host's side of each UDP mapping in the kernel.
func ListUDPEndpoints() []netip.AddrPort { return selectUDPEndpoints(listUDPMappings()) }

// listUDPMappings returns the mappings in the order of their precedence, or none after an error.
func listUDPMappings() (mappings []Mapping) {
	_ = runTransaction(func(query *transaction) error {
		listed, err := query.listOwnRules()
		mappings = listMappings(listed)
		return err
	})
	return slices.DeleteFunc(mappings, func(mapping Mapping) bool { return mapping.Protocol != "udp" })
}

func selectUDPEndpoints(mappings []Mapping) (endpoints []netip.AddrPort) {
	for _, mapping := range mappings {
		if mapping.Protocol == "udp" {
			endpoints = append(endpoints, mapping.Host)
		}
	}
	return endpoints
}
