package daemon_test

import (
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
)

// swapDataDirectory stops host and exchanges its data directory with a second one, which is empty at first.
func swapDataDirectory(t *testing.T, host *daemontest.Host) {
	host.Stop()
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, os.MkdirAll(directory+"-other", 0o700))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, directory+"-other", unix.RENAME_EXCHANGE))
}

func TestNewerCopyOnALateDiskWinsUnlessTheOlderOneHasAllocated(t *testing.T) {
	t.Parallel()
	for _, hasAllocated := range []bool{false, true} {
		host := startSingleHost(t, testCIDR)
		options := &host.Config.Storage
		expected := map[string]netip.Addr{"common": host.MustAllocate("common")}
		host.MustAllocate("released")
		swapDataDirectory(t, host)
		require.NoError(t, os.CopyFS(options.DataDirectory, os.DirFS(options.DataDirectory+"-other")))
		require.NoError(t, daemon.AdoptState(*options))
		host.Start().WaitUntilServing()
		expected["newer"] = host.MustAllocate("newer")
		require.NoError(t, host.Release(t.Context(), "released"))

		swapDataDirectory(t, host)
		options.Machine = storage.MachineIdentity{BootID: "second-boot"}
		rebootHost(t, host)
		host.WaitUntilServing()
		if hasAllocated {
			host.MustAllocate("running")
			expected = host.ListAddresses()
		}
		swapDataDirectory(t, host)
		host.Start().WaitUntilServing()
		require.Equal(t, expected, host.ListAddresses())
	}
}

func TestLateMountKeepsAVoterThatTheQuorumMayNeed(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")[0]
	expected := host.GetOverview().HostID
	// The other directory gets a state that knows no voter.
	unrelated := host.Config.Storage
	unrelated.RuntimeDirectory = t.TempDir()
	swapDataDirectory(t, host)
	store, _, err := storage.Open(unrelated)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.Equal(t, expected, host.Start().GetOverview().HostID)
}
