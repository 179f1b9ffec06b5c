package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"ringlet/internal/platform/storage/logformat"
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
	Cause  Cause
	Reason string
	// Path is the directory to which the old files were moved, if any were.
	Path string
}

// Open locks the directories, validates the state, and repairs or archives
// it if necessary. Every entry that Replay then yields has been synced. Open fails,
// and loses nothing, with ErrLocked, ErrUnknownVersion or an I/O error. If it can
// read an existing state but not write it, it returns a failed store instead.
func Open(options Options) (*Store, Recovery, error) {
	locked, err := lockDirectories(options)
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("storage: %w", err)
	}
	w := &writer{directories: locked, displaced: make(chan struct{})}
	recovered, err := w.recoverState()
	if err != nil {
		w.closeFiles()
		return nil, Recovery{}, fmt.Errorf("storage: %w", err)
	}
	state := recovered.contents.State
	store := &Store{
		stateID:          recovered.contents.Header.StateID,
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
		w.logger.Error("cannot write the state; changes fail until that succeeds", "error", store.recordFailure(recovered.writeError))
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
	contents logformat.Contents
	// writeError is the reason why the writer cannot append to contents, or nil.
	writeError error
}

// recoverState chooses between the data directory, the mirror and an empty state,
// and leaves the writer ready to append to the choice. It archives any other
// state that the choice does not contain.
func (w *writer) recoverState() (recovered recoveredState, err error) {
	current, err := w.readLocation()
	if err != nil {
		return recovered, err
	}
	data, err := w.inspectState(w.dataDirectory)
	if err != nil {
		return recovered, err
	}
	mirror, isOwnMirror, err := w.readMirror(current)
	if err != nil {
		return recovered, err
	}
	if err := w.removeTemporaryFiles(); err != nil {
		return recovered, err
	}
	if mirror != nil && data.cause == CauseMissing && w.wasReset(mirror.Header.StateID) {
		mirror, isOwnMirror = nil, false // Reset ran with another runtime directory.
	}
	if isOwnMirror {
		w.mirrorSalt = mirror.Header.Salt
	}
	if err := w.checkMounted(current); err != nil {
		if !isOwnMirror {
			return recovered, err
		}
		return recoveredState{Recovery{Outcome: RestoredFromMirror, Cause: CauseMissing, Reason: "its disk was unmounted"}, *mirror, err}, nil
	}
	if err := w.checkRecordedCopy(data, current); err != nil && !isOwnMirror {
		return recovered, err
	}
	if err := w.checkContinuedElsewhere(data, mirror, isOwnMirror); err != nil {
		return recovered, err
	}
	if !isOwnMirror {
		if err := w.checkAdoptedElsewhere(data, current); err != nil {
			return recovered, err
		}
	}

	hasOtherState := mirror != nil && w.isOtherState(data, current, splitState(mirror))
	switch {
	case isOwnMirror && hasOtherState && data.cause == "":
		if reason := w.findReasonToKeep(splitState(mirror), data); reason != "" && w.location.isOtherDirectory(current) {
			return w.restoreFromMirror(mirror, Recovery{Cause: CauseMoved, Reason: reason}, CauseMoved), nil
		}
	case isOwnMirror && data.isMirrorCurrent(mirror):
		return w.recoverWithMirror(data, mirror)
	}
	var unusedMirror *logformat.Contents
	if mirror != nil && (hasOtherState || data.cause == CauseMissing || (!isOwnMirror && data.contents.State.Sequence < mirror.State.Sequence)) {
		unusedMirror = mirror
	}
	recorded, _ := w.readCurrentRecord(current)
	recovered, err = w.recoverWithoutMirror(data, unusedMirror)
	hasDisplacedCopy := isOwnMirror && hasOtherState && recovered.contents.Header.StateID == mirror.Header.StateID
	switch {
	case err != nil || recovered.writeError != nil:
	case hasDisplacedCopy:
		w.raiseSequence(&recovered, mirror.State.Sequence+displacementSequenceGap)
	case data.cause == "" && recorded.isPending && recorded.isOtherCopy(data):
		// The recorded copy can have more replicated entries than this one.
		w.raiseSequence(&recovered, data.contents.State.Sequence+displacementSequenceGap)
	}
	return recovered, err
}

// displacementSequenceGap exceeds the entry count of a frame, because a displaced file can have one frame that the mirror lacks.
const displacementSequenceGap = 1 << 32

// raiseSequence saves recovered with at least minSequence, so that findReasonToKeep
// still prefers it in a later boot that starts on the copy that it has displaced.
func (w *writer) raiseSequence(recovered *recoveredState, minSequence uint64) {
	state := &recovered.contents.State
	if state.Sequence < minSequence {
		state.Sequence = minSequence
		recovered.writeError = w.rewriteState(stateFrames{recovered.contents.Header.StateID, *state, logformat.Frame{Sequence: minSequence}})
	}
}

// recoverWithMirror continues the state in mirror, which has every acknowledged entry.
func (w *writer) recoverWithMirror(data inspection, mirror *logformat.Contents) (recoveredState, error) {
	if data.cause == "" && data.contents.State.Sequence < mirror.State.Sequence {
		data.cause = CauseStale
		data.reason = fmt.Sprintf("the state file ends at sequence %d but the mirror ends at sequence %d",
			data.contents.State.Sequence, mirror.State.Sequence)
	}
	if data.cause == "" {
		// A frame that neither the mirror nor the marker has was never acknowledged.
		// Its callers may have got ErrStalled, and their rollbacks ended with the process.
		contents := data.contents
		if contents.State.Sequence > mirror.State.Sequence {
			contents = *mirror
		}
		return recoveredState{Recovery{Outcome: Intact}, contents, w.resumeState(data, splitState(&contents))}, nil
	}
	// The mirror contains everything in a file of the same state. Any other
	// file may be the only copy of its data.
	var archiveCause Cause
	if data.cause != CauseMissing && data.contents.Header.StateID != mirror.Header.StateID {
		archiveCause = data.getArchiveCause()
	}
	return w.restoreFromMirror(mirror, Recovery{Cause: data.cause, Reason: data.reason}, archiveCause), nil
}

// RestoreMarkerFileName names an empty file in the runtime directory. Open creates it before it restores the
// data directory from the mirror, so that the restore is known after a kill. The caller removes it.
const RestoreMarkerFileName = "restored-from-mirror"

// VerificationFilePrefix and the boot ID name the file in the runtime directory in which the caller records that peers have verified the state.
const VerificationFilePrefix = "verified-"

// removeVerification must precede the use of a state that the mirror does not contain, because the Open after a kill can report Intact.
func (w *writer) removeVerification() error {
	return w.removeIfPresent(filepath.Join(filepath.Dir(w.mirrorDirectory), VerificationFilePrefix+w.machine.BootID))
}

// restoreFromMirror first archives the data directory's state, unless archiveCause is empty.
func (w *writer) restoreFromMirror(mirror *logformat.Contents, recovery Recovery, archiveCause Cause) recoveredState {
	var err error
	recovery.Outcome = RestoredFromMirror
	if err := w.writeFile(filepath.Dir(w.mirrorDirectory), RestoreMarkerFileName, nil); err != nil {
		w.logger.Warn("cannot record the restore from the mirror", "error", err)
	}
	if archiveCause != "" {
		recovery.Path, err = w.archiveState(archiveCause, recovery.Reason)
	}
	if err == nil {
		err = w.rewriteState(splitState(mirror))
	}
	return recoveredState{recovery, *mirror, err}
}

// recoverWithoutMirror continues the state in the data directory, or else an empty one.
// It archives unusedMirror unless that is nil.
func (w *writer) recoverWithoutMirror(data inspection, unusedMirror *logformat.Contents) (recovered recoveredState, err error) {
	recovered.Outcome, w.mirrorSalt = Fresh, rand.Uint64()
	if err := w.removeVerification(); err != nil {
		return recovered, err
	}
	if data.cause != "" && data.cause != CauseMissing {
		archiveData := w.abandonState
		if unusedMirror != nil {
			archiveData = w.archiveState
		}
		recovered.Recovery = Recovery{Outcome: StateArchived, Cause: data.cause, Reason: data.reason}
		if recovered.Path, err = archiveData(data.cause, data.reason); err != nil {
			return recovered, err
		}
	}
	if unusedMirror != nil {
		cause := causeDisplaced
		if data.cause == CauseMissing || (data.cause != "" && data.contents.Header.StateID == unusedMirror.Header.StateID) {
			cause = CauseMoved
		}
		if err := w.archiveMirror(unusedMirror, cause, "the mirror held this state, which was saved in another data directory"); err != nil {
			return recovered, err
		}
	}
	if data.cause != "" {
		recovered.contents.Header.StateID = rand.Uint64()
		return recovered, w.rewriteState(stateFrames{id: recovered.contents.Header.StateID})
	}

	state := splitState(&data.contents)
	recovered = recoveredState{Recovery{Outcome: IntactWithoutMirror}, data.contents, w.resumeState(data, state)}
	if recovered.writeError == nil {
		return recovered, nil
	}
	if synced, err := w.inspectSyncedState(); err != nil || synced.contents.State.Sequence != state.tail.Sequence {
		return recovered, recovered.writeError
	}
	return recovered, w.rewriteMirror(state)
}
