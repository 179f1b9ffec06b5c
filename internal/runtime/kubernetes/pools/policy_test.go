package pools

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestOnlyAnActiveRangeWithTheDeclaredSettingsIsComplete(t *testing.T) {
	cidr := netip.MustParsePrefix("10.32.1.0/24")
	declarations := []declaration{{Name: "red", CIDRs: []netip.Prefix{cidr}}}
	planned := api.Pool{Name: "red", Ranges: []api.PoolRange{{CIDR: cidr, State: "pending"}}}
	require.Len(t, listMissing(declarations, nil), 1)
	require.Len(t, listMissing(declarations, []api.PoolStatus{{Pool: planned}}), 1)
	planned.Ranges[0].State = api.PoolRangeActive
	require.Empty(t, listMissing(declarations, []api.PoolStatus{{Pool: planned}}))
	planned.Masquerades = true
	require.Len(t, listMissing(declarations, []api.PoolStatus{{Pool: planned}}), 1)
}
