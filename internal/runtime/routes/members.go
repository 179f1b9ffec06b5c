package routes

import (
	"maps"
	"net/netip"
	"slices"

	"ringlet/internal/platform/firewall"
)

// memberAddresses holds the addresses from which members send. Two identities of one machine share an address.
type memberAddresses struct {
	addressByID    map[string]netip.Addr
	countByAddress map[netip.Addr]int
}

// applyChanges returns the addresses that ownership has added and removed. An address is in at most one of the lists.
func (m *memberAddresses) applyChanges(
	ownership Ownership,
	resolve func(endpoint string) netip.Addr,
) (added, removed []netip.Addr) {
	if ownership.HasAllMembers || m.addressByID == nil {
		m.addressByID, m.countByAddress = map[string]netip.Addr{}, map[netip.Addr]int{}
	}
	wasMember := map[netip.Addr]bool{}
	changeCount := func(address netip.Addr, difference int) {
		if _, isRecorded := wasMember[address]; !isRecorded && address.IsValid() {
			wasMember[address] = m.countByAddress[address] > 0
		}
		if m.countByAddress[address] += difference; m.countByAddress[address] == 0 {
			delete(m.countByAddress, address)
		}
	}
	for _, member := range ownership.Members {
		if previous, isKnown := m.addressByID[member.ID]; isKnown {
			delete(m.addressByID, member.ID)
			changeCount(previous, -1)
		}
		if member.Endpoint != "" {
			m.addressByID[member.ID] = resolve(member.Endpoint).WithZone("")
			changeCount(m.addressByID[member.ID], 1)
		}
	}
	for address, wasPresent := range wasMember {
		if isPresent := m.countByAddress[address] > 0; isPresent && !wasPresent {
			added = append(added, address)
		} else if wasPresent && !isPresent {
			removed = append(removed, address)
		}
	}
	return added, removed
}

// keepUnresolved adds the installed members while a name has not resolved, so that a restart does not depend on DNS.
func (m *memberAddresses) keepUnresolved() {
	if m.countByAddress[netip.Addr{}] == 0 {
		return
	}
	// Without nftables nothing is installed.
	_ = useFirewall(func(rules firewall.Firewall) error {
		for _, address := range rules.ListMembers() {
			m.countByAddress[address] = max(m.countByAddress[address], 1)
		}
		return nil
	})
}

// listAddresses returns the addresses in ascending order.
func (m *memberAddresses) listAddresses() []netip.Addr {
	addresses := slices.SortedFunc(maps.Keys(m.countByAddress), netip.Addr.Compare)
	return slices.DeleteFunc(addresses, func(address netip.Addr) bool { return !address.IsValid() })
}
