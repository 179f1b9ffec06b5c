package daemon_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/provenance"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/prerequisite"
)

// foundSecondCluster gives a host without its disk an identity.
func foundSecondCluster(t *testing.T, host *daemontest.Host) *daemontest.Host {
	_, err := client.Post[api.InitResult](t.Context(), host.Client, api.InitPath, api.InitRequest{WithoutToken: true})
	require.NoError(t, err)
	return host.InitCluster()
}

// A bind mount within one filesystem changes no device number.
func TestBootWaitsForABindMountOfTheDataDirectory(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	source, host := t.TempDir(), daemontest.NewHost(t, "a-1", testCIDR)
	expected := map[string]netip.Addr{}
	runWithMount(t, host, source, func() { expected["earlier"] = host.Start().InitCluster().MustAllocate("earlier") })
	requireStartNeedsDisk(t, host)
	runWithMount(t, host, source, func() {
		host.Start().WaitUntilServing()
		require.Equal(t, expected, host.ListAddresses())
	})
}

// A directory that is renamed away looks like a lost one, so the host takes a second identity.
func TestLateMountKeepsTheAllocationsOfBothStates(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, testCIDR)
	earlier := map[string]netip.Addr{"earlier": host.MustAllocate("earlier")}
	swapDataDirectory(t, host)
	rebootHost(t, host)
	later := map[string]netip.Addr{"later": foundSecondCluster(t, host).MustAllocate("later")}

	swapDataDirectory(t, host)
	require.Equal(t, later, host.Start().ListAddresses())
	_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
	daemontest.RequireCode(t, api.StorageFailed, err)
	require.ErrorContains(t, err, "holds another state")
	require.NotContains(t, fmt.Sprint(host.GetOverview().Notices), "was restored")
	require.ErrorIs(t, host.StopWithResult(), provenance.ErrOtherState)
	require.ErrorContains(t, savedstate.Adopt(host.Config.Storage), "holds 1 allocations")

	swapDataDirectory(t, host)
	require.Equal(t, later, host.Start().ListAddresses())
	require.NoError(t, host.Release(t.Context(), "later"))
	swapDataDirectory(t, host)
	require.NoError(t, savedstate.Adopt(host.Config.Storage))
	host.Start().WaitUntilServing()
	require.Equal(t, earlier, host.ListAddresses())
}
