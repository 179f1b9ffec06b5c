package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"ringlet/internal/platform/storage/filesystem"
)

// A mount record is a file beside the mount point of the data directory's disk, and holds that directory's
// resolved path. A boot without the disk can read it, and so can distinguish a late mount from a new installation.

// recordedCopy follows the path in a mount record, and identifies the copy of the state that is in use. It is zero if that is unknown.
type recordedCopy struct {
	stateID, markerBirth uint64
	// firstSequence is location.FirstSequence of that copy.
	firstSequence uint64
}

const recordedCopyFormat = "\n%d %d %d"

func formatMountRecordPath(mountPoint string) string {
	return filepath.Join(filepath.Dir(mountPoint), ".ringlet-mount-"+filepath.Base(mountPoint))
}

// listRecordableMountPoints omits higher ancestors, which are system filesystems such as /var.
func listRecordableMountPoints(resolvedPath string) []string {
	return slices.DeleteFunc([]string{resolvedPath, filepath.Dir(resolvedPath)}, func(path string) bool { return path == "/" })
}

func (d *directories) readMountRecord(mountPoint, resolvedPath string) (recorded recordedCopy, isRecorded bool, err error) {
	content, err := d.readFile(formatMountRecordPath(mountPoint))
	if errors.Is(err, fs.ErrNotExist) {
		return recorded, false, nil
	}
	rest, isRecorded := strings.CutPrefix(string(content), resolvedPath)
	if isRecorded && rest != "" {
		if _, parseErr := fmt.Sscanf(rest, recordedCopyFormat, &recorded.stateID, &recorded.markerBirth, &recorded.firstSequence); parseErr != nil {
			recorded, isRecorded = recordedCopy{}, false
		}
	}
	return recorded, isRecorded, err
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
	if d.location.isCoveredByTmpfs(current) {
		return fmt.Errorf("%w; %s is now on the tmpfs %s, which a reboot would erase, so unmount that or mount a working disk there",
			ErrUnmounted, d.dataDirectory, current.MountPoint)
	}
	return d.checkMountRecords(current)
}

// checkMountRecords returns ErrUnmounted if a mount record names a disk that is missing at current.
func (d *directories) checkMountRecords(current location) error {
	for _, mountPoint := range listRecordableMountPoints(current.ResolvedPath) {
		if len(mountPoint) <= len(current.MountPoint) && !d.isOnParentFilesystem(mountPoint, current) {
			continue
		}
		if _, isRecorded, err := d.readMountRecord(mountPoint, current.ResolvedPath); err != nil {
			return err
		} else if isRecorded && !filesystem.IsOtherDirectoryMounted(mountPoint) {
			return fmt.Errorf("%w; mount a working disk at %s. If no boot will mount one there again, copy its files to %s and run `ringlet adopt-state`; "+
				"or delete %s, and then run `ringlet reset` unless an older release has already adopted that copy",
				ErrUnmounted, mountPoint, d.dataDirectory, formatMountRecordPath(mountPoint))
		}
	}
	return nil
}

// isOnParentFilesystem reports whether a mount at mountPoint is at most a bind mount, such as that of a service's sandbox.
func (d *directories) isOnParentFilesystem(mountPoint string, current location) bool {
	parentID, err := d.fileSystem.ReadFileID(filepath.Dir(mountPoint))
	return err == nil && parentID.Device == current.FileID.Device
}

// isMountRecordable excludes a tmpfs, such as that of the Kubernetes agent's dry run, because no later mount can bring back its state.
func (d *directories) isMountRecordable(current location) bool {
	return slices.Contains(listRecordableMountPoints(current.ResolvedPath), current.MountPoint) &&
		!current.IsTmpfs && !d.isOnParentFilesystem(current.MountPoint, current)
}

// checkRecordedCopy returns ErrUnmounted if the mount record shows that data, which is at current, was continued on another disk.
func (d *directories) checkRecordedCopy(data inspection, current location) error {
	if (data.cause != "" && data.cause != CauseStale) || !d.isMountRecordable(current) {
		return nil
	}
	recorded, _, _ := d.readMountRecord(current.MountPoint, current.ResolvedPath) // An unreadable record shows nothing.
	isOtherCopy := recorded.stateID == data.contents.Header.StateID && recorded.markerBirth != data.marker.fileID.Birth
	// A copy with later entries was continued without an update of the record, as by an older release.
	if recorded.markerBirth == 0 || !isOtherCopy || data.getAcknowledgedSequence() > recorded.firstSequence {
		return nil
	}
	return fmt.Errorf("%w; the disk at %s holds an earlier copy of the state, so mount the disk that replaced it. "+
		"If that one is lost, delete %s, and then run `ringlet reset`", ErrUnmounted, current.MountPoint, formatMountRecordPath(current.MountPoint))
}

// recordMount must precede the acknowledgement of a local entry of the state stateID at w.location.
func (w *writer) recordMount(stateID uint64) {
	if !w.isMountRecordable(w.location) {
		return
	}
	current := recordedCopy{stateID, w.marker.fileID.Birth, w.location.FirstSequence}
	recorded, isRecorded, _ := w.readMountRecord(w.location.MountPoint, w.location.ResolvedPath)
	if !isRecorded || (current.markerBirth != 0 && current.markerBirth != recorded.markerBirth) {
		w.writeMountRecord(current)
	}
}

// clearRecordedCopy replaces recordMount while the previous disk stays usable. It keeps checkRecordedCopy from refusing the present one.
func (w *writer) clearRecordedCopy() {
	if recorded, isRecorded, _ := w.readMountRecord(w.location.MountPoint, w.location.ResolvedPath); isRecorded && w.location.FirstSequence <= recorded.firstSequence {
		w.writeMountRecord(recordedCopy{})
	}
}

// writeMountRecord only logs a failure, because the daemon may lack write access beside the mount point.
func (d *directories) writeMountRecord(recorded recordedCopy) {
	path := formatMountRecordPath(d.location.MountPoint)
	content := fmt.Appendf([]byte(d.location.ResolvedPath), recordedCopyFormat, recorded.stateID, recorded.markerBirth, recorded.firstSequence)
	if err := d.writeFile(filepath.Dir(path), filepath.Base(path), content); err != nil {
		d.logger.Info("cannot record the mount point, so a boot without the mount will not wait for it", "mount_point", d.location.MountPoint, "error", err)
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
		if _, isRecorded, _ := d.readMountRecord(mountPoint, resolvedPath); isRecorded {
			err = errors.Join(err, d.removeIfPresent(formatMountRecordPath(mountPoint)), d.fileSystem.SyncDirectory(filepath.Dir(mountPoint)))
		}
	}
	return err
}
