package gate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// On a busy host, the latest scan nearly always has the address of a container that has stopped since.
func TestGatedAddressThatTheHostOwnsIsProtected(t *testing.T) {
	f := newFixture(t)
	f.finishScan(Scan{Configured: locateAddress(ownedOffset, containerNamespace)})
	require.True(t, f.isGated())
	require.False(t, f.MayHaveUnprotectedAddress())
}
