// Package loopdisk gives a test a real filesystem that it can freeze or deprive of power.
package loopdisk

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

// From linux/ext4.h.
const (
	ext4ShutdownRequest = 0x8004587d
	ext4NoLogFlush      = 2
)

// Disk is an ext4 filesystem on a loop device that the test owns.
type Disk struct {
	t                     *testing.T
	imagePath, MountPoint string
}

// Mount must precede the daemons, so that they end before it is unmounted.
func Mount(t *testing.T) *Disk {
	directory := t.TempDir()
	disk := &Disk{t: t, imagePath: filepath.Join(directory, "image"), MountPoint: filepath.Join(directory, "mount")}
	require.NoError(t, os.Mkdir(disk.MountPoint, 0o700))
	// Small filesystems default to inodes without a birth time and to blocks of 1 KiB.
	output, err := exec.CommandContext(t.Context(), "mkfs.ext4", "-q", "-I", "256", "-b", "4096", disk.imagePath, "64M").CombinedOutput()
	if err == nil {
		output, err = disk.mountImage()
	}
	if err != nil {
		prerequisite.ReportMissing(t, "cannot mount ext4 on a loop device: %v: %s", err, output)
	}
	t.Cleanup(disk.unmountImage)
	return disk
}

// MountCopy mounts a block-level copy of the disk, which has the same inodes and birth times.
func (d *Disk) MountCopy() *Disk {
	copied := &Disk{t: d.t, imagePath: d.imagePath + "-copy", MountPoint: d.MountPoint + "-copy"}
	require.NoError(d.t, os.Mkdir(copied.MountPoint, 0o700))
	thaw := d.FreezeWrites()
	output, err := exec.CommandContext(d.t.Context(), "cp", "--sparse=always", d.imagePath, copied.imagePath).CombinedOutput()
	thaw()
	require.NoError(d.t, err, string(output))
	output, err = copied.mountImage()
	require.NoError(d.t, err, string(output))
	d.t.Cleanup(copied.unmountImage)
	return copied
}

// mountImage disables periodic journal commits, so that only a sync saves metadata.
func (d *Disk) mountImage() ([]byte, error) {
	return exec.CommandContext(d.t.Context(), "mount", "-o", "loop,commit=600", d.imagePath, d.MountPoint).CombinedOutput()
}

func (d *Disk) unmountImage() { require.NoError(d.t, unix.Unmount(d.MountPoint, unix.MNT_DETACH)) }

// FreezeWrites blocks every write in the kernel until thaw is called.
func (d *Disk) FreezeWrites() (thaw func()) {
	require.NoError(d.t, exec.Command("fsfreeze", "--freeze", d.MountPoint).Run())
	thaw = sync.OnceFunc(func() { require.NoError(d.t, exec.Command("fsfreeze", "--unfreeze", d.MountPoint).Run()) })
	d.t.Cleanup(thaw)
	return thaw
}

// CutPower stops all I/O to the device, without writing the page cache or the journal.
func (d *Disk) CutPower() {
	root, err := os.Open(d.MountPoint)
	require.NoError(d.t, err)
	defer root.Close()
	require.NoError(d.t, unix.IoctlSetPointerInt(int(root.Fd()), ext4ShutdownRequest, ext4NoLogFlush))
}

// RestorePower mounts what the device holds, through a copy, because a mount
// namespace that another test has created can keep the old filesystem alive.
func (d *Disk) RestorePower() {
	d.unmountImage()
	previousPath := d.imagePath
	d.imagePath += "+"
	require.NoError(d.t, exec.CommandContext(d.t.Context(), "cp", "--sparse=always", previousPath, d.imagePath).Run())
	output, err := d.mountImage()
	require.NoError(d.t, err, string(output))
}
