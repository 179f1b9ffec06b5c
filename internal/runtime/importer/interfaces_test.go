package importer_test

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/runtime/importer"
)

func TestInterfaceAddressesAreAddedUnlessAlreadyProtected(t *testing.T) {
	var addresses []net.Addr
	for _, text := range []string{"192.0.2.1", "fe80::1", "10.32.0.1", "10.32.1.1", "10.32.1.1", "10.32.2.1", "10.32.3.1", "10.32.4.1"} {
		addresses = append(addresses, &net.IPNet{IP: net.ParseIP(text), Mask: net.CIDRMask(120, 128)})
	}
	results := map[string]api.LookupResult{
		"10.32.0.1": {State: api.AddressReserved},
		"10.32.1.1": {State: api.AddressFree},
		"10.32.2.1": {State: api.AddressAllocated, AllocationID: "interface/10.32.2.1"},
		"10.32.3.1": {State: api.AddressAllocated, AllocationID: "web-1"},
	}
	var input importer.Input
	input.AddInterfaceAddresses(addresses, []netip.Prefix{netip.MustParsePrefix("10.200.0.0/24"), netip.MustParsePrefix("10.32.0.0/12")}, func(address netip.Addr) (api.LookupResult, error) {
		if result, found := results[address.String()]; found {
			return result, nil
		}
		return api.LookupResult{}, errors.New("timeout")
	})
	require.Equal(t, []importer.Entry{
		{Location: "host interface", ID: "interface/10.32.1.1", Address: netip.MustParseAddr("10.32.1.1")},
		// Its claim will fail and name the container.
		{Location: "host interface", ID: "interface/10.32.3.1", Address: netip.MustParseAddr("10.32.3.1")},
	}, input.Entries)
	require.Equal(t, []importer.Problem{{Location: "host interface", Message: "look up 10.32.4.1: timeout"}}, input.Failures)
}
