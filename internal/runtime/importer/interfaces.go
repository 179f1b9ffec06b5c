package importer

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"ringlet/internal/api"
)

const (
	// InterfaceIDPrefix starts the ID of an address that the host itself uses.
	InterfaceIDPrefix = "interface/"
	interfaceLocation = "host interface"
)

// LookupFunc returns the state of address in the cluster.
type LookupFunc func(address netip.Addr) (api.LookupResult, error)

func containsAddress(cidrs []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(cidrs, func(cidr netip.Prefix) bool { return cidr.Contains(address) })
}

// AddInterfaceAddresses adds the IPv4 addresses of the host's own interfaces that are
// in cidrs. The old allocator has no record of a per-host gateway, which would
// otherwise be handed to a container. Call it after reading all other input.
func (input *Input) AddInterfaceAddresses(interfaceAddresses []net.Addr, cidrs []netip.Prefix, lookup LookupFunc) {
	for _, interfaceAddress := range interfaceAddresses {
		prefix, err := netip.ParsePrefix(interfaceAddress.String())
		address := prefix.Addr()
		if _, isListed := input.byAddress[address]; err != nil || isListed || !address.Is4() || !containsAddress(cidrs, address) {
			continue
		}
		id := InterfaceIDPrefix + address.String()
		switch result, err := lookup(address); {
		case err != nil:
			input.addFailure(interfaceLocation, fmt.Errorf("look up %s: %w", address, err))
		case result.State == api.AddressReserved:
		case result.AllocationID == id: // An earlier import claimed it, possibly on a host that shares the gateway.
		default:
			input.addEntry(Entry{Location: interfaceLocation, ID: id, Address: address})
		}
	}
}
