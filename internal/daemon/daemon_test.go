package daemon_test

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/platform/fencehook"
	"ringlet/internal/platform/storage"
)

func TestSecondDaemonLeavesTheSocketOfTheFirst(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	config := host.Config
	config.Storage.DataDirectory = t.TempDir()
	_, err := daemon.Start(config, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, storage.ErrLocked)
	host.MustAllocate("web-1")
}

// A start with a different --cidr or --site is refused, and the saved state is kept.
func TestChangedConfigurationIsRefused(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	address := host.MustAllocate("web-1")
	host.Stop()
	otherBlock, otherSite := host.Config, host.Config
	otherBlock.Block, otherSite.Site = daemontest.NewHost(t, "a-1", "10.64.0.0/24").Config.Block, "b"
	for expected, config := range map[string]daemon.Config{"--cidr": otherBlock, "--site": otherSite} {
		_, err := daemon.Start(config, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, map[string]netip.Addr{"web-1": address}, host.Start().ListAddresses())
}

// A host with another key is refused, and both sides say so.
func TestWrongKeyIsReportedOnBothSides(t *testing.T) {
	t.Parallel()
	member := startSingleHost(t, testCIDR)
	joiner := daemontest.NewHost(t, "a-2", testCIDR, member)
	require.NoError(t, clusterkey.Keyring{{2}}.ReplaceFile(joiner.Config.KeyFile))
	for _, host := range []*daemontest.Host{joiner.Start(), member} {
		overview := host.WaitUntil("a refusal", func(overview api.Overview) bool { return len(overview.PeerProblems) > 0 })
		require.Contains(t, overview.PeerProblems[0].Message, "different cluster key")
	}
	require.Empty(t, joiner.GetOverview().ClusterID)
}

func TestWildcardListenerAdvertisesTheRouteToItsSeed(t *testing.T) {
	host := daemontest.NewHost(t, "a-2", testCIDR, startSingleHost(t, testCIDR))
	host.Config.Listen = "0.0.0.0:0"
	require.Regexp(t, `^127\.0\.0\.1:[1-9]\d*$`, host.Start().WaitUntilServing().Endpoint)
}

func TestRingCoversTheBlock(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "b-1")
	ring, err := client.Get[api.Ring](t.Context(), hosts[1].Client, api.RingPath)
	require.NoError(t, err)
	next, owners := netip.MustParseAddr("10.32.0.0"), map[string]bool{}
	for _, owned := range ring.Ranges {
		require.Equal(t, next, owned.First)
		next, owners[owned.Owner] = owned.Last.Next(), true
	}
	require.Equal(t, "10.32.16.0", next.String())
	require.Equal(t, map[string]bool{hosts[0].GetOverview().HostID: true, hosts[1].GetOverview().HostID: true}, owners)
}

func TestFenceHookReturnsTheSpaceOfADestroyedHost(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	hook := fencehook.Hook{Path: filepath.Join(directory, "hook"), Timeout: fencehook.DefaultTimeout}
	script := `#!/bin/sh
existing=$(tee -a "$0.input" | sed 's/.*"active_hosts"//' | grep -o '"id":"[^"]*' | sed 's/.*"//; s/$/ exists/')
cat "$0.output" || echo "$existing"
`
	require.NoError(t, os.WriteFile(hook.Path, []byte(script), 0o700))
	var hosts []*daemontest.Host
	for index := range 3 {
		host := daemontest.NewHost(t, fmt.Sprint("a-", index), testCIDR, hosts...)
		host.Config.FenceHook, host.Config.MachineID = hook, fmt.Sprint("machine-", index)
		hosts = append(hosts, host.Start())
	}
	hosts[0].InitCluster().WaitUntil("three verified voters", func(overview api.Overview) bool {
		list, err := client.Get[api.MemberList](t.Context(), hosts[0].Client, api.MembersPath)
		return err == nil && len(list.Members) == 3 && !slices.ContainsFunc(list.Members, func(member api.Member) bool { return !member.IsVoter || member.FenceHook != "verified" })
	})
	identity := hosts[2].WaitUntilServing().HostID
	address := hosts[2].MustAllocate("destroyed")
	hosts[2].Stop()
	require.NoError(t, os.WriteFile(hook.Path+".output", []byte(identity+"\n"), 0o600))

	hosts[0].WaitUntil("the retirement", func(overview api.Overview) bool { return overview.MemberCount == 2 })
	_, err := hosts[0].Allocate(t.Context(), "successor", address)
	require.NoError(t, err)
	input, err := os.ReadFile(hook.Path + ".input")
	require.NoError(t, err)
	require.Contains(t, string(input), fmt.Sprintf(`{"id":%q,"name":"a-2","site":"a","machine_id":"machine-2"`, identity))
}

func findUnusedAddress(t *testing.T, ip string) string {
	probe, err := net.Listen("tcp", ip+":0")
	require.NoError(t, err)
	require.NoError(t, probe.Close())
	return probe.Addr().String()
}

func TestMonitoringListenerServesOnlyMetricsAndHealth(t *testing.T) {
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/30")
	host.Config.MetricsListen, host.Config.Site = findUnusedAddress(t, "127.0.0.91"), `east "1"`
	fetchBody := func(path string, expectedStatus int) string {
		status, body, err := fasthttp.Get(nil, "http://"+host.Config.MetricsListen+path)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, status, path)
		return string(body)
	}
	host.Start()
	fetchBody("/healthz", 200)
	require.Contains(t, fetchBody("/readyz", 503), "ringlet init")
	address := host.InitCluster().MustAllocate("web-1")
	_, err := host.Allocate(t.Context(), "web-2", address)
	daemontest.RequireCode(t, api.AddressInUse, err)

	fetchBody("/readyz", 200)
	for _, path := range []string{"/v1/allocations", "/v1/allocations/web-1", "/debug/profile?name=heap"} {
		fetchBody(path, 404)
	}
	metrics := fetchBody("/metrics", 200)
	for _, expected := range []string{
		"ringlet_serving 1", "ringlet_allocated_addresses 1", "ringlet_free_addresses 0", "ringlet_allocation_duration_seconds_count 2",
		`ringlet_allocation_failures_total{code="address_in_use"} 1`, `ringlet_allocation_failures_total{code="no_space"} 0`,
		`ringlet_site_owned_addresses{ringlet_site="east \"1\""} 4`,
	} {
		require.Contains(t, metrics, expected+"\n")
	}
}

func TestOverviewReportsAFailedFenceHookUntilARunSucceeds(t *testing.T) {
	host, path := daemontest.NewHost(t, "a-1", "10.32.0.0/24"), filepath.Join(t.TempDir(), "hook")
	require.NoError(t, os.Symlink("/bin/false", path))
	host.Config.FenceHook.Path, host.Config.FenceHook.Timeout = path, time.Minute
	// A member of a cluster would also run the hook by itself, at any time.
	host.Start().Daemon.RunFenceHook()
	require.Contains(t, host.GetOverview().FenceHook.Error, "exit status")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink("/bin/true", path))
	host.Daemon.RunFenceHook()
	require.Empty(t, host.GetOverview().FenceHook.Error)
}
