package filesystem

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDiskSerialFollowsEveryBlockLayer(t *testing.T) {
	sysfs := t.TempDir()
	createParent := func(path string) string {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(sysfs, path)), 0o700))
		return filepath.Join(sysfs, path)
	}
	for path, content := range map[string]string{
		"nvme0n1/device/serial": "VOL0a1b  ", "nvme0n1/nvme0n1p1/partition": "1", "vdb/serial": "volume-2",
	} {
		require.NoError(t, os.WriteFile(createParent("devices/"+path), []byte(content+"\n"), 0o600))
	}
	for number, name := range map[string]string{
		"259:1": "nvme0n1/nvme0n1p1", "254:16": "vdb", "7:0": "loop0", "9:0": "md0", "253:0": "luks", "253:1": "volume",
	} {
		require.NoError(t, os.WriteFile(createParent("devices/"+name+"/dev"), []byte(number+"\n"), 0o600))
		require.NoError(t, os.Symlink(sysfs+"/devices/"+name, createParent("dev/block/"+number)))
	}
	for directory, members := range map[string][]string{
		"devices/md0/slaves": {"vdb", "nvme0n1/nvme0n1p1", "loop0"}, "devices/luks/slaves": {"md0"},
		"devices/volume/slaves": {"luks", "vdb"}, "fs/btrfs/uuid/devices": {"vdb"},
	} {
		for _, name := range members {
			require.NoError(t, os.Symlink(sysfs+"/devices/"+name, createParent(directory+"/"+filepath.Base(name))))
		}
	}
	require.Equal(t, "device/serial=vol0a1b", readSysfsSerial(sysfs, unix.Mkdev(259, 1), ""))
	require.Empty(t, readSysfsSerial(sysfs, unix.Mkdev(7, 0), ""))
	require.Equal(t, "member/device/serial=vol0a1b\nmember/serial=volume-2", readSysfsSerial(sysfs, unix.Mkdev(253, 1), ""))
	require.Equal(t, "member/serial=volume-2", readSysfsSerial(sysfs, unix.Mkdev(0, 45), "uuid"))
}

func TestLowestDeviceOmitsTheTargetOfAReplacement(t *testing.T) {
	sysfs := t.TempDir()
	require.Empty(t, describeLowestDevice(sysfs, "uuid"))
	for _, id := range []string{"0", "10", "9"} {
		require.NoError(t, os.MkdirAll(filepath.Join(sysfs, "fs/btrfs/uuid/devinfo", id), 0o700))
	}
	require.Equal(t, LowestDevicePrefix+"9", describeLowestDevice(sysfs, "uuid"))
}

func TestLockHidesTheDirectoryFromUsersWhoCannotWriteToIt(t *testing.T) {
	for mode, expected := range map[os.FileMode]os.FileMode{0o755: 0o711, 0o775: 0o771, 0o700: 0o700, 0o777: 0o777} {
		directory := t.TempDir()
		require.NoError(t, os.Chmod(directory, mode))
		lock, err := OS{}.LockDirectory(directory)
		require.NoError(t, err)
		require.NoError(t, lock.Close())
		info, err := os.Stat(directory)
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm())
	}
}
