package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/wakeup"
)

// snapshotRetryDelay is the time from a failed Commit to the next request.
const snapshotRetryDelay = 200 * time.Millisecond

var errSnapshotInactive = errors.New("the snapshot was already committed, aborted or superseded")

// Snapshot collects the entries that replace everything appended before its cut.
// One goroutine at a time may use it. It must end with Commit or Abort.
type Snapshot struct {
	store *Store
	// state holds the added entries. Its sequence is the cut.
	state logformat.Frame
	// addError is the reason why an Add was refused.
	addError error
	// tail holds the entries appended after the cut. Store.mutex guards it.
	tail []byte
}

// NeedsSnapshot reports whether the caller should take a snapshot now, either
// to shorten the log or to recover from the failure that Err returns.
func (s *Store) NeedsSnapshot() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.needsSnapshotLocked()
}

func (s *Store) needsSnapshotLocked() bool {
	return (s.needsCompaction || s.needsMirror || s.failure != nil) && s.snapshot == nil && s.retryTimer == nil && !s.isClosed
}

// SnapshotRequests returns a channel that receives a value when NeedsSnapshot
// becomes true, including after the back-off that follows a failed Commit. The
// channel is never closed.
func (s *Store) SnapshotRequests() <-chan struct{} { return s.snapshotRequests }

func (s *Store) requestSnapshotLocked() {
	if s.needsSnapshotLocked() {
		wakeup.SendSignal(s.snapshotRequests)
	}
}

// BeginSnapshot marks the cut after the last appended entry, without I/O. The
// caller must exclude Append until it has captured the state at the cut. An
// earlier snapshot that is unfinished is superseded, and its Commit may fail.
func (s *Store) BeginSnapshot() *Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-s.snapshotRequests:
	default:
	}
	s.needsMirror = false
	s.snapshot = &Snapshot{store: s, state: logformat.Frame{Sequence: s.lastSequence}}
	return s.snapshot
}

// ReserveCapacity spares Add the copies of a growing buffer, which would double a large snapshot's memory.
// It waits for a running disk operation.
func (snapshot *Snapshot) ReserveCapacity() {
	s := snapshot.store
	s.acquireWriter()
	defer s.releaseWriter()
	if log := s.writer.log; log != nil {
		snapshot.state.Entries = slices.Grow(snapshot.state.Entries, log.snapshotEnd+log.snapshotEnd/4)
	}
}

// Add copies an entry into the snapshot, without I/O. A payload over
// MaxPayloadSize makes Commit fail.
func (snapshot *Snapshot) Add(kind uint8, payload []byte) {
	if err := checkPayloadSize(kind, payload); err != nil {
		snapshot.addError = err
		return
	}
	snapshot.state.Entries = logformat.AppendEntry(snapshot.state.Entries, kind, payload)
}

// Abort discards the snapshot. After Commit it does nothing.
func (snapshot *Snapshot) Abort() { snapshot.store.endSnapshot(snapshot, false) }

// Commit replaces the entries before the cut with the added entries, and returns
// when that is durable. Append and Sync continue meanwhile. On a failed store
// Commit rewrites and verifies the whole state, and clears Err. A failed Commit
// loses nothing.
func (snapshot *Snapshot) Commit() error {
	s := snapshot.store
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	err := snapshot.addError
	if err == nil {
		// Syncing the cut leaves only entries of the tail in Store.pending.
		s.acquireWriter()
		flushErr := s.flushPending() // Also repairs a data directory that changed while idle.
		predecessor, resolvedPath := s.writer.log, s.writer.GetUsage().ResolvedPath
		s.releaseWriter()
		if flushErr == nil {
			err = s.compactLog(snapshot, predecessor, resolvedPath)
		} else {
			err = s.recoverFromFailure(snapshot)
		}
	}
	s.endSnapshot(snapshot, err != nil)
	if err != nil {
		return fmt.Errorf("storage: commit a snapshot: %w", err)
	}
	return nil
}

func (s *Store) endSnapshot(snapshot *Snapshot, hasFailed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot.state.Entries, snapshot.tail = nil, nil
	if s.snapshot != snapshot {
		return
	}
	s.snapshot = nil
	if hasFailed && s.retryTimer == nil && !s.isClosed {
		s.retryTimer = time.AfterFunc(snapshotRetryDelay, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.retryTimer = nil
			s.requestSnapshotLocked()
		})
	}
	s.requestSnapshotLocked()
}

// recoverFromFailure writes snapshot and its tail to new files. The old state
// file is never synced again: after a failed fsync the kernel marks the unwritten
// pages clean, and a second fsync would report success.
func (s *Store) recoverFromFailure(snapshot *Snapshot) error {
	s.acquireWriter()
	defer s.releaseWriter()
	s.mutex.Lock()
	isClosed, isActive := s.isClosed, s.snapshot == snapshot
	tail, sequence := snapshot.tail, s.lastSequence
	snapshot.tail = nil
	s.mutex.Unlock()
	if isClosed {
		return ErrClosed
	}
	if !isActive {
		return errSnapshotInactive
	}

	state := logformat.Frame{Sequence: sequence, Entries: append(snapshot.state.Entries, tail...)}
	if err := s.writer.replaceState(stateFrames{id: s.stateID, snapshot: state, tail: logformat.Frame{Sequence: sequence}}); err != nil {
		return err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot != snapshot {
		return errSnapshotInactive
	}
	s.pending, snapshot.tail = snapshot.tail, nil
	s.failure, s.needsCompaction = nil, false
	s.durableSequence.Store(sequence)
	return nil
}
