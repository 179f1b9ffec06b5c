// Package hostport maps ports of the host to containers, in the nftables tables named ringlet_hostports.
// It also finds and removes the mappings of the standard plugin portmap.
//
// The CNI plugins link it, so it speaks netlink without a library. See journal/port-mappings.md.
package hostport

import (
	"errors"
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

// SetMappings atomically replaces the owner's mappings. They take precedence over the earlier ones of other owners.
// The caller must pass udpEndpoints to DeleteStaleUDPFlows.
func (o Owner) SetMappings(mappings []Mapping) (udpEndpoints []netip.AddrPort, _ error) {
	// A first ADD need not list the rules.
	mayHaveRules := o.HasRecord() || len(mappings) == 0
	changed := slices.Concat(o.readRecord().mappings, mappings)
	// The record goes first, so that Repair does not restore the rules that this call deletes.
	if err := o.removeRecord(); err != nil {
		return nil, err
	}
	err := runTransaction(func(change *transaction) error {
		if mayHaveRules {
			listed, err := change.listOwnRules()
			if err != nil {
				return err
			}
			obsolete := selectGroup(listed, o.HostInterface)
			changed = append(changed, listMappings(obsolete)...)
			change.deleteRules(obsolete)
		}
		added := buildRules(o.HostInterface, mappings)
		for _, family := range listFamilies(added) {
			change.ensureBaseChains(family)
		}
		change.insertRules(added)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("change the port mappings in the nftables table %s: %w", tableName, err)
	}
	// A full runtime directory must not fail a start. Only Repair needs the record.
	_ = o.writeRecord(mappings)
	return selectUDPEndpoints(changed), nil
}

// CheckMappings fails unless the kernel has the rules of mappings.
func (o Owner) CheckMappings(mappings []Mapping) error {
	return runTransaction(func(query *transaction) error {
		listed, err := query.listOwnRules()
		if err != nil {
			return err
		}
		expected := buildRules(o.HostInterface, mappings)
		if missing := subtractRules(expected, listed); len(missing) > 0 {
			return fmt.Errorf("the nftables table %s lacks the rule %q", tableName, missing[0].comment)
		}
		for _, family := range listFamilies(expected) {
			if !query.hasChains(family, buildNATChains(family)) {
				return fmt.Errorf("the nftables table %s is dormant, or lacks rules of its base chains", tableName)
			}
		}
		return nil
	})
}

// Repair removes the mappings of each owner whose interface is gone or down. It restores the recorded
// rules that a reload of the firewall has deleted, if isHolder confirms each address of the record.
// On the same condition, it recovers a missing record from its rules.
func Repair(runtimeDirectory string, isHolder func(hostInterface string, address netip.Addr) bool) error {
	isForeign := func(saved record) bool {
		return slices.ContainsFunc(saved.mappings, func(mapping Mapping) bool {
			return !isHolder(saved.owner.HostInterface, mapping.Container.Addr())
		})
	}
	var changed []Mapping
	err := runTransaction(func(change *transaction) error {
		// The rules are read before the records, because SetMappings removes them in the opposite order.
		listed, err := change.listOwnRules()
		if err != nil {
			return err
		}
		records := listRecords(runtimeDirectory)
		unrecorded := slices.DeleteFunc(buildMissingRecords(runtimeDirectory, listed, records), isForeign)
		// This pass does not move their rules: those of an ADD that has yet to write its record are the newest.
		if len(unrecorded) > 0 {
			if err := change.recoverRecords(unrecorded); err != nil {
				return err
			}
		}
		var expected []rule
		isRecorded := map[string]bool{}
		for _, saved := range records {
			owner, mappings := saved.owner, saved.mappings
			if IsInterfaceGone(owner.HostInterface) {
				err = errors.Join(err, owner.removeRecord())
			} else if !isForeign(saved) {
				expected = append(expected, buildRules(owner.HostInterface, mappings)...)
				isRecorded[owner.HostInterface] = len(mappings) > 0
			}
		}
		abandoned, missing := selectAbandoned(listed), subtractRules(expected, listed)
		changed = listMappings(slices.Concat(abandoned, missing))
		change.deleteRules(abandoned)
		for _, family := range listFamilies(expected) {
			change.ensureBaseChains(family)
		}
		if len(missing) > 0 {
			// Only a rewrite of all recorded rules restores their precedence. They follow those of an ADD since the listing.
			change.deleteRules(slices.DeleteFunc(listed, func(present rule) bool { return !isRecorded[present.group] }))
			change.appendRules(expected)
		}
		return err
	})
	if err == nil {
		DeleteStaleUDPFlows(selectUDPEndpoints(changed))
	}
	return err
}

func selectAbandoned(rules []rule) []rule {
	isGone := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(rules), func(listed rule) bool {
		if _, isKnown := isGone[listed.group]; !isKnown {
			isGone[listed.group] = IsInterfaceGone(listed.group)
		}
		return !isGone[listed.group]
	})
}

// IsInterfaceGone reports whether the kernel states that the interface called name does not exist, or is down.
// Either deletes the route to its container, so a mapping would follow the route to the address's owner.
func IsInterfaceGone(name string) bool {
	request, err := unix.NewIfreq(name)
	if err != nil || name == "" {
		return false
	}
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	err = unix.IoctlIfreq(descriptor, unix.SIOCGIFFLAGS, request)
	return errors.Is(err, unix.ENODEV) || (err == nil && request.Uint16()&unix.IFF_UP == 0)
}
