package storage

import (
	"bytes"
	"errors"
	"io/fs"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

var errDisplaced = errors.New("another state has appeared in the data directory, as after a late mount")

// stateFrames is a whole state. Its log stays apart from its snapshot, so that
// rewriting the state does not postpone the next compaction.
type stateFrames struct {
	id uint64
	// tail may have no entries. Its sequence is that of the state.
	snapshot, tail logformat.Frame
}

func splitState(contents *logformat.Contents) stateFrames {
	snapshot, tail := contents.SplitState()
	return stateFrames{contents.Header.StateID, snapshot, tail}
}

func (s stateFrames) visitEntries(visit func(kind uint8, payload []byte) error) error {
	if err := logformat.VisitEntries(s.snapshot.Entries, visit); err != nil {
		return err
	}
	return logformat.VisitEntries(s.tail.Entries, visit)
}

// isOtherState reports whether data, which is at current, may hold acknowledged entries that state lacks.
func (d *directories) isOtherState(data inspection, current location, state stateFrames) bool {
	if data.contents.Header.StateID != state.id {
		return data.contents.Header != logformat.Header{}
	}
	if data.cause != "" || !d.location.isOtherDirectory(current) {
		return false
	}
	// A state that is usable in another directory has been continued there, unless that is an older block-level copy.
	found := splitState(&data.contents)
	isEqual := bytes.Equal(found.snapshot.Entries, state.snapshot.Entries) && bytes.Equal(found.tail.Entries, state.tail.Entries)
	return !isEqual && (current.FileID.Birth != d.location.FileID.Birth || data.marker.sequence > state.tail.Sequence)
}

// restoreState writes the state of an open store to the directory that is now at the configured path.
func (w *writer) restoreState(state stateFrames) error {
	select {
	case <-w.displaced:
		return errDisplaced
	default:
	}
	if err := w.relockDataDirectory(); err != nil {
		if errors.Is(err, ErrUnmounted) {
			w.releaseUnmountedDisk()
		}
		return err
	}
	if err := w.archiveOtherState(state); err != nil {
		return err
	}
	return w.rewriteState(state)
}

// archiveOtherState keeps state from overwriting another one. If that one is usable
// and state is not needed, it displaces the store instead.
func (w *writer) archiveOtherState(state stateFrames) error {
	// The store's own file may be unreadable.
	if fileID, err := w.fileSystem.ReadFileID(w.statePath); err == nil && w.log != nil && fileID == w.log.fileID {
		return nil
	}
	current, locationError := w.readLocation()
	data, err := w.inspectState(w.dataDirectory)
	if err = errors.Join(locationError, err); err != nil || !w.isOtherState(data, current, state) {
		return err
	}
	if data.cause != "" {
		_, err = w.archiveState(data.getArchiveCause(), data.reason)
		return err
	}
	if reason := w.findReasonToKeep(state, data); reason != "" {
		_, err = w.archiveState(CauseMoved, reason)
		return err
	}
	close(w.displaced)
	return errDisplaced
}

// getArchiveCause keeps a state that the running one replaces adoptable, if it was only moved.
func (result *inspection) getArchiveCause() Cause {
	if result.cause == CauseMoved {
		return CauseMoved
	}
	return causeReplaced
}

// getAcknowledgedSequence returns a lower bound. A power loss can leave the marker behind, but only the last frame can be unacknowledged.
func (result *inspection) getAcknowledgedSequence() uint64 {
	return max(result.marker.sequence, result.contents.PreviousSequence)
}

// findReasonToKeep decides between the running state and a usable one in another directory. It
// returns "" only if found has entries that running lacks, and nothing needs those that found lacks.
func (d *directories) findReasonToKeep(running stateFrames, found inspection) string {
	isCopy := found.contents.Header.StateID == running.id
	if isCopy && found.getAcknowledgedSequence() <= d.location.FirstSequence {
		return "an older copy of the running state appeared in the data directory"
	}
	if err := d.checkDisplacement(running.visitEntries, splitState(&found.contents).visitEntries, isCopy); err != nil {
		return "another state appeared in the data directory, as after a late mount, but the running one is needed: " + err.Error()
	}
	return ""
}

// releaseUnmountedDisk lets the kernel discard a failed filesystem, which the next mount of its
// disk would otherwise reuse. A file that still works stays open for closeSuperseded.
func (w *writer) releaseUnmountedDisk() {
	closeHandle(w.dataLock)
	w.dataLock = nil
	if w.log != nil && w.log.file.SyncData() != nil {
		closeHandle(w.log.file)
	}
}

// rewriteState replaces the state file and the mirror with verified new files that hold
// state. The caller has inspected the locked data directory, and archived any other state.
func (w *writer) rewriteState(state stateFrames) error {
	w.installMutex.Lock()
	defer w.installMutex.Unlock()
	w.successor = nil
	markers, err := w.listMarkers(w.dataDirectory)
	if err != nil {
		return err
	}
	current, err := w.ensureMarker(markers, state.id)
	if err != nil {
		return err
	}
	binding, err := w.readBinding(current)
	if err != nil {
		return err
	}
	log, err := w.createLogFile(logformat.Header{StateID: state.id, Binding: binding}, state.snapshot, state.tail)
	if err != nil {
		return err
	}
	if err = errors.Join(log.verifyContents(), w.syncMarker(current)); err == nil {
		err = w.replaceStateFile(log)
	}
	if err != nil {
		w.discardFile(log.frameFile)
		return err
	}
	if w.log != nil && w.log.fileID.Device != log.fileID.Device {
		w.previousFiles = append(w.previousFiles, w.log.file) // The mount may be a temporary one.
	} else if w.log != nil {
		w.closeSuperseded(w.log.file, state.id)
	}
	w.log, w.marker = log, current
	if err := w.rewriteMirror(state); err != nil {
		return err
	}
	if err := w.removeOtherMarkers(markers, current); err != nil {
		return err
	}
	return w.advanceMarkerDurably(state.tail.Sequence)
}

func (w *writer) advanceMarkerDurably(sequence uint64) error {
	if w.marker.sequence == sequence {
		return nil
	}
	if err := w.advanceMarker(&w.marker, sequence); err != nil {
		return err
	}
	return w.fileSystem.SyncDirectory(w.dataDirectory)
}

// replaceStateFile installs log in the locked data directory, with the serial of its disk.
func (w *writer) replaceStateFile(log *logFile) error {
	// After this check, a mount makes the rename fail, because it hides the temporary file.
	if directoryID, err := w.fileSystem.ReadFileID(w.dataDirectory); err != nil || directoryID != w.lockedDirectoryID {
		return errors.Join(errDataDirectoryChanged, err)
	}
	previous, err := w.fileSystem.OpenFile(w.statePath)
	if errors.Is(err, fs.ErrNotExist) {
		if err := w.recordDiskSerial(); err != nil {
			return err
		}
		return w.installLog(log)
	}
	// The serial follows the rename here, because it would make a copy from another disk usable.
	if err == nil {
		if err = w.installLog(log); err != nil {
			closeHandle(previous)
			return err
		}
		w.closeSuperseded(previous, log.header.StateID)
		err = w.recordDiskSerial()
	}
	return err
}

// supersedePreviousFiles must precede the acknowledgement of entries.
func (w *writer) supersedePreviousFiles(entries []byte) {
	if len(w.previousFiles) == 0 && !w.isMountRecordPending {
		return
	}
	areReplicated := w.isReplicatedEntry != nil
	err := logformat.VisitEntries(entries, func(kind uint8, _ []byte) error {
		areReplicated = areReplicated && w.isReplicatedEntry(kind)
		return nil
	})
	if len(entries) == 0 || (areReplicated && err == nil) {
		return
	}
	w.completeMountRecord()
	for _, file := range w.previousFiles {
		w.closeSuperseded(file, w.log.header.StateID)
	}
	w.previousFiles = nil
}

// closeSuperseded closes a file that a durable newer one has replaced. If it holds
// the state stateID and still has a name, as in a renamed directory, on a replaced disk
// or through a hard link, it first marks the file so that no Open accepts it.
func (d *directories) closeSuperseded(file filesystem.File, stateID uint64) {
	defer closeHandle(file)
	if status, err := file.ReadStatus(); err == nil && !status.IsLinked {
		return
	}
	encoded := make([]byte, logformat.HeaderSize)
	_, err := file.ReadAt(encoded, 0)
	if header, parseError := logformat.ParseHeader(encoded); parseError == nil && header.StateID == stateID {
		header.Binding = logformat.SupersededBinding
		_, err = file.WriteAt(logformat.EncodeHeader(header), 0)
		err = errors.Join(err, file.SyncData())
	}
	if err != nil {
		d.logger.Warn("cannot mark the replaced state file as outdated; never start the daemon on it", "error", err)
	}
}
