package daemon_test

import (
	"log/slog"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/loopdisk"
)

// runWithDisk runs action while disk covers the data directory of host, and then ends the boot of host.
func runWithDisk(t *testing.T, host *daemontest.Host, disk *loopdisk.Disk, action func()) {
	runWithMount(t, host, disk.MountPoint, action)
}

// runWithMount is runWithDisk for any source directory.
func runWithMount(t *testing.T, host *daemontest.Host, source string, action func()) {
	directory := host.Config.Storage.DataDirectory
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, unix.Mount(source, directory, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	action()
	host.Stop()
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
}

func requireStartNeedsDisk(t *testing.T, host *daemontest.Host) {
	_, err := daemon.Start(host.Config, slog.New(slog.DiscardHandler))
	require.ErrorIs(t, err, storage.ErrUnmounted)
}

func TestRepeatedLateMountsKeepEveryAllocation(t *testing.T) {
	t.Parallel()
	disk, host := loopdisk.Mount(t), daemontest.NewHost(t, "a-1", testCIDR)
	expected := map[string]netip.Addr{}
	runWithDisk(t, host, disk, func() { expected["first"] = host.Start().InitCluster().MustAllocate("first") })
	for _, id := range []string{"second", "third"} {
		requireStartNeedsDisk(t, host)
		runWithDisk(t, host, disk, func() {
			host.Start().WaitUntilServing()
			require.Equal(t, expected, host.ListAddresses())
			expected[id] = host.MustAllocate(id)
		})
	}
}

// The directories are renamed, so the daemon sees no mount.
func TestIdentityOfAnEarlierBootWithoutTheDiskNeverRunsAgain(t *testing.T) {
	t.Parallel()
	host := startHostWithBootID(t)
	rebootOnOtherDirectory := func(bootID string) {
		swapDataDirectory(t, host)
		host.Config.Storage.Machine.BootID = bootID
		require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	}
	rebootOnOtherDirectory("second-boot")
	foundSecondCluster(t, host.Start()).MustAllocate("without-disk")
	rebootOnOtherDirectory("third-boot")
	requireStartNeedsDisk(t, host)
	require.NoError(t, savedstate.Adopt(host.Config.Storage))
	host.Start().WaitUntilServing()
	expected := map[string]netip.Addr{"on-disk": host.MustAllocate("on-disk")}
	rebootOnOtherDirectory("fourth-boot")
	requireStartNeedsDisk(t, host)
	swapDataDirectory(t, host)
	host.Start().WaitUntilServing()
	require.Equal(t, expected, host.ListAddresses())
}
