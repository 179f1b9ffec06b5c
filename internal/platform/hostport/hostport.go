// Package hostport maps ports of the host to containers, in the nftables tables named ringlet_hostports.
// It also finds and removes the mappings of the standard plugin portmap.
//
// The CNI plugins link it, so it speaks netlink without a library. See journal/port-mappings.md.
package hostport

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Mapping translates the destination of the connections to one port of the host.
type Mapping struct {
	// Protocol is "tcp", "udp" or "sctp".
	Protocol string
	// Host has the family of Container. An unspecified address stands for every address of the host.
	Host, Container netip.AddrPort
}

// GetProtocolNumber returns the IP protocol number of a Mapping.Protocol, or 0 for another name.
func GetProtocolNumber(protocol string) uint8 {
	switch protocol {
	case "tcp":
		return unix.IPPROTO_TCP
	case "udp":
		return unix.IPPROTO_UDP
	case "sctp":
		return unix.IPPROTO_SCTP
	}
	return 0
}

// String returns the form that records and the comments of rules store.
func (m Mapping) String() string {
	return m.Protocol + " " + m.Host.String() + " " + m.Container.String()
}

func parseMapping(text string) (_ Mapping, isValid bool) {
	protocol, endpoints, _ := strings.Cut(text, " ")
	hostText, containerText, _ := strings.Cut(endpoints, " ")
	host, hostErr := netip.ParseAddrPort(hostText)
	container, containerErr := netip.ParseAddrPort(containerText)
	if hostErr != nil || containerErr != nil || GetProtocolNumber(protocol) == 0 {
		return Mapping{}, false
	}
	return Mapping{protocol, host, container}, host.Addr().Is4() == container.Addr().Is4()
}

// Owner holds the mappings of one attachment. Calls for one HostInterface must not overlap.
type Owner struct {
	RuntimeDirectory string
	// HostInterface is the name of the host's end of the attachment's veth pair.
	HostInterface string
}

// Change describes one SetMappings. It has at least the UDP mappings from before and after the call.
type Change struct{ removed, added []Mapping }

// SetMappings atomically replaces the owner's mappings, which lead to one address in each family. They take precedence
// over the earlier ones of other owners. The caller must make the UDP flows follow the returned Change.
func (o Owner) SetMappings(mappings []Mapping) (Change, error) {
	// A first ADD need not look for rules in the shared chains.
	mayHaveRules := o.HasRecord() || len(mappings) == 0
	recorded, saved := o.readRecord().parseMappings(), newRecord(o, mappings)
	// The record goes first, so that Repair does not restore the rules that this call deletes.
	if err := o.removeRecord(); err != nil {
		return Change{}, err
	}
	added := buildRules(o.HostInterface, mappings, saved.computeChecksum())
	var removed []Mapping
	err := runTransaction(func(change *transaction) error {
		if mayHaveRules || change.hasOwnerChain(o.HostInterface) {
			obsolete, err := change.findOwnerRules(o.HostInterface)
			if err == nil {
				removed, err = change.listMappings(obsolete, "udp")
			}
			if err != nil {
				return err
			}
			change.deleteOwnerRules(o.HostInterface, obsolete)
		}
		for _, family := range listFamilies(added) {
			change.ensureBaseChains(family)
		}
		change.addOwnerRules(added, true)
		return nil
	})
	if err != nil {
		return Change{}, fmt.Errorf("change the port mappings in the nftables table %s: %w", tableName, err)
	}
	// A full runtime directory must not fail a start. Only Repair needs the record.
	_ = saved.replaceFile()
	return Change{append(recorded, removed...), mappings}, nil
}

// CheckMappings fails unless the kernel has the rules of mappings.
func (o Owner) CheckMappings(mappings []Mapping) error {
	return runTransaction(func(query *transaction) error {
		listed, err := query.findOwnerRules(o.HostInterface)
		if err != nil {
			return err
		}
		installed, err := query.listMappings(listed, "")
		if err != nil {
			return err
		}
		isInstalled := make(map[Mapping]bool, len(installed))
		for _, mapping := range installed {
			isInstalled[mapping] = true
		}
		for _, mapping := range normalizeMappings(mappings) {
			if !isInstalled[mapping] {
				return fmt.Errorf("the nftables table %s lacks the mapping %q", tableName, mapping)
			}
		}
		expected := buildRules(o.HostInterface, mappings, 0)
		for _, required := range expected {
			isEqual := func(present rule) bool {
				return present.family == required.family && present.comment == required.comment
			}
			if required.chain == masqueradeChain && !slices.ContainsFunc(listed, isEqual) {
				return fmt.Errorf("the nftables table %s lacks the rule %q", tableName, required.comment)
			}
		}
		for _, family := range listFamilies(expected) {
			if !query.hasChains(family, buildNATChains(family)) {
				return fmt.Errorf("the nftables table %s is dormant, or lacks rules of its base chains", tableName)
			}
		}
		return nil
	})
}
