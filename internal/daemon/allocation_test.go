package daemon_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
)

const testCIDR = "10.32.0.0/20"

func startSingleHost(t testing.TB, cidr string) *daemontest.Host {
	return daemontest.StartCluster(t, cidr, "a-1")[0]
}

func TestAllocationLifecycle(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	expected := map[string]any{"id": "web-1", "address": "10.32.0.2", "prefix_length": 20.0, "gateway": "10.32.0.1"}
	for _, method := range []string{"PUT", "PUT", "GET"} {
		var reply map[string]any
		require.NoError(t, host.Do(t.Context(), method, "/v1/allocations/web-1", nil, &reply))
		require.Equal(t, expected, reply)
	}
	require.NoError(t, host.Release(t.Context(), "web-1"))
	require.NoError(t, host.Release(t.Context(), "web-1"))
	_, err := client.Get[api.Allocation](t.Context(), host.Client, "/v1/allocations/web-1")
	daemontest.RequireCode(t, api.NotFound, err)
	require.Equal(t, "10.32.0.3", host.MustAllocate("web-2").String(), "the released address is in its reuse delay")
}

func TestIDsAreNotNormalized(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	expected := map[string]netip.Addr{}
	for _, id := range []string{"a/b", "a//b", "a/./b", "a/x/../b", "a%2Fb", "A/B", "a b", "a+b", "a?b#c", "..", "/", `"<\>`, strings.Repeat("é", api.MaxIDBytes/2)} {
		expected[id] = host.MustAllocate(id)
	}
	require.Equal(t, expected, host.ListAddresses())
}

func TestRefusedClaimsChangeNothing(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	held := host.MustAllocate("holder")
	for _, claim := range []struct {
		id, address string
		expected    api.Code
	}{
		{"other", held.String(), api.AddressInUse},
		{"holder", "10.32.0.77", api.AddressInUse},
		{"other", "10.32.0.1", api.InvalidRequest},
		{"other", "10.32.15.255", api.InvalidRequest},
		{"other", "10.33.0.5", api.InvalidRequest},
		{"other", "fd00::5", api.InvalidRequest},
	} {
		_, err := host.Allocate(t.Context(), claim.id, netip.MustParseAddr(claim.address))
		daemontest.RequireCode(t, claim.expected, err)
	}
	require.Equal(t, map[string]netip.Addr{"holder": held}, host.ListAddresses())
}

// A host that starts before init refuses, and names what is missing.
func TestAllocationBeforeInitNamesTheNextStep(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", testCIDR).Start()
	_, err := host.Allocate(t.Context(), "web-1", netip.Addr{})
	daemontest.RequireCode(t, api.NotReady, err)
	require.ErrorContains(t, err, "ringlet init")
	require.Empty(t, host.GetOverview().ClusterID)
}

func TestClaimOfPeerAddressIsMarkedAsWaited(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	address := hosts[0].MustAllocate("first")
	_, err := hosts[1].Allocate(t.Context(), "second", address)
	daemontest.RequireCode(t, api.AddressInUse, err)
	require.NoError(t, hosts[0].Release(t.Context(), "first"))
	allocation, err := hosts[1].Allocate(t.Context(), "second", address)
	require.NoError(t, err)
	require.Equal(t, address, allocation.Address)
	require.True(t, allocation.Waited)
}

func TestBlockedEventLoopDelaysNeitherAllocationNorRefusal(t *testing.T) {
	t.Parallel()
	host := startSingleHost(t, "10.32.0.0/30")
	func() {
		defer host.Daemon.BlockLoop()()
		host.MustAllocate("first")
		_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
		daemontest.RequireCode(t, api.NoSpace, err)
		require.NoError(t, host.Release(t.Context(), "first"))
	}()
	require.Equal(t, 1, host.GetOverview().FreeCount, "the refused request must not allocate later")
}

func TestConcurrentAllocationsSurviveSnapshotsAndRestart(t *testing.T) {
	t.Parallel()
	const callerCount, countPerCaller = 16, 40
	host := startSingleHost(t, testCIDR)
	replies := make([]api.Allocation, callerCount*countPerCaller)
	var callers errgroup.Group
	callers.SetLimit(callerCount)
	for index := range replies {
		callers.Go(func() (err error) {
			replies[index], err = host.Allocate(t.Context(), fmt.Sprint("container-", index), netip.Addr{})
			return err
		})
		if index%100 == 50 {
			require.NoError(t, host.Daemon.SaveSnapshot())
		}
	}
	require.NoError(t, callers.Wait())
	expected, isUsed := map[string]netip.Addr{}, map[netip.Addr]bool{}
	for _, reply := range replies {
		expected[reply.ID], isUsed[reply.Address] = reply.Address, true
	}
	require.Len(t, isUsed, len(replies))
	host.Stop()
	require.Equal(t, expected, host.Start().ListAddresses())
}

func TestIDWithAnInternalPrefixSurvivesARestart(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	expected := map[string]netip.Addr{}
	for _, id := range []string{"releasing/10.32.0.2/7/run/netns/web", "releasing/web-1"} {
		expected[id] = host.MustAllocate(id)
	}
	host.Stop()
	host.Start().WaitUntilServing()
	require.Equal(t, expected, host.ListAddresses())
}

func TestClaimOfTheGatewaySaysSo(t *testing.T) {
	_, err := startSingleHost(t, testCIDR).Allocate(t.Context(), "web", netip.MustParseAddr("10.32.0.1"))
	require.ErrorContains(t, err, "10.32.0.1 is the gateway")
}
