package pools

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestPolicyReachesOnlyRingletsPlugins(t *testing.T) {
	declarations, err := parseDeclarations(`[{"name": "red", "cidrs": ["10.32.1.0/24"], "namespaces": ["shop", "new"]}]`)
	require.NoError(t, err)
	policy := buildPolicy(declarations, map[string]string{"shop": "red", "thief": "red", "plain": ""})
	const entries = `"namespacePools": {"shop": {"pool": "red", "permitted": ["red"]}, "thief": {"pool": "red"},
		"new": {"permitted": ["red"], "unread": true}}`
	extended, err := policy.ExtendConfig(`{"plugins": [{"type": "ptp", "mtu": 1450, "ipam": {"type": "own"}}, {"type": "own"}]}`, []string{"own"})
	require.NoError(t, err)
	require.JSONEq(t, `{"plugins": [{"type": "ptp", "mtu": 1450, "ipam": {"type": "own", `+entries+`}}, {"type": "own", `+entries+`}]}`, extended)
}

func TestOnlyAnActiveRangeWithTheDeclaredSettingsIsComplete(t *testing.T) {
	cidr := netip.MustParsePrefix("10.32.1.0/24")
	declarations := []declaration{{Name: "red", CIDRs: []netip.Prefix{cidr}}}
	planned := api.Pool{Name: "red", Ranges: []api.PoolRange{{CIDR: cidr, State: "pending"}}}
	require.Len(t, listMissing(declarations, nil), 1)
	require.Len(t, listMissing(declarations, []api.Pool{planned}), 1)
	planned.Ranges[0].State = api.PoolRangeActive
	require.Empty(t, listMissing(declarations, []api.Pool{planned}))
	planned.Masquerades = true
	require.Len(t, listMissing(declarations, []api.Pool{planned}), 1)
}
