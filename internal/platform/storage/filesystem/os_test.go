package filesystem_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/testing/loopdisk"
	"ringlet/internal/testing/prerequisite"
)

// Any sync commits the whole journal, so each one gets its own power loss.
func TestSyncsSurvivePowerLoss(t *testing.T) {
	disk, system := loopdisk.Mount(t), filesystem.OS{}
	directory := filepath.Join(disk.MountPoint, "parent", "child")
	oldPath, newPath := filepath.Join(directory, "old"), filepath.Join(directory, "new")
	cyclePower := func() { disk.CutPower(); disk.RestorePower() }

	require.NoError(t, system.CreateDirectory(directory))
	cyclePower()
	file, err := system.CreateFile(oldPath)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("synced"), 0)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	_, err = file.WriteAt([]byte("cached"), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	originalID, err := system.ReadFileID(oldPath)
	require.NoError(t, err)
	cyclePower()
	idBeforeRename, err := system.ReadFileID(oldPath)
	require.NoError(t, err)
	require.NoError(t, system.Rename(oldPath, newPath))
	idAfterRename, err := system.ReadFileID(newPath)
	require.NoError(t, err)
	require.Equal(t, idBeforeRename, idAfterRename)
	require.NoError(t, system.SyncDirectory(directory))
	cyclePower()

	contents, err := os.ReadFile(newPath)
	require.NoError(t, err)
	require.Equal(t, "synced", string(contents))
	fileID, err := system.ReadFileID(newPath)
	require.NoError(t, err)
	originalID.Device = fileID.Device // Each mount takes whichever loop device is free.
	require.Equal(t, originalID, fileID)
	_, err = system.CreateFile(newPath)
	require.ErrorIs(t, err, fs.ErrExist)
}

func TestSyncsReportADeviceError(t *testing.T) {
	disk, system := loopdisk.Mount(t), filesystem.OS{}
	file, err := system.CreateFile(filepath.Join(disk.MountPoint, "file"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("cached"), 0)
	require.NoError(t, err)
	disk.CutPower()
	require.Error(t, file.SyncData())
	require.Error(t, system.SyncDirectory(disk.MountPoint))
}

func TestRamfsCountsAsTmpfs(t *testing.T) {
	prerequisite.RequireRoot(t)
	mountPoint := t.TempDir()
	require.NoError(t, unix.Mount("none", mountPoint, "ramfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) }()
	require.True(t, filesystem.OS{}.IsTmpfs(filepath.Join(mountPoint, "missing")))
}
