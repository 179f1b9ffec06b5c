package routes

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameKeepsItsAddressUntilALookupReplacesIt(t *testing.T) {
	const endpoint = "peer.test:6790"
	first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	names, entry := newResolver(t.Context(), func() {}), &resolvedName{}
	defer names.stopLookups()
	for _, step := range []struct {
		answer    []netip.Addr
		expected  netip.Addr
		isChanged bool
	}{
		{[]netip.Addr{first}, first, true},
		{nil, first, false},
		{[]netip.Addr{second, first}, first, false},
		{[]netip.Addr{second}, second, true},
	} {
		names.recordAddresses(endpoint, entry, step.answer)
		require.Equal(t, step.expected, entry.address)
		require.Equal(t, step.isChanged, names.takeChangedEndpoints()[endpoint])
	}
}
