package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// writer keeps the state file, the mirror and the marker consistent with each
// other. Unless a method says otherwise, its caller holds Store.writerToken.
type writer struct {
	*statedir.Directories
	paddingSize       int
	watchesStateFile  bool
	isReplicatedEntry func(kind uint8) bool
	// isAdopting means that the operator has chosen the state that the writer installs.
	isAdopting bool

	marker statedir.Marker
	log    *logFile
	// mirror is nil after a failed mirror write.
	mirror *mirrorFile
	// mirrorSalt stays the same while the mirror continues without a gap.
	mirrorSalt uint64
	// mirrorFailures receives a signal after each failed write of a mirror.
	mirrorFailures chan struct{}
	// previousFiles are this state's files on other filesystems that lack only replicated entries.
	previousFiles []filesystem.File

	// installMutex orders replacements of the state file. It is taken after
	// Store.writerToken.
	installMutex sync.Mutex
	// successor is a snapshot's state file during its installation. Until its
	// rename is durable a crash can leave either file, so frames go to both.
	// Changing the field requires both Store.writerToken and installMutex.
	successor *logFile
}

// newWriter locks the directories of options. It opens no file yet.
func newWriter(options Options) (*writer, error) {
	locked, err := lockDirectories(options)
	if err != nil {
		return nil, err
	}
	return &writer{
		Directories: locked, paddingSize: cmp.Or(options.paddingSize, defaultPaddingSize),
		watchesStateFile:  options.WatchesStateFile,
		isReplicatedEntry: options.IsReplicatedEntry, mirrorSalt: rand.Uint64(), mirrorFailures: make(chan struct{}, 1),
	}, nil
}

// commitFrame does everything that must precede the acknowledgement of frame.
// For a frame without entries it only checks and repairs the data directory.
func (w *writer) commitFrame(frame logformat.Frame) error {
	// A frame must not reach a disk that is no longer mounted, or the mirror, if it is then refused.
	if err := w.ensureIntact(); err != nil {
		return err
	}
	if err := w.outdateOtherCopies(frame.Entries); err != nil {
		return err
	}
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
	err := w.AdvanceMarker(&w.marker, frame.Sequence)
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
	markerID, markerError := w.FileSystem.ReadFileID(w.marker.Path)
	logID, logError := w.FileSystem.ReadFileID(w.StatePath)
	isSuccessor := w.successor != nil && logID == w.successor.fileID
	return markerError == nil && logError == nil && markerID == w.marker.FileID && (logID == w.log.fileID || isSuccessor)
}

// repairDataDirectory rewrites the data directory from the open mirror.
func (w *writer) repairDataDirectory() error {
	if w.mirror == nil {
		return statedir.ErrChanged
	}
	w.Logger.Warn("restoring the data directory from the mirror", "path", w.DataDirectory, "reason", statedir.ErrChanged)
	data, err := statedir.ReadContents(w.mirror.file)
	if err != nil {
		return err
	}
	contents, err := logformat.ParseMirror(data, w.mirror.seed)
	if err != nil {
		return err
	}
	// The deletion may still be in progress, and remove the new files too.
	const attemptCount = 3
	for range attemptCount {
		if err = w.restoreState(splitState(contents)); err == nil {
			break
		}
	}
	return err
}

// installLog durably gives the synced log its final name.
func (w *writer) installLog(log *logFile) error {
	if err := w.FileSystem.Rename(log.temporaryPath, w.StatePath); err != nil {
		return err
	}
	return w.FileSystem.SyncDirectory(w.DataDirectory)
}

func (w *writer) rewriteMirror(state stateFrames) error {
	if err := w.BeginUsage(state.tail.Sequence, w.mirrorSalt); err != nil {
		return err
	}
	mirror := w.createMirror(w.GetUsage().ResolvedPath, logformat.Header{StateID: state.id}, state.snapshot)
	return w.installMirror(mirror, state.tail)
}

// installMirror appends tail to replacement and makes it the mirror. If
// replacement is nil or cannot be installed, the old mirror is removed.
func (w *writer) installMirror(replacement *mirrorFile, tail logformat.Frame) error {
	if replacement == nil {
		return w.removeMirror()
	}
	err := replacement.appendFrame(tail)
	if err == nil {
		err = w.FileSystem.Rename(replacement.temporaryPath, w.MirrorPath)
	}
	if err == nil {
		err = w.SaveManifest()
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
	if err := w.RemoveIfPresent(w.MirrorPath); err != nil {
		return fmt.Errorf("invalidate the outdated mirror: %w", err)
	}
	return nil
}

// extendLog adds padding before a commit needs it.
func (w *writer) extendLog() error {
	// A full disk is not a failure while padding remains.
	if err := w.log.writePadding(w.log.size + 2*w.paddingSize); err != nil {
		w.Logger.Debug("cannot extend the state file", "error", err)
	}
	return w.log.file.SyncData()
}

func (w *writer) closeMirror() {
	if w.mirror != nil {
		filesystem.Close(w.mirror.file)
		w.mirror = nil
	}
}

// closeFiles closes all files and releases the directory locks.
func (w *writer) closeFiles() {
	if w.log != nil {
		filesystem.Close(w.log.file)
	}
	for _, file := range w.previousFiles {
		filesystem.Close(file)
	}
	w.closeMirror()
	w.Unlock()
}
