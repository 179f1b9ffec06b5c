package daemon_test

import (
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/core/provenance"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
	"ringlet/internal/runtime/savedstate"
)

// swapDataDirectory stops host and exchanges its data directory with a second one, which is empty at first.
func swapDataDirectory(t *testing.T, host *daemontest.Host) {
	host.Stop()
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, os.MkdirAll(directory+"-other", 0o700))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, directory+"-other", unix.RENAME_EXCHANGE))
}

// startHostWithBootID returns the only host of a cluster. A test can change its boot ID and keep its machine ID.
func startHostWithBootID(t *testing.T) *daemontest.Host {
	host := daemontest.NewHost(t, "a-1", testCIDR)
	host.Config.Storage.Machine = storage.MachineIdentity{MachineID: "machine", BootID: "first-boot"}
	return host.Start().InitCluster()
}

func TestOlderCopyNeverRunsBeforeTheNewerOneIsMounted(t *testing.T) {
	t.Parallel()
	host := startHostWithBootID(t)
	options := &host.Config.Storage
	expected := map[string]netip.Addr{"common": host.MustAllocate("common")}
	host.MustAllocate("released")
	swapDataDirectory(t, host)
	require.NoError(t, os.CopyFS(options.DataDirectory, os.DirFS(options.DataDirectory+"-other")))
	require.NoError(t, savedstate.Adopt(*options))
	host.Start().WaitUntilServing()
	expected["newer"] = host.MustAllocate("newer")
	require.NoError(t, host.Release(t.Context(), "released"))

	swapDataDirectory(t, host)
	options.Machine.BootID = "second-boot"
	require.NoError(t, os.RemoveAll(options.RuntimeDirectory))
	requireStartNeedsDisk(t, host)
	swapDataDirectory(t, host)
	host.Start().WaitUntilServing()
	require.Equal(t, expected, host.ListAddresses())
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
	require.ErrorIs(t, host.StopWithResult(), provenance.ErrOtherState)
}
