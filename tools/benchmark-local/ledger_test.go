package main

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/localapi"
)

func TestLedgerRejectsWrongReplies(t *testing.T) {
	records, address := newLedger(), netip.MustParseAddr("10.32.0.2")
	require.NoError(t, records.addAllocation("a", address))
	require.ErrorContains(t, records.addAllocation("b", address), `"a" holds`)
	for _, unusable := range []string{"10.32.0.0", "10.32.0.1", "10.47.255.255", "10.48.0.5"} {
		require.ErrorContains(t, records.addAllocation("b", netip.MustParseAddr(unusable)), "not a usable address")
	}
	require.NoError(t, records.checkAllocations([]localapi.Allocation{{ID: "a", Address: address}}))
	require.Error(t, records.checkAllocations([]localapi.Allocation{{ID: "a", Address: address.Next()}}))
	require.Error(t, records.checkAllocations(nil))
}
