package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

var errDataDirectoryChanged = errors.New("another process deleted or replaced files in the data directory")

// writer keeps the state file, the mirror and the marker consistent with each
// other. Unless a method says otherwise, its caller holds Store.writerToken.
type writer struct {
	*directories
	marker marker
	log    *logFile
	// mirror is nil after a failed mirror write.
	mirror *mirrorFile
	// previousFiles are this state's files on other filesystems that lack only replicated entries.
	previousFiles []filesystem.File
	// isMountRecordPending is recordedCopy.isPending of the mount record.
	isMountRecordPending bool
	// displaced is the result of Store.Displaced.
	displaced chan struct{}

	// installMutex orders replacements of the state file. It is taken after
	// Store.writerToken.
	installMutex sync.Mutex
	// successor is a snapshot's state file during its installation. Until its
	// rename is durable a crash can leave either file, so frames go to both.
	// Changing the field requires both Store.writerToken and installMutex.
	successor *logFile
}

// commitFrame does everything that must precede the acknowledgement of frame.
// For a frame without entries it only checks and repairs the data directory.
func (w *writer) commitFrame(frame logformat.Frame) error {
	// A frame must not reach a disk that is no longer mounted, or the mirror, if it is then refused.
	if err := w.ensureIntact(); err != nil {
		return err
	}
	w.supersedePreviousFiles(frame.Entries)
	isIntact := true
	for _, log := range [...]*logFile{w.log, w.successor} {
		if log == nil {
			continue
		}
		isContiguous, err := log.commitFrame(frame)
		if err != nil {
			return err
		}
		isIntact = isIntact && isContiguous
	}
	// The mirror precedes the marker, so a marker that is ahead of a mirror
	// proves the mirror stale.
	if w.mirror != nil {
		if err := w.mirror.appendFrame(frame); err != nil {
			w.logMirrorFailure(err)
			if err := w.removeMirror(); err != nil {
				return err
			}
		}
	}
	err := w.advanceMarker(&w.marker, frame.Sequence)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && isIntact && w.areFilesLinked() {
		return nil
	}
	return w.repairDataDirectory()
}

// ensureIntact repairs the data directory if another process has changed it.
func (w *writer) ensureIntact() error {
	if w.areFilesLinked() && w.log.isUnchanged() {
		return nil
	}
	return w.repairDataDirectory()
}

// areFilesLinked reports whether the paths of the state file and the marker
// still lead to the inodes that the writer uses.
func (w *writer) areFilesLinked() bool {
	markerID, markerError := w.fileSystem.ReadFileID(w.marker.path)
	logID, logError := w.fileSystem.ReadFileID(w.statePath)
	isSuccessor := w.successor != nil && logID == w.successor.fileID
	return markerError == nil && logError == nil && markerID == w.marker.fileID && (logID == w.log.fileID || isSuccessor)
}

// repairDataDirectory rewrites the data directory from the open mirror.
func (w *writer) repairDataDirectory() error {
	if w.mirror == nil {
		return errDataDirectoryChanged
	}
	w.logger.Warn("restoring the data directory from the mirror", "path", w.dataDirectory, "reason", errDataDirectoryChanged)
	data, err := readContents(w.mirror.file)
	if err != nil {
		return err
	}
	contents, err := parseMirror(data, w.mirror.seed)
	if err != nil {
		return err
	}
	// The deletion may still be in progress, and remove the new files too.
	const attemptCount = 3
	for range attemptCount {
		if err = w.restoreState(splitState(&contents)); err == nil {
			break
		}
	}
	return err
}

// installLog durably gives the synced log its final name.
func (w *writer) installLog(log *logFile) error {
	if err := w.fileSystem.Rename(log.temporaryPath, w.statePath); err != nil {
		return err
	}
	return w.fileSystem.SyncDirectory(w.dataDirectory)
}

func (w *writer) rewriteMirror(state stateFrames) error {
	current, err := w.readLocation()
	if err != nil {
		return err
	}
	if err := w.checkMounted(current); err != nil {
		return err
	}
	current.FirstSequence, current.MirrorSalt = state.tail.Sequence, w.mirrorSalt
	if current.FileID == w.location.FileID && current.MirrorSalt == w.location.MirrorSalt {
		current.FirstSequence = w.location.FirstSequence
	}
	w.location = current
	if w.isUnmountAccepted {
		if err := w.removeMountRecords(); err != nil {
			return err
		}
	}
	w.recordMount(state.id)
	return w.installMirror(w.createMirror(current.ResolvedPath, logformat.Header{StateID: state.id}, state.snapshot), state.tail)
}

// installMirror appends tail to replacement and makes it the mirror. If
// replacement is nil or cannot be installed, the old mirror is removed.
func (w *writer) installMirror(replacement *mirrorFile, tail logformat.Frame) error {
	if replacement == nil {
		return w.removeMirror()
	}
	err := replacement.appendFrame(tail)
	if err == nil {
		err = w.fileSystem.Rename(replacement.temporaryPath, w.mirrorPath)
	}
	if err == nil {
		err = w.saveLocation()
	}
	if err != nil {
		w.logMirrorFailure(err)
		w.discardFile(replacement.frameFile)
		return w.removeMirror()
	}
	w.closeMirror()
	w.mirror = replacement
	return nil
}

// removeMirror invalidates the mirror. If that fails nothing more may be
// acknowledged, because a later start could restore the outdated mirror.
func (w *writer) removeMirror() error {
	w.closeMirror()
	if err := w.removeIfPresent(w.mirrorPath); err != nil {
		return fmt.Errorf("invalidate the outdated mirror: %w", err)
	}
	return nil
}

// extendLog adds padding before a commit needs it.
func (w *writer) extendLog() error {
	// A full disk is not a failure while padding remains.
	if err := w.log.writePadding(w.log.size + 2*w.paddingSize); err != nil {
		w.logger.Debug("cannot extend the state file", "error", err)
	}
	return w.log.file.SyncData()
}

func (w *writer) closeMirror() {
	if w.mirror != nil {
		closeHandle(w.mirror.file)
		w.mirror = nil
	}
}

// closeFiles closes all files and releases the directory locks.
func (w *writer) closeFiles() {
	if w.log != nil {
		closeHandle(w.log.file)
	}
	for _, file := range w.previousFiles {
		closeHandle(file)
	}
	w.closeMirror()
	w.releaseLocks()
}
