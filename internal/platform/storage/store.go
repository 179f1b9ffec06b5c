// Package storage is the write-ahead log of a host's durable state, with group commit,
// snapshots, and a mirror in the runtime directory. It does not choose which copy of the
// state to trust: statedir observes the directories, provenance decides, and open.go carries that out.
//
// The state is a sequence of entries, each a kind and an opaque payload. A
// snapshot is a shorter sequence that replaces all entries before a cut. After a
// crash, Replay yields a prefix of the appended entries that includes every
// entry for which Sync has returned nil, and then those of Options.IsPreservedEntry.
// docs/internals/storage.md has the fault model.
package storage

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/platform/wakeup"
)

// MaxPayloadSize is the limit for the payload of one entry.
const MaxPayloadSize = 16 << 20

var (
	// ErrClosed is returned after Close or ArchiveState.
	ErrClosed = errors.New("storage: the store is closed")
	// ErrLocked reports that another process uses the data or runtime directory.
	ErrLocked = statedir.ErrLocked
	// ErrUnmounted reports that the path of the data directory does not lead to the disk that is in use.
	ErrUnmounted = provenance.ErrUnmounted
)

// Store is an open state. Its methods are safe for concurrent use.
//
// The lock order is commitMutex, writerToken, mutex.
type Store struct {
	// durableSequence is the last sequence that may be acknowledged.
	durableSequence atomic.Uint64
	// promisedSequence is the last sequence that the marker durably holds.
	promisedSequence atomic.Uint64
	// appendedBytes is the total size of all payloads, as a measure of load.
	appendedBytes atomic.Uint64

	// commitMutex serializes Snapshot.Commit and Close.
	commitMutex sync.Mutex
	// writerToken is a semaphore that guards writer. It is held during I/O, so no caller of Sync waits for it.
	writerToken chan struct{}
	writer      *writer
	stateID     uint64
	// writerTimer runs while writerToken is held, and markerSyncTimer during syncMarkerName.
	writerTimer, markerSyncTimer operationTimer
	stallTimeout                 time.Duration

	// flushRequests is closed with the store, under mutex.
	flushRequests    chan struct{}
	snapshotRequests chan struct{}
	healthChecks     chan struct{}
	idleRequests     chan struct{}

	// mutex guards the fields below, and is never held during I/O.
	mutex sync.Mutex
	// recovered holds the entries that Open read, until Replay.
	recovered    []byte
	isReplayed   bool
	lastSequence uint64
	// pending holds the entries that no flush has taken yet.
	pending     []byte
	spareBuffer []byte
	preserved   preservedEntries
	// These announce the end of their operation, and are nil without waiters.
	nextFlushDone, runningFlushDone *flushSignal
	markerSyncDone                  chan struct{}
	runningFlushSequence            uint64
	// failure is the error that only a snapshot clears.
	failure                error
	isClosed               bool
	isMaintenanceScheduled bool
	needsCompaction        bool
	needsMirror            bool
	// snapshot is the snapshot between BeginSnapshot and the end of Commit.
	snapshot *Snapshot
	// retryTimer is not nil during the back-off after a failed snapshot.
	retryTimer *time.Timer
}

// Replay calls visit for each entry that Open recovered, in order, and returns
// the first error. It can be called once. All payloads share one allocation, so
// visit should copy what it keeps.
func (s *Store) Replay(visit func(kind uint8, payload []byte) error) error {
	s.mutex.Lock()
	entries, isReplayed := s.recovered, s.isReplayed
	s.recovered, s.isReplayed = nil, true
	s.mutex.Unlock()
	if isReplayed {
		return errors.New("storage: Replay was already called")
	}
	return logformat.VisitEntries(entries, visit)
}

// Append copies an entry into memory and returns its sequence, which is greater
// than 0. It never waits for I/O. A payload over MaxPayloadSize fails the store.
func (s *Store) Append(kind uint8, payload []byte) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSequence++
	if err := checkPayloadSize(kind, payload); err != nil {
		s.snapshot = nil // Its tail would lack this entry.
		s.recordFailureLocked(err)
	}
	s.preserved.addEntry(kind, payload, s.lastSequence)
	if s.snapshot != nil {
		s.snapshot.tail = logformat.AppendEntry(s.snapshot.tail, kind, payload)
	}
	// A failed store buffers nothing: the snapshot that ends the failure either
	// covers this entry or has it in its tail.
	if s.failure == nil {
		s.pending = logformat.AppendEntry(s.pending, kind, payload)
		s.appendedBytes.Add(uint64(len(payload)))
		s.scheduleMaintenanceLocked(len(s.pending) >= urgentThresholds.flushSize, len(s.pending) >= idleThresholds.flushSize)
	}
	return s.lastSequence
}

func checkPayloadSize(kind uint8, payload []byte) error {
	if len(payload) > MaxPayloadSize {
		return fmt.Errorf("an entry of kind %d has %d bytes, over the limit of %d", kind, len(payload), MaxPayloadSize)
	}
	return nil
}

// Err returns the write or sync error that failed the store, or nil. While it
// is not nil, Sync fails for every sequence that is not yet durable. A
// successful Snapshot.Commit clears it. After Close it is ErrClosed. It wraps
// ErrStalled from StallTimeout after the start of a disk operation until its end.
// Err never waits for I/O.
func (s *Store) Err() error {
	if err := s.getFailure(); err != nil {
		return err
	}
	return s.checkStall()
}

func (s *Store) getFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// recordFailure fails the store and returns the result of Err.
func (s *Store) recordFailure(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordFailureLocked(cause)
	return s.failure
}

func (s *Store) recordFailureLocked(cause error) {
	if s.failure == nil {
		s.failure = fmt.Errorf("storage: cannot save state in %s: %w", s.writer.DataDirectory, cause)
		s.pending = nil
		wakeup.SendSignal(s.healthChecks)
	}
	s.requestSnapshotLocked()
}

// IsReopenable reports whether Open would find exactly the acknowledged entries without the
// mirror: the store is healthy, or its disk is merely full. It may wait for I/O.
func (s *Store) IsReopenable() bool {
	if err := s.Err(); !isDiskFull(err) {
		return err == nil
	}
	s.acquireWriter()
	defer s.releaseWriter()
	return s.writer.log != nil && s.writer.log.writtenSequence <= s.durableSequence.Load() && s.writer.areFilesLinked()
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Directories returns the store's directories. Only their methods that are safe for concurrent use may be called.
func (s *Store) Directories() *statedir.Directories { return s.writer.Directories }

// Close makes all appended entries durable and releases the directories. It
// waits for a running Snapshot.Commit. Further calls return nil.
func (s *Store) Close() error {
	err := s.shutDown(func() error {
		if log := s.writer.log; log != nil {
			log.changes.isSuspect = true // The mirror may not outlive this process.
		}
		if err := s.flushPending(); err != nil {
			return err
		}
		// Without the mirror, a state whose disks have all been replaced looks like a clone.
		if s.writer.HaveMemberDisksChanged() {
			if err := s.writer.repairDataDirectory(); err != nil {
				return err
			}
		}
		return s.writer.FileSystem.SyncDirectory(s.writer.DataDirectory)
	})
	if errors.Is(err, ErrClosed) {
		return nil
	}
	return err
}

// ArchiveState closes the store and moves its state to a subdirectory of the data
// directory, with reason. The next Open reports Fresh.
func (s *Store) ArchiveState(reason string) error {
	return s.shutDown(func() error {
		_, err := s.writer.AbandonState(provenance.CauseStale, reason)
		return err
	})
}

// shutDown runs finish with exclusive use of the writer, then closes the store.
func (s *Store) shutDown(finish func() error) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.acquireWriter()
	defer s.releaseWriter()
	if errors.Is(s.getFailure(), ErrClosed) {
		return ErrClosed
	}
	err := finish()
	defer s.writer.closeFiles()
	defer s.waitForPreservedFile()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed, s.failure = true, ErrClosed
	s.pending, s.snapshot = nil, nil
	close(s.flushRequests)
	if s.retryTimer != nil {
		s.retryTimer.Stop()
	}
	return err
}
