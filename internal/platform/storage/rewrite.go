package storage

import (
	"errors"
	"io/fs"
	"slices"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

// stateFrames is a whole state. Its log stays apart from its snapshot, so that
// rewriting the state does not postpone the next compaction.
type stateFrames struct {
	id uint64
	// tail may have no entries. Its sequence is that of the state.
	snapshot, tail logformat.Frame
}

func splitState(contents logformat.Contents) stateFrames {
	snapshot, tail := contents.SplitState()
	return stateFrames{contents.Header.StateID, snapshot, tail}
}

// continueAt returns the state with its last sequence raised to sequence.
func (s stateFrames) continueAt(sequence uint64) stateFrames {
	if sequence <= s.tail.Sequence {
		return s
	}
	// A tail without entries is not written, so the snapshot frame has to carry the sequence.
	return stateFrames{s.id, logformat.Frame{Sequence: sequence, Entries: s.joinEntries()},
		logformat.Frame{Sequence: sequence}}
}

func (s stateFrames) joinEntries() []byte { return slices.Concat(s.snapshot.Entries, s.tail.Entries) }

// replaceState is restoreState for a state with entries that are not yet durable.
func (w *writer) replaceState(state stateFrames) error {
	// A restart would find these entries, so they must not reach a copy whose record cannot be completed.
	if w.log != nil && w.areFilesLinked() && w.IsRecordedCopy(w.marker) {
		if err := w.outdateOtherCopies(state.snapshot.Entries); err != nil {
			return err
		}
	}
	if err := w.restoreState(state); err != nil {
		return err
	}
	return w.outdateOtherCopies(state.snapshot.Entries)
}

// restoreState writes the state of an open store to the directory that is now at the configured path.
func (w *writer) restoreState(state stateFrames) error {
	if err := w.RelockDataDirectory(); err != nil {
		// The next mount of a failed disk would reuse its filesystem while a file of it is open.
		// A file that still works stays open for closeSuperseded.
		if errors.Is(err, ErrUnmounted) && w.log != nil && w.log.file.SyncData() != nil {
			filesystem.Close(w.log.file)
		}
		return err
	}
	if err := w.archiveOtherState(state); err != nil {
		return err
	}
	return w.rewriteState(state)
}

// archiveOtherState keeps state from overwriting another one.
func (w *writer) archiveOtherState(state stateFrames) error {
	// The store's own file may be unreadable.
	if fileID, err := w.FileSystem.ReadFileID(w.StatePath); err == nil && w.log != nil && fileID == w.log.fileID {
		return nil
	}
	found, err := w.ObserveRunning(logformat.Contents{
		Header: logformat.Header{StateID: state.id},
		State:  logformat.Frame{Sequence: state.tail.Sequence, Entries: state.joinEntries()},
	})
	if err != nil {
		return err
	}
	decision := provenance.Decide(found.Observations)
	if decision.ArchiveData != "" {
		_, err = w.ArchiveState(decision.ArchiveData, decision.Reason)
	}
	return errors.Join(err, decision.Err)
}

// rewriteState replaces the state file and the mirror with verified new files that hold
// state. The caller has inspected the locked data directory, and archived any other state.
func (w *writer) rewriteState(state stateFrames) error {
	return w.rewriteCopy(state, w.isAdopting || w.HasLocationChanged())
}

// rewriteCopy is rewriteState. If isNewCopy, the state gets a new marker, which its block-level copies lack.
func (w *writer) rewriteCopy(state stateFrames, isNewCopy bool) error {
	w.installMutex.Lock()
	defer w.installMutex.Unlock()
	w.successor = nil
	markers, err := w.ListMarkers(w.DataDirectory)
	if err != nil {
		return err
	}
	current, err := w.EnsureMarker(markers, state.id, isNewCopy)
	if err != nil {
		return err
	}
	binding, err := w.ReadBinding(current)
	if err != nil {
		return err
	}
	log, err := w.createLogFile(logformat.Header{StateID: state.id, Binding: binding}, state.snapshot, state.tail)
	if err != nil {
		return err
	}
	if err = errors.Join(log.verifyContents(), w.SyncMarker(current)); err == nil {
		err = w.RecordCopy(current, state.tail.Sequence, w.isAdopting)
	}
	if err == nil {
		err = w.replaceStateFile(log)
	} else if !slices.Contains(markers, current) {
		err = errors.Join(err, w.RemoveIfPresent(current.Path)) // Each start without a state would leave another one.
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
	if err := w.RemoveOtherMarkers(markers, current); err != nil {
		return err
	}
	return w.advanceMarkerDurably(state.tail.Sequence)
}

func (w *writer) advanceMarkerDurably(sequence uint64) error {
	if w.marker.Sequence == sequence {
		return nil
	}
	if err := w.AdvanceMarker(&w.marker, sequence); err != nil {
		return err
	}
	return w.FileSystem.SyncDirectory(w.DataDirectory)
}

// replaceStateFile installs log in the locked data directory, with the serial of its disk.
func (w *writer) replaceStateFile(log *logFile) error {
	// After this check, a mount makes the rename fail, because it hides the temporary file.
	if err := w.CheckLocked(); err != nil {
		return err
	}
	previous, err := w.FileSystem.OpenFile(w.StatePath)
	if errors.Is(err, fs.ErrNotExist) {
		if err := w.RecordDiskSerial(); err != nil {
			return err
		}
		return w.installLog(log)
	}
	// The serial follows the rename here, because it would make a copy from another disk usable.
	if err == nil {
		if err = w.installLog(log); err != nil {
			filesystem.Close(previous)
			return err
		}
		w.closeSuperseded(previous, log.header.StateID)
		err = w.RecordDiskSerial()
	}
	return err
}

// outdateOtherCopies must precede the acknowledgement of entries. If one of them is a local entry,
// it keeps every copy that the present one has replaced from being opened again.
func (w *writer) outdateOtherCopies(entries []byte) error {
	if len(w.previousFiles) == 0 && !w.IsRecordPending() {
		return nil
	}
	areReplicated := w.isReplicatedEntry != nil
	err := logformat.VisitEntries(entries, func(kind uint8, _ []byte) error {
		areReplicated = areReplicated && w.isReplicatedEntry(kind)
		return nil
	})
	if len(entries) == 0 || (areReplicated && err == nil) {
		return nil
	}
	if err := w.OutdateOtherCopies(w.marker.Sequence); err != nil {
		return err
	}
	for _, file := range w.previousFiles {
		w.closeSuperseded(file, w.log.header.StateID)
	}
	w.previousFiles = nil
	return nil
}

// closeSuperseded closes a file that a durable newer one has replaced. If it holds
// the state stateID and still has a name, as in a renamed directory, on a replaced disk
// or through a hard link, it first marks the file so that no Open accepts it.
func (w *writer) closeSuperseded(file filesystem.File, stateID uint64) {
	defer filesystem.Close(file)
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
		w.Logger.Warn("cannot mark the replaced state file as outdated; never start the daemon on it", "error", err)
	}
}
