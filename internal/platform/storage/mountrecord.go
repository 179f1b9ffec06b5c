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
	// firstSequence precedes a local entry of that copy, so another copy that ends no later is outdated.
	firstSequence uint64
	// isPending means that the copy has had no local entry since it came into use. firstSequence is then its predecessor's.
	isPending bool
	// adoptedSequence is that of the last adoption since a local entry. Another copy that ends no later needs an adoption of its own.
	adoptedSequence uint64
}

// isOtherCopy reports whether data is known to be another copy of the recorded state.
func (r recordedCopy) isOtherCopy(data inspection) bool {
	return r.stateID == data.contents.Header.StateID && r.markerBirth != 0 && r.markerBirth != data.marker.fileID.Birth
}

// A record may end after requiredFieldCount fields.
const recordedCopyFormat, requiredFieldCount = "\n%d %d %d %t %d", 4

// listRecordableMountPoints returns resolvedPath and its ancestors. Above its parent, it omits a top-level directory, which is a system filesystem such as /var.
func listRecordableMountPoints(resolvedPath string) (paths []string) {
	for path := resolvedPath; path != filepath.Dir(path); path = filepath.Dir(path) {
		if len(paths) < 2 || filepath.Dir(path) != "/" {
			paths = append(paths, path)
		}
	}
	return paths
}

func (d *directories) readMountRecord(mountPoint, resolvedPath string) (recorded recordedCopy, isRecorded bool, err error) {
	content, err := d.readFile(d.locateMountRecord(mountPoint, resolvedPath))
	if errors.Is(err, fs.ErrNotExist) {
		return recorded, false, nil
	}
	rest, isRecorded := strings.CutPrefix(string(content), resolvedPath)
	if isRecorded && rest != "" {
		fieldCount, _ := fmt.Sscanf(rest, recordedCopyFormat, &recorded.stateID, &recorded.markerBirth, &recorded.firstSequence, &recorded.isPending, &recorded.adoptedSequence)
		if fieldCount < requiredFieldCount {
			recorded, isRecorded = recordedCopy{}, false
		}
	}
	return recorded, isRecorded, err
}

// checkMounted returns ErrUnmounted if this boot or an earlier one has saved the state on a disk that covered current.
func (d *directories) checkMounted(current location) error {
	if d.isUnmountAccepted && (d.location.isUncovered(current) || !d.location.isCoveredByTmpfs(current)) {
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
		if d.hasDiskAt(mountPoint, current) {
			continue
		}
		if _, isRecorded, err := d.readMountRecord(mountPoint, current.ResolvedPath); err != nil {
			return err
		} else if isRecorded && !filesystem.IsOtherDirectoryMounted(mountPoint) {
			return fmt.Errorf("%w; mount a working disk at %s. If no boot will mount one there again, copy its files to %s and run `ringlet adopt-state`; "+
				"without those files, run `ringlet reset --disk-lost`. Only if an older release has already adopted that copy, delete %s",
				ErrUnmounted, mountPoint, d.dataDirectory, d.locateMountRecord(mountPoint, current.ResolvedPath))
		}
	}
	return nil
}

// hasDiskAt reports whether current is on a disk that is mounted at or below its ancestor mountPoint.
func (d *directories) hasDiskAt(mountPoint string, current location) bool {
	return len(mountPoint) <= len(current.MountPoint) && !d.isOnParentFilesystem(mountPoint, current)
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

// readCurrentRecord returns the record of current's mount point, whether a disk or another directory is mounted there.
func (d *directories) readCurrentRecord(current location) (recorded recordedCopy, isRecorded bool) {
	if !current.IsTmpfs && slices.Contains(listRecordableMountPoints(current.ResolvedPath), current.MountPoint) {
		recorded, isRecorded, _ = d.readMountRecord(current.MountPoint, current.ResolvedPath) // An unreadable record shows nothing.
	}
	return recorded, isRecorded
}

// checkRecordedCopy returns ErrUnmounted if the mount record shows that data, which is at current, was continued on another disk.
func (d *directories) checkRecordedCopy(data inspection, current location) error {
	if data.cause != "" && data.cause != CauseStale {
		return nil
	}
	recorded, _ := d.readCurrentRecord(current)
	// A copy with later entries was continued without an update of the record, as by an older release.
	if !recorded.isOtherCopy(data) || data.getAcknowledgedSequence() > recorded.firstSequence {
		return nil
	}
	return fmt.Errorf("%w; the disk at %s holds an earlier copy of the state, so mount the disk that replaced it. "+
		"If that one is lost, run `ringlet reset --disk-lost`; or, only if no container has started since the replacement and the host reaches its peers, "+
		"keep this copy by deleting %s", ErrUnmounted, current.MountPoint, d.locateMountRecord(current.MountPoint, current.ResolvedPath))
}

// checkCopiedFromRecordedDisk returns ErrUnmounted if a mount record shows that candidate was last written on another disk than the missing one.
func (d *directories) checkCopiedFromRecordedDisk(candidate inspection, current location) error {
	header := candidate.contents.Header
	for _, mountPoint := range listRecordableMountPoints(current.ResolvedPath) {
		recorded, _, _ := d.readMountRecord(mountPoint, current.ResolvedPath) // An unreadable record shows nothing.
		if !d.hasDiskAt(mountPoint, current) && recorded.markerBirth != 0 && (recorded.stateID != header.StateID || recorded.markerBirth != header.Binding.MarkerBirth) {
			return fmt.Errorf("cannot adopt the state in %s, which is no copy of the recorded disk: %w; mount that disk at %s or copy its files here, "+
				"and repeat this command. If it is lost, run `ringlet reset --disk-lost`. Only if an older release has since replaced the disk or its state, delete %s",
				d.dataDirectory, ErrUnmounted, mountPoint, d.locateMountRecord(mountPoint, current.ResolvedPath))
		}
	}
	return nil
}

// recordMount names the copy of the state stateID at w.location in the mount record. That outdates no other copy.
func (w *writer) recordMount(stateID uint64) {
	recorded, isRecorded := w.readCurrentRecord(w.location)
	w.isMountRecordPending = recorded.isPending
	isNamed := isRecorded && recorded.stateID == stateID && recorded.markerBirth == w.marker.fileID.Birth
	// A disk that the daemon has found while it ran may be temporary, so only its first local entry creates a record.
	if isNamed || (!isRecorded && (len(w.previousFiles) > 0 || !w.isMountRecordable(w.location))) {
		return
	}
	if recorded.stateID != stateID {
		recorded = recordedCopy{}
	}
	w.isMountRecordPending = true
	w.writeMountRecord(recordedCopy{stateID, w.marker.fileID.Birth, recorded.firstSequence, true, recorded.adoptedSequence})
}

// completeMountRecord outdates the other copies. It must precede the acknowledgement of the first local entry at w.location.
func (w *writer) completeMountRecord() {
	w.isMountRecordPending = false
	if _, isRecorded := w.readCurrentRecord(w.location); isRecorded || w.isMountRecordable(w.location) {
		w.writeMountRecord(recordedCopy{w.log.header.StateID, w.marker.fileID.Birth, w.marker.sequence, false, 0})
	}
}

// writeMountRecord only logs a failure, because the daemon may lack write access beside the mount point.
func (d *directories) writeMountRecord(recorded recordedCopy) {
	path := d.selectMountRecordPath(recorded.stateID)
	content := fmt.Appendf([]byte(d.location.ResolvedPath), recordedCopyFormat, recorded.stateID, recorded.markerBirth, recorded.firstSequence, recorded.isPending, recorded.adoptedSequence)
	if err := d.writeFile(filepath.Dir(path), filepath.Base(path), content); err != nil {
		d.logger.Info("cannot record the mount point, so a boot without the mount will not wait for it", "mount_point", d.location.MountPoint, "error", err)
	} else if err := d.removeFormerRecords(path, recorded.stateID); err != nil {
		d.logger.Info("cannot remove the mount records of former data directories", "mount_point", d.location.MountPoint, "error", err)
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
			err = errors.Join(err, d.removeIfPresent(d.locateMountRecord(mountPoint, resolvedPath)), d.fileSystem.SyncDirectory(filepath.Dir(mountPoint)))
		}
	}
	return err
}
