package daemon_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/crashfs"
)

// failingDisk fails every sync of a new file in the data directory while isFailing is true.
type failingDisk struct {
	filesystem.FileSystem
	isFailing atomic.Bool
}

type failingFile struct {
	filesystem.File
	disk *failingDisk
}

func (d *failingDisk) CreateFile(path string) (filesystem.File, error) {
	file, err := d.FileSystem.CreateFile(path)
	if filepath.Base(filepath.Dir(path)) == "mirror" {
		return file, err
	}
	return failingFile{file, d}, err
}

func (f failingFile) SyncData() error {
	if f.disk.isFailing.Load() {
		return syscall.ENOSPC
	}
	return f.File.SyncData()
}

func installFailingDisk(host *daemontest.Host) *failingDisk {
	disk := &failingDisk{FileSystem: filesystem.OS{}}
	host.Config.Storage.FileSystem = disk
	return disk
}

func waitUntilDiskRecovers(host *daemontest.Host) api.Overview {
	return host.WaitUntil("a working disk", func(overview api.Overview) bool { return overview.StorageError == "" })
}

func rebootHost(t *testing.T, host *daemontest.Host) {
	host.Stop()
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	host.Start()
}

// waitForFirstList returns the first list of allocations that a rebooted host does not refuse with not_ready.
func waitForFirstList(t *testing.T, host *daemontest.Host) map[string]netip.Addr {
	t.Helper()
	deadline := time.Now().Add(verification.PeerTimeout)
	for {
		list, err := client.Get[api.AllocationList](t.Context(), host.Client, api.AllocationsPath)
		if err != nil && time.Now().Before(deadline) {
			daemontest.RequireCode(t, api.NotReady, err)
			continue
		}
		require.NoError(t, err)
		addresses := map[string]netip.Addr{}
		for _, allocation := range list.Allocations {
			addresses[allocation.ID] = allocation.Address
		}
		return addresses
	}
}

// The disk fails during an allocation and a release. The errors are clear,
// nothing leaks, and the host recovers once the disk works.
func TestDiskFailureDuringAllocationAndRelease(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", testCIDR)
	disk := installFailingDisk(host)
	host.Start().InitCluster()
	expected := map[string]netip.Addr{"kept": host.MustAllocate("kept")}
	freeCount := host.GetOverview().FreeCount
	host.MustAllocate("released")

	disk.isFailing.Store(true)
	for range 3 {
		_, err := host.Allocate(t.Context(), "failed", netip.Addr{})
		daemontest.RequireCode(t, api.StorageFailed, err)
		require.ErrorContains(t, err, "no space left on device")
	}
	daemontest.RequireCode(t, api.StorageFailed, host.Release(t.Context(), "released"))
	daemontest.RequireCode(t, api.StorageFailed, host.Do(t.Context(), "GET", "/readyz", nil, nil))
	require.Equal(t, expected["kept"], host.MustAllocate("kept"), "a durable allocation needs no disk")

	disk.isFailing.Store(false)
	require.Equal(t, freeCount, waitUntilDiskRecovers(host).FreeCount)
	expected["later"] = host.MustAllocate("later")
	rebootHost(t, host)
	host.WaitUntilServing()
	require.Equal(t, expected, host.ListAddresses())
}

// The disk fails during a grant. The grant does not leave the donor until it is durable.
func TestDiskFailureDuringGrant(t *testing.T) {
	t.Parallel()
	donor := daemontest.NewHost(t, "a-1", testCIDR)
	disk := installFailingDisk(donor)
	address := donor.Start().InitCluster().MustAllocate("first")
	recipient := daemontest.NewHost(t, "a-2", testCIDR, donor).Start()
	recipient.WaitUntilServing()
	require.NoError(t, donor.Release(t.Context(), "first"))

	disk.isFailing.Store(true)
	_, err := recipient.Allocate(t.Context(), "second", address)
	daemontest.RequireCode(t, api.NotReady, err)
	require.NotContains(t, err.Error(), "reclaim")
	disk.isFailing.Store(false)
	waitUntilDiskRecovers(donor)
	recipient.WaitUntil("a successful claim", func(api.Overview) bool {
		_, err := recipient.Allocate(t.Context(), "second", address)
		return err == nil
	})
	_, err = donor.Allocate(t.Context(), "third", address)
	daemontest.RequireCode(t, api.AddressInUse, err)
}

func TestOperationWaitsForItsOwnEntries(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", testCIDR)
	disk := installFailingDisk(host)
	host.Start().InitCluster()
	host.MustAllocate("syncs-the-earlier-entries")
	disk.isFailing.Store(true)
	daemontest.RequireCode(t, api.StorageFailed, host.Daemon.AppendInOperation())
	disk.isFailing.Store(false)
	waitUntilDiskRecovers(host)
}

// The data directory is deleted while containers run. They keep their addresses.
func TestWipedDataDirectoryIsRestoredFromTheMirror(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	expected, identity := map[string]netip.Addr{"web-1": host.MustAllocate("web-1")}, host.GetOverview().HostID
	host.Stop()
	require.NoError(t, os.RemoveAll(host.Config.Storage.DataDirectory))
	require.Equal(t, expected, host.Start().ListAddresses())
	require.Equal(t, identity, host.GetOverview().HostID)
	require.Contains(t, strings.Join(host.GetOverview().Notices, "\n"), "restored from the runtime mirror")
}

func TestAdoptStateRecoversAMovedDataDirectory(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	expected := map[string]netip.Addr{"web-1": host.MustAllocate("web-1")}
	host.Stop()
	movedDirectory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.CopyFS(movedDirectory, os.DirFS(host.Config.Storage.DataDirectory)))
	host.Config.Storage.DataDirectory = movedDirectory
	rebootHost(t, host)
	require.Empty(t, waitForFirstList(t, host))
	require.Contains(t, strings.Join(host.GetOverview().Notices, "\n"), "ringlet adopt-state")

	_, err := client.Post[api.InitResult](t.Context(), host.Client, api.InitPath, nil)
	require.ErrorContains(t, err, "no waiting host has the founding token")
	foundSecondCluster(t, host).MustAllocate("web-2")
	host.Stop()
	selecting := host.Config.Storage
	selecting.ArchiveName = "set-aside-000001-moved"
	require.ErrorContains(t, savedstate.Adopt(selecting), "holds 1 allocations")
	require.NoError(t, host.Start().Release(t.Context(), "web-2"))
	host.Stop()
	require.ErrorIs(t, savedstate.Adopt(host.Config.Storage), storage.ErrAmbiguousAdoption)
	require.NoError(t, savedstate.Adopt(selecting))
	require.Equal(t, expected, host.Start().ListAddresses())
	host.Stop() // The cleanup of t.TempDir runs before that of the host.
}

// A disk image is restored after one of its addresses has moved to another host.
// No local check can detect that, so the proof has to come from a peer.
func TestRestoredDiskImageTakesANewIdentityAndReportsConflicts(t *testing.T) {
	t.Run("first start", func(t *testing.T) { checkRestoredDiskImage(t, false) })
	t.Run("first start killed before it asks a peer", func(t *testing.T) { checkRestoredDiskImage(t, true) })
}

func TestImageOfAnEarlierBootThatNeverServedReportsNoConflict(t *testing.T) {
	t.Parallel()
	host, oldIdentity, _ := restoreStaleImage(t)
	overview := host.Start().WaitUntil("a new identity", func(overview api.Overview) bool {
		return overview.State == "serving" && overview.HostID != oldIdentity
	})
	require.Empty(t, overview.Conflicts)
}

const nextBootSuffix = "-next"

// restoreStaleImage returns a stopped host, in its next boot, on whose disk "moved" holds an address
// that has since gone to a peer.
func restoreStaleImage(t *testing.T) (host *daemontest.Host, oldIdentity string, moved netip.Addr) {
	peers := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	host = daemontest.NewHost(t, "a-3", testCIDR, peers...)
	disk := crashfs.New(1)
	host.Config.Storage.FileSystem = disk
	require.NoError(t, os.Mkdir(host.Config.Storage.RuntimeDirectory, 0o700))
	oldIdentity = host.Start().WaitUntilServing().HostID
	moved = host.MustAllocate("moved")
	host.MustAllocate("unmoved")
	image := disk.CloneAfterPowerLoss(2)
	require.NoError(t, host.Release(t.Context(), "moved"))
	_, err := peers[0].Allocate(t.Context(), "successor", moved)
	require.NoError(t, err)
	peers[1].WaitUntil("the grant", func(overview api.Overview) bool { return overview.RingDigest == peers[0].GetOverview().RingDigest })

	host.Stop()
	require.NoError(t, image.CreateDirectory(filepath.Join(host.Config.Storage.RuntimeDirectory, "mirror")))
	_ = image.Remove(filepath.Join(host.Config.Storage.RuntimeDirectory, "mirror", "state.log")) // The power loss may have removed it.
	host.Config.Storage.FileSystem = image
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	require.NoError(t, os.Mkdir(host.Config.Storage.RuntimeDirectory, 0o700))
	host.Config.Storage.Machine.BootID += nextBootSuffix
	return host, oldIdentity, moved
}

func checkRestoredDiskImage(t *testing.T, isFirstStartKilled bool) {
	t.Parallel()
	host, oldIdentity, moved := restoreStaleImage(t)
	// The containers of the image's boot may still run, so the next identity inherits every allocation.
	host.Config.Storage.Machine.BootID = strings.TrimSuffix(host.Config.Storage.Machine.BootID, nextBootSuffix)
	if isFirstStartKilled {
		store, _, err := storage.Open(host.Config.Storage)
		require.NoError(t, err)
		require.NoError(t, store.Close())
	}
	repeated, _ := client.Get[api.Allocation](t.Context(), host.Start().Client, api.AllocationPrefix+"moved")
	require.NotEqual(t, moved, repeated.Address, "the stale allocation must not be reported")

	hasConflict := func(overview api.Overview) bool { return overview.State == "serving" && len(overview.Conflicts) > 0 }
	require.NotEqual(t, oldIdentity, host.WaitUntil("a conflict", hasConflict).HostID)
	host.Stop()
	conflicts := host.Start().WaitUntil("the conflict after a restart", hasConflict).Conflicts
	require.Len(t, conflicts, 2)
	slices.SortFunc(conflicts, func(first, second api.Conflict) int { return slices.Compare(first.AllocationIDs, second.AllocationIDs) })
	require.Equal(t, []string{"unmoved"}, conflicts[1].AllocationIDs)
	require.Equal(t, moved.String(), conflicts[0].Addresses)
	require.Equal(t, []string{"moved"}, conflicts[0].AllocationIDs)
	require.NoError(t, host.Release(t.Context(), "moved"))
	require.NoError(t, host.Release(t.Context(), "unmoved"))
	require.Empty(t, host.GetOverview().Conflicts)
}
