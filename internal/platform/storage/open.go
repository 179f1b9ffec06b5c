package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// Outcome says where the state of an opened store came from.
type Outcome string

const (
	// Fresh means that there was no state. The store is empty.
	Fresh Outcome = "fresh"
	// Intact means that the mirror of this boot confirms the data directory.
	Intact Outcome = "intact"
	// IntactWithoutMirror means that the data directory passed every local check
	// but no mirror confirms it, as after a reboot. A restored disk image looks
	// the same, so the caller should ask its peers before it serves.
	IntactWithoutMirror Outcome = "intact_without_mirror"
	// RestoredFromMirror means that the data directory was wiped, corrupt or
	// stale, and that the mirror supplied every acknowledged entry.
	RestoredFromMirror Outcome = "restored_from_mirror"
	// StateArchived means that the state was unusable and no mirror could replace
	// it. The store is empty.
	StateArchived Outcome = "set_aside"
)

// Recovery describes what Open found.
type Recovery struct {
	Outcome Outcome
	// Cause and Reason say what was wrong with the data directory. They are set
	// for RestoredFromMirror and StateArchived.
	Cause  provenance.Cause
	Reason string
	// Path is the directory to which the old files were moved, if any were.
	Path string
	// IsSuspended means that the store runs the mirror's state, but has not written it to the data directory.
	IsSuspended bool
}

// Open locks the directories, validates the state, and repairs or archives
// it if necessary. Every entry that Replay then yields has been synced. Open fails,
// and loses nothing, with ErrLocked, logformat.ErrUnknownVersion, an I/O error or the error of provenance.Refuse.
// If it can read an existing state but not write it, it returns a failed store instead.
func Open(options Options) (*Store, Recovery, error) {
	w, err := newWriter(options)
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("storage: %w", err)
	}
	recovered, err := w.recoverState()
	if err != nil {
		w.closeFiles()
		return nil, Recovery{}, fmt.Errorf("storage: %w", err)
	}
	state := logformat.Frame{Sequence: recovered.state.tail.Sequence, Entries: recovered.state.joinEntries()}
	store := &Store{
		stateID:          recovered.state.id,
		preserved:        preservedEntries{isSelected: options.IsPreservedEntry},
		flushRequests:    make(chan struct{}, 1),
		writerToken:      make(chan struct{}, 1),
		stallTimeout:     cmp.Or(options.stallTimeout, StallTimeout),
		healthChecks:     make(chan struct{}, 1),
		writer:           w,
		snapshotRequests: make(chan struct{}, 1),
		recovered:        state.Entries,
		lastSequence:     state.Sequence,
		needsCompaction:  w.log != nil && w.log.needsCompaction(urgentThresholds),
		idleRequests:     make(chan struct{}, 1),
	}
	store.durableSequence.Store(state.Sequence)
	store.promisedSequence.Store(state.Sequence)
	if recovered.writeError != nil {
		w.Logger.Error("cannot write the state; changes fail until that succeeds", "error",
			store.recordFailure(recovered.writeError))
	}
	store.requestSnapshotLocked()
	go store.serveFlushRequests()
	if err := store.recoverPreservedEntries(); err != nil {
		return nil, Recovery{}, fmt.Errorf("storage: %w", errors.Join(err, store.Close()))
	}
	return store, recovered.Recovery, nil
}

// recoveredState is the state with which a store starts.
type recoveredState struct {
	Recovery
	state stateFrames
	// writeError is the reason why the writer cannot append to state, or nil.
	writeError error
}

// recoverState leaves the writer ready to append to the state that provenance.Decide chooses.
func (w *writer) recoverState() (recoveredState, error) {
	found, err := w.Observe()
	if err != nil {
		return recoveredState{}, err
	}
	return w.applyDecision(found, provenance.Decide(found.Observations))
}

func (w *writer) applyDecision(found statedir.Findings, decision provenance.Decision) (recoveredState, error) {
	if decision.Action == provenance.Refuse {
		return recoveredState{}, decision.Err
	}
	if err := w.RemoveTemporaryFiles(); err != nil {
		w.Logger.Warn("cannot remove the temporary files of an interrupted write", "error", err)
	}
	recovered := recoveredState{Recovery: Recovery{Cause: decision.Cause, Reason: decision.Reason}}
	if decision.DiscardsVerification() {
		err := w.startWithoutMirror(found, decision, &recovered)
		return recovered, err
	}
	// The mirror has every acknowledged entry. A further frame in the data directory is dropped:
	// its callers may have got ErrStalled, and their rollbacks ended with the process.
	w.mirrorSalt, recovered.state = found.MirrorContents.Header.Salt, splitState(found.MirrorContents)
	switch decision.Action {
	case provenance.Use:
		if found.Data.Sequence == found.Mirror.Sequence {
			recovered.state = splitState(found.DataFiles.Contents)
		}
		recovered.Outcome, recovered.writeError = Intact, w.resumeState(found.DataFiles, recovered.state)
	case provenance.Restore:
		recovered.Outcome = RestoredFromMirror
		recovered.Path, recovered.writeError = w.restoreFromMirror(recovered.state, decision)
	case provenance.Suspend:
		recovered.Outcome, recovered.IsSuspended, recovered.writeError = RestoredFromMirror, true, decision.Err
	default:
		panic(fmt.Sprintf("storage: unexpected action %q", decision.Action))
	}
	return recovered, nil
}

func (w *writer) restoreFromMirror(state stateFrames, decision provenance.Decision) (archivePath string, err error) {
	if err := w.MarkRestored(); err != nil {
		w.Logger.Warn("cannot record the restore from the mirror", "error", err)
	}
	if decision.ArchiveData != "" {
		archivePath, err = w.ArchiveState(decision.ArchiveData, decision.Reason)
	}
	if err == nil {
		err = w.rewriteState(state)
	}
	return archivePath, err
}

// startWithoutMirror carries out provenance.Verify and provenance.Create, and completes recovered.
func (w *writer) startWithoutMirror(
	found statedir.Findings, decision provenance.Decision, recovered *recoveredState,
) error {
	err := w.DiscardVerification()
	recovered.Outcome = Fresh
	if err == nil && decision.ArchiveData != "" {
		archiveData := w.AbandonState
		if decision.ArchiveMirror != "" {
			archiveData = w.ArchiveState
		}
		recovered.Outcome = StateArchived
		recovered.Path, err = archiveData(decision.ArchiveData, decision.Reason)
	}
	if err == nil && decision.ArchiveMirror != "" {
		const reason = "the mirror held this state, which was saved in another data directory"
		err = w.archiveMirror(found.MirrorContents, decision.ArchiveMirror, reason)
	}
	// This precedes the update of the record, after which no start would find the reason.
	if err == nil && decision.NeedsConfirmation {
		err = w.WriteFile(filepath.Join(w.DataDirectory, statedir.LongDowntimeFileName), nil)
	}
	if err != nil {
		return err
	}
	if decision.Action == provenance.Create {
		recovered.state.id = rand.Uint64()
		return w.rewriteState(recovered.state)
	}

	recovered.Outcome = IntactWithoutMirror
	recovered.state = splitState(found.DataFiles.Contents).continueAt(decision.Sequence)
	recovered.writeError = w.resumeState(found.DataFiles, recovered.state)
	if recovered.writeError == nil {
		return nil
	}
	// A store that cannot write may only yield what is on the device.
	synced, err := w.inspectSyncedState()
	if errors.Is(err, syscall.EROFS) {
		// A filesystem that an error has made read-only refuses the sync, but the marker follows only synced frames.
		synced.Sequence, err = found.DataFiles.Marker.Sequence, nil
	}
	if err != nil || synced.Sequence != found.Data.Sequence {
		return recovered.writeError
	}
	return w.rewriteMirror(recovered.state)
}
