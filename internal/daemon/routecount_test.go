package daemon_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

func TestOwnedCIDRCountIncludesTheRoutesAroundAReservation(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, "10.32.0.0/24")
	require.Equal(t, 1, host.GetOverview().OwnedCIDRCount)
	change := api.PlanChange{Reserved: &api.Reservation{CIDR: netip.MustParsePrefix("10.32.0.77/32")}}
	_, err := client.Post[api.Empty](t.Context(), host.Client, api.PlanChangePath, change)
	require.NoError(t, err)
	require.Equal(t, 32-24, host.GetOverview().OwnedCIDRCount)
}
