package storage

import (
	"cmp"
	"fmt"
	"math/rand/v2"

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
// it if necessary. Every entry that Replay then yields is durable. Open fails,
// and loses nothing, with ErrLocked, ErrUnknownVersion or an I/O error.
func Open(options Options) (*Store, Recovery, error) {
	locked, err := lockDirectories(options)
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("storage: %w", err)
	}
	w := &writer{directories: locked}
	state, recovery, err := w.recoverState()
	if err == nil {
		err = w.recordDiskSerial()
	}
	if err != nil {
		w.closeFiles()
		return nil, Recovery{}, fmt.Errorf("storage: %w", err)
	}
	store := &Store{
		flushRequests:    make(chan struct{}, 1),
		writerToken:      make(chan struct{}, 1),
		stallTimeout:     cmp.Or(options.stallTimeout, StallTimeout),
		healthChecks:     make(chan struct{}, 1),
		writer:           w,
		snapshotRequests: make(chan struct{}, 1),
		recovered:        state.Entries,
		lastSequence:     state.Sequence,
		needsCompaction:  w.log.needsCompaction(urgentThresholds),
		idleRequests:     make(chan struct{}, 1),
	}
	store.durableSequence.Store(state.Sequence)
	store.promisedSequence.Store(state.Sequence)
	store.requestSnapshotLocked()
	go store.serveFlushRequests()
	return store, recovery, nil
}

// recoverState chooses between the data directory, the mirror and an empty state,
// and leaves the writer ready to append to the choice.
func (w *writer) recoverState() (state logformat.Frame, recovery Recovery, err error) {
	data, err := w.inspectState(w.dataDirectory)
	if err != nil {
		return state, recovery, err
	}
	mirror, err := w.readMirror()
	if err != nil {
		return state, recovery, err
	}
	if err := w.removeTemporaryFiles(); err != nil {
		return state, recovery, err
	}
	hasMirror := mirror != nil && data.isMirrorCurrent(mirror)
	if hasMirror && data.cause == "" && data.contents.State.Sequence < mirror.State.Sequence {
		data.cause = CauseStale
		data.reason = fmt.Sprintf("the state file ends at sequence %d but the mirror ends at sequence %d",
			data.contents.State.Sequence, mirror.State.Sequence)
	}

	recovery = Recovery{Cause: data.cause, Reason: data.reason}
	switch {
	case data.cause == "" && hasMirror && data.contents.State.Sequence > mirror.State.Sequence:
		// Neither the mirror nor the marker has the last frame, so it was never acknowledged.
		// Its callers may have got ErrStalled, and their rollbacks ended with the process.
		recovery.Outcome = Intact
		return mirror.State, recovery, w.rewriteState(mirror.Header.StateID, mirror.State)
	case data.cause == "":
		recovery.Outcome = IntactWithoutMirror
		if hasMirror {
			recovery.Outcome = Intact
		}
		return data.contents.State, recovery, w.resumeState(data)
	case hasMirror:
		recovery.Outcome = RestoredFromMirror
		// The mirror contains everything in a file of the same state. Any other
		// file may be the only copy of its data.
		if data.cause != CauseMissing && data.contents.Header.StateID != mirror.Header.StateID {
			if recovery.Path, err = w.archiveState(causeReplaced, data.reason); err != nil {
				return state, recovery, err
			}
		}
		return mirror.State, recovery, w.rewriteState(mirror.Header.StateID, mirror.State)
	case data.cause == CauseMissing:
		recovery = Recovery{Outcome: Fresh}
	default:
		recovery.Outcome = StateArchived
		if recovery.Path, err = w.abandonState(data.cause, data.reason); err != nil {
			return state, recovery, err
		}
	}
	return state, recovery, w.rewriteState(rand.Uint64(), state)
}

// resumeState continues a usable state. It reuses the state file only if the
// marker proves that the last frame was synced: otherwise that frame may exist
// only in the page cache, after a failed fsync.
func (w *writer) resumeState(data inspection) error {
	if data.contents.HasTornTail || data.marker.sequence != data.contents.State.Sequence {
		return w.rewriteState(data.contents.Header.StateID, data.contents.State)
	}
	return w.reopenState(data.contents, data.marker)
}
