package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"ringlet/internal/platform/storage/filesystem"
)

// A mount record is a file beside the mount point of the data directory's disk, and holds that directory's
// resolved path. A boot without the disk can read it, and so can distinguish a late mount from a new installation.

func formatMountRecordPath(mountPoint string) string {
	return filepath.Join(filepath.Dir(mountPoint), ".ringlet-mount-"+filepath.Base(mountPoint))
}

// listRecordableMountPoints omits higher ancestors, which are system filesystems such as /var.
func listRecordableMountPoints(resolvedPath string) []string {
	return slices.DeleteFunc([]string{resolvedPath, filepath.Dir(resolvedPath)}, func(path string) bool { return path == "/" })
}

func (d *directories) hasMountRecord(mountPoint, resolvedPath string) (bool, error) {
	content, err := d.readFile(formatMountRecordPath(mountPoint))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return string(content) == resolvedPath, err
}

// checkMounted returns ErrUnmounted if this boot or an earlier one has saved the state on a disk that covered current.
func (d *directories) checkMounted(current location) error {
	if d.isUnmountAccepted {
		return nil
	}
	if d.location.isUncovered(current) {
		return fmt.Errorf("%w; mount a working disk at %s, or, if no boot will mount one there again, stop the daemon and run `ringlet adopt-state`, "+
			"or `ringlet reset` if the state is lost", ErrUnmounted, d.location.MountPoint)
	}
	return d.checkMountRecords(current)
}

// checkMountRecords returns ErrUnmounted if a mount record names a disk that is missing at current.
func (d *directories) checkMountRecords(current location) error {
	for _, mountPoint := range listRecordableMountPoints(current.ResolvedPath) {
		if len(mountPoint) <= len(current.MountPoint) {
			break
		}
		if isRecorded, err := d.hasMountRecord(mountPoint, current.ResolvedPath); err != nil {
			return err
		} else if isRecorded {
			return fmt.Errorf("%w; mount a working disk at %s. If no boot will mount one there again, copy its files to %s and run `ringlet adopt-state`; "+
				"or delete %s, and then run `ringlet reset` unless an older release has already adopted that copy",
				ErrUnmounted, mountPoint, d.dataDirectory, formatMountRecordPath(mountPoint))
		}
	}
	return nil
}

// recordMount must precede the acknowledgement of a local entry at d.location. A failure is
// only logged, because the daemon may lack write access beside the mount point.
func (d *directories) recordMount() {
	mountPoint, resolvedPath := d.location.MountPoint, d.location.ResolvedPath
	// No later mount can bring back the state on a tmpfs, such as that of the Kubernetes agent's dry run.
	if !slices.Contains(listRecordableMountPoints(resolvedPath), mountPoint) || filesystem.IsTmpfs(mountPoint) {
		return
	}
	path := formatMountRecordPath(mountPoint)
	parentID, err := d.fileSystem.ReadFileID(filepath.Dir(path))
	// An equal Device means a bind mount, such as that of a service's sandbox.
	if isRecorded, _ := d.hasMountRecord(mountPoint, resolvedPath); err == nil && !isRecorded && parentID.Device != d.location.FileID.Device {
		err = d.writeFile(filepath.Dir(path), filepath.Base(path), []byte(resolvedPath))
	}
	if err != nil {
		d.logger.Info("cannot record the mount point, so a boot without the mount will not wait for it", "mount_point", mountPoint, "error", err)
	}
}

// removeMountRecords durably removes the records of the data directory.
func (d *directories) removeMountRecords() error {
	resolvedPath, err := d.fileSystem.ResolvePath(d.dataDirectory)
	if err != nil {
		return err
	}
	for _, mountPoint := range listRecordableMountPoints(resolvedPath) {
		// checkMounted reports an unreadable record if that matters.
		if isRecorded, _ := d.hasMountRecord(mountPoint, resolvedPath); isRecorded {
			err = errors.Join(err, d.removeIfPresent(formatMountRecordPath(mountPoint)), d.fileSystem.SyncDirectory(filepath.Dir(mountPoint)))
		}
	}
	return err
}
