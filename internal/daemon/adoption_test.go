package daemon_test

import (
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/savedstate"
)

func TestAdoptStateDiscardsNoVoter(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")[2]
	expected := map[string]netip.Addr{"web-1": host.MustAllocate("web-1")}
	host.Stop()
	options := &host.Config.Storage
	require.NoError(t, os.Rename(options.DataDirectory, options.DataDirectory+"-moved"))
	options.DataDirectory += "-moved"
	host.Start().WaitUntilServing()
	host.WaitUntil("the new identity is a voter", func(overview api.Overview) bool {
		list, err := client.Get[api.MemberList](t.Context(), host.Client, api.MembersPath)
		require.NoError(t, err)
		return slices.ContainsFunc(list.Members, func(member api.Member) bool { return member.IsVoter && member.ID == overview.HostID })
	})
	host.Stop()
	require.ErrorContains(t, savedstate.Adopt(*options), "is a voter")

	leaveCluster(t, host.Start())
	options.ArchiveName = "set-aside-000001-moved"
	require.NoError(t, savedstate.Adopt(*options))
	host.Start().WaitUntilServing()
	require.Equal(t, expected, host.ListAddresses())
}

// startOnCopy starts host on a copy of its data directory without an adoption, so that it joins under a new identity.
func startOnCopy(t *testing.T, host *daemontest.Host) {
	host.Stop()
	options := &host.Config.Storage
	require.NoError(t, os.CopyFS(options.DataDirectory+"-moved", os.DirFS(options.DataDirectory)))
	options.DataDirectory += "-moved"
	host.Start().WaitUntilServing()
}

func leaveCluster(t *testing.T, host *daemontest.Host) {
	host.WaitUntil("a successful leave", func(api.Overview) bool {
		_, err := client.Post[api.Empty](t.Context(), host.Client, api.LeavePath, nil)
		return err == nil
	})
	host.WaitForExit()
}

func TestAdoptStateRefusesAReclaimedIdentity(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")[2]
	request := api.ReclaimRequest{Hosts: []string{host.GetOverview().HostID}, IsDestroyed: true}
	host.MustAllocate("web-1")
	previous := host.Config.Storage
	startOnCopy(t, host)
	host.WaitUntil("the end of the previous identity", func(api.Overview) bool {
		_, _ = client.Post[api.ReclaimResult](t.Context(), host.Client, api.ReclaimPath, request) // The member list shows the result.
		list, err := client.Get[api.MemberList](t.Context(), host.Client, api.MembersPath)
		require.NoError(t, err)
		return !slices.ContainsFunc(list.Members, func(member api.Member) bool { return member.ID == request.Hosts[0] })
	})
	leaveCluster(t, host)
	require.ErrorContains(t, savedstate.Adopt(previous), "has ended its identity")
	options := host.Config.Storage
	options.ArchiveName = "set-aside-000001-moved"
	require.ErrorContains(t, savedstate.Adopt(options), "has ended its identity")
}

// The machine may have been destroyed, and its identity reclaimed, which no file on its data disk would show.
func TestAdoptedStateAllocatesNothingUntilAConfirmation(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")
	host := hosts[2]
	expected := map[string]netip.Addr{"web-1": host.MustAllocate("web-1")}
	for _, stopped := range hosts {
		stopped.Stop()
	}
	options := &host.Config.Storage
	require.NoError(t, os.Rename(options.DataDirectory, options.DataDirectory+"-moved"))
	options.DataDirectory += "-moved"
	require.NoError(t, savedstate.Adopt(*options))
	overview := host.Start().WaitUntil("the verification ends", func(overview api.Overview) bool {
		return overview.State != string(node.Verifying)
	})
	require.Equal(t, string(node.Unconfirmed), overview.State)

	_, err := client.Post[api.Empty](t.Context(), host.Client, api.ConfirmStatePath, nil)
	require.NoError(t, err)
	host.WaitUntilServing()
	require.Equal(t, expected, host.ListAddresses())
}
