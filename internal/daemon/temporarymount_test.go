package daemon_test

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/loopdisk"
	"ringlet/internal/testing/prerequisite"
)

// rebootAfterTemporaryMount runs action, which must stop host, while a tmpfs covers the data directory of host, and reboots host without it.
func rebootAfterTemporaryMount(t *testing.T, host *daemontest.Host, action func()) {
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=0700"))
	func() {
		defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
		action()
	}()
	rebootHost(t, host)
}

// startHostOnLoopDisk keeps the data directory off TMPDIR, which may be a tmpfs itself.
func startHostOnLoopDisk(t *testing.T) *daemontest.Host {
	disk, host := loopdisk.Mount(t), daemontest.NewHost(t, "a-1", testCIDR)
	host.Config.Storage.DataDirectory = filepath.Join(disk.MountPoint, "data")
	return host.Start().InitCluster()
}

func TestNothingIsAcknowledgedOnACoveringTmpfs(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	host := startHostOnLoopDisk(t)
	host.MustAllocate("kept")
	expected := host.ListAddresses()
	rebootAfterTemporaryMount(t, host, func() {
		daemontest.NewHost(t, "a-2", testCIDR, host).Start()
		for _, prepareHost := range []func(){func() {}, func() { host.Start() }} {
			prepareHost()
			_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
			daemontest.RequireCode(t, api.StorageFailed, err)
			_ = host.StopWithResult() // It fails if the daemon has unsaved entries.
		}
	})
	host.WaitUntilServing()
	require.Equal(t, expected, host.ListAddresses())
}

func TestHostResumesAfterACoveringTmpfsIsUnmounted(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	host := startHostOnLoopDisk(t)
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=0700"))
	_, err := host.Allocate(t.Context(), "refused", netip.Addr{})
	require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH))
	require.ErrorContains(t, err, "tmpfs")
	waitUntilDiskRecovers(host)
	expected := map[string]netip.Addr{"web": host.MustAllocate("web")}
	host.Stop()
	rebootHost(t, host)
	require.Equal(t, expected, waitForFirstList(t, host))
}

func TestHostThatVotedOnACoveringDiskWaitsForThatDisk(t *testing.T) {
	t.Parallel()
	disk, host := loopdisk.Mount(t), startSingleHost(t, testCIDR)
	host.MustAllocate("kept")
	expected := host.ListAddresses()
	runWithDisk(t, host, disk, func() { daemontest.NewHost(t, "a-2", testCIDR, host).Start().WaitUntilServing() })
	requireStartNeedsDisk(t, host)
	runWithDisk(t, host, disk, func() {
		host.Start().WaitUntilServing()
		require.Equal(t, expected, host.ListAddresses())
	})
}

// Commit 6a547762 may have allocated on the other disk without completing the location record.
func TestPreviousDiskAllocatesNothingUntilAConfirmation(t *testing.T) {
	t.Parallel()
	disk, hosts := loopdisk.Mount(t), daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")
	host := hosts[2]
	host.MustAllocate("kept")
	for _, stopped := range hosts {
		stopped.Stop()
	}
	runWithDisk(t, host, disk, func() {
		state, err := savedstate.Open(host.Config.Storage, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, state.Close())
	})
	overview := host.Start().WaitUntil("the verification ends", func(overview api.Overview) bool {
		return overview.State != string(node.Verifying)
	})
	for _, id := range []string{"new", "kept"} {
		_, err := host.Allocate(t.Context(), id, netip.Addr{})
		daemontest.RequireCode(t, api.NotReady, err)
	}
	require.Equal(t, string(node.Unconfirmed), overview.State)

	_, err := client.Post[api.Empty](t.Context(), host.Client, api.ConfirmStatePath, nil)
	require.NoError(t, err)
	host.WaitUntilServing()
	host.MustAllocate("new")
}
