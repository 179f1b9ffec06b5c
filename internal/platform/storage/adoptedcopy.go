package storage

import (
	"fmt"
	"path/filepath"
)

// An adoption declares that no other copy of the state will run. It records that where a start on the
// previous copy finds it, because a daemon of an older release records none of its later changes there.
const (
	// adoptionFileName names the file in the previous data directory. On another disk at the same path, the mount record has that role.
	adoptionFileName = "adopted-copy"
	// adoptionFormat has the state's ID, the last sequence of the previous copy, and the path and sequence of the adopted one.
	adoptionFormat = "%d %d %q %d\n"
)

// checkAdoptedElsewhere refuses data, which is at current, if another copy was adopted after its last entry. AdoptState overrides that.
func (d *directories) checkAdoptedElsewhere(data inspection, current location) error {
	if data.cause != "" {
		return nil
	}
	const undoAdvice = "Only if no daemon has run on that copy, undo the move with `ringlet adopt-state`; otherwise, if it is lost, run `ringlet reset`"
	if recorded, _ := d.readCurrentRecord(current); recorded.isOtherCopy(data) && data.getAcknowledgedSequence() <= recorded.adoptedSequence {
		return fmt.Errorf("%w; a copy of the state at %s was adopted on another disk, so mount that one. %s", ErrUnmounted, current.MountPoint, undoAdvice)
	}
	if path, _ := d.findAdoptedCopy(data); path != "" {
		return fmt.Errorf("a copy of the state in %s was adopted in %s; set data-dir to that directory. %s", d.dataDirectory, path, undoAdvice)
	}
	return nil
}

// findAdoptedCopy returns an empty path unless the adoption file outdates data.
func (d *directories) findAdoptedCopy(data inspection) (path string, adoptedSequence uint64) {
	var stateID, sequence uint64
	content, _ := d.readFile(filepath.Join(d.dataDirectory, adoptionFileName)) // An unreadable file shows nothing.
	if _, err := fmt.Sscanf(string(content), adoptionFormat, &stateID, &sequence, &path, &adoptedSequence); err != nil ||
		stateID != data.contents.Header.StateID || data.contents.State.Sequence > sequence {
		return "", 0
	}
	return path, adoptedSequence
}

// checkAdoptedCopyUnchanged refuses a return to data if the copy that has replaced it is readable, and has changed since.
func (d *directories) checkAdoptedCopyUnchanged(data inspection) error {
	path, adoptedSequence := d.findAdoptedCopy(data)
	if path == "" {
		return nil
	}
	adopted, _ := d.inspectState(path) // An unreadable state shows nothing.
	if adopted.contents.Header.StateID != data.contents.Header.StateID || adopted.contents.State.Sequence <= adoptedSequence {
		return nil
	}
	return fmt.Errorf("cannot adopt the state in %s: its copy in %s has later changes; set data-dir to that directory, or move it here", d.dataDirectory, path)
}

// recordAdoption follows the rewrite of an adopted state. previous is the location that this boot had used before.
func (w *writer) recordAdoption(previous location) error {
	stateID := w.log.header.StateID
	if recorded, _ := w.readCurrentRecord(w.location); recorded.isPending {
		recorded.adoptedSequence = w.marker.sequence
		w.writeMountRecord(recorded)
	}
	if previous.ResolvedPath != "" && previous.ResolvedPath != w.location.ResolvedPath {
		// The previous directory may be gone, or its disk may have failed.
		if remaining, err := w.inspectState(previous.ResolvedPath); err == nil && remaining.contents.Header.StateID == stateID {
			content := fmt.Appendf(nil, adoptionFormat, stateID, remaining.contents.State.Sequence, w.location.ResolvedPath, w.marker.sequence)
			if err := w.writeFile(previous.ResolvedPath, adoptionFileName, content); err != nil {
				w.logger.Warn("cannot mark the previous copy of the state; delete it", "path", previous.ResolvedPath, "error", err)
			}
		}
	}
	if err := w.removeIfPresent(filepath.Join(w.dataDirectory, adoptionFileName)); err != nil {
		return err
	}
	return w.fileSystem.SyncDirectory(w.dataDirectory)
}
