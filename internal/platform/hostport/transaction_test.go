package hostport

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// The kernel answers each missing rule with an error, and those overflow the socket.
func TestConflictInALargeTransactionIsRepeated(t *testing.T) {
	netnstest.IsolateThread(t)
	owner := Owner{RuntimeDirectory: t.TempDir(), HostInterface: "veth0"}
	var mappings []Mapping
	for port := range uint16(2000) {
		mappings = append(mappings, Mapping{"tcp", netip.AddrPortFrom(netip.IPv4Unspecified(), 1+port), netip.MustParseAddrPort("10.32.0.2:80")})
	}
	writeUnconvertedRules(t, owner, mappings)
	attemptCount := 0
	require.NoError(t, runTransaction(func(change *transaction) error {
		attemptCount++
		listed, err := change.listOwnRules()
		require.NoError(t, err)
		change.deleteRules(listed)
		_, err = owner.SetMappings(nil)
		return err
	}))
	require.Equal(t, 2, attemptCount)
}
