package storage

import (
	"fmt"
	"time"

	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/wakeup"
)

// Sync is SyncBefore with a deadline of StallTimeout from now.
func (s *Store) Sync(sequence uint64) error {
	return s.SyncBefore(sequence, time.Now().Add(s.stallTimeout))
}

// SyncBefore returns nil once all entries up to sequence are durable. An idle store
// flushes at once; otherwise the caller shares a flush with all other waiting
// callers. It fails with ErrStalled at deadline, even if a system call hangs, or at
// once if the store is already stalled. The entries may then still become durable.
func (s *Store) SyncBefore(sequence uint64, deadline time.Time) error {
	err := s.waitUntilDurable(sequence, deadline)
	if err != nil {
		s.preserveEntries()
	}
	return err
}

// FindOldestUnsynced implements env.SyncReporter.
func (s *Store) FindOldestUnsynced() (sequence uint64, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence = s.durableSequence.Load() + 1
	return sequence, sequence <= s.lastSequence
}

func (s *Store) waitUntilDurable(sequence uint64, deadline time.Time) error {
	for sequence > s.durableSequence.Load() {
		flushDone, hasWriter, err := s.subscribeToFlush(sequence)
		switch {
		case hasWriter:
			wait := s.beginWait(deadline)
			if !runBefore(deadline, s.flushAndRelease) {
				err = s.explainTimeout(wait)
			}
		case flushDone != nil:
			err = s.waitForFlush(flushDone, deadline)
		}
		if err != nil && sequence > s.durableSequence.Load() {
			return err
		}
	}
	return nil
}

func (s *Store) flushAndRelease() {
	_ = s.flushPending() // The callers read the error from s.failure.
	s.releaseWriter()
}

// subscribeToFlush acquires the writer if the store is idle, or else returns a channel
// that is closed at the end of the flush that covers sequence. It does neither if
// sequence is durable or cannot become durable.
func (s *Store) subscribeToFlush(sequence uint64) (flushDone *flushSignal, hasWriter bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case sequence <= s.durableSequence.Load():
		return nil, false, nil
	case s.failure != nil:
		return nil, false, s.failure
	case sequence > s.lastSequence:
		return nil, false, fmt.Errorf("storage: sequence %d is after the last appended sequence %d", sequence, s.lastSequence)
	case sequence <= s.runningFlushSequence:
		if s.runningFlushDone == nil {
			s.runningFlushDone = s.newFlushSignal()
		}
		return s.runningFlushDone, false, nil
	case s.nextFlushDone != nil:
		return s.nextFlushDone, false, nil
	case s.tryAcquireWriter():
		return nil, true, nil
	}
	s.nextFlushDone = s.newFlushSignal()
	wakeup.SendSignal(s.flushRequests)
	return s.nextFlushDone, false, nil
}

// serveFlushRequests flushes for the callers that found the writer busy, until the store is closed.
func (s *Store) serveFlushRequests() {
	for range s.flushRequests {
		s.acquireWriter()
		s.mutex.Lock()
		hasWaiters := s.nextFlushDone != nil
		s.mutex.Unlock()
		if hasWaiters {
			s.flushAndRelease()
		} else {
			s.releaseWriter()
		}
	}
}

// SyncPromise is Sync for entries that are about to be revealed to peers. It also
// makes the marker durable, so that a restored copy without these entries is
// detected even if power fails first.
func (s *Store) SyncPromise(sequence uint64) error {
	deadline := time.Now().Add(s.stallTimeout)
	if err := s.SyncBefore(sequence, deadline); err != nil {
		return err
	}
	for sequence > s.promisedSequence.Load() {
		syncDone, mustSync, err := s.subscribeToMarkerSync()
		switch {
		case mustSync:
			wait := s.beginWait(deadline)
			if !runBefore(deadline, s.syncMarkerName) {
				err = s.explainTimeout(wait)
			}
		case err == nil:
			err = s.waitForDisk(syncDone, deadline)
		}
		if err != nil && sequence > s.promisedSequence.Load() {
			return err
		}
	}
	return nil
}

// subscribeToMarkerSync returns a channel that is closed at the end of the running
// sync of the data directory. If there is none, the caller must run syncMarkerName.
func (s *Store) subscribeToMarkerSync() (syncDone <-chan struct{}, mustSync bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if mustSync = s.markerSyncDone == nil && s.failure == nil; mustSync {
		s.markerSyncDone = make(chan struct{})
	}
	return s.markerSyncDone, mustSync, s.failure
}

func (s *Store) syncMarkerName() {
	markerSequence := s.durableSequence.Load()
	s.startTimer(&s.markerSyncTimer)
	err := s.writer.FileSystem.SyncDirectory(s.writer.DataDirectory)
	s.markerSyncTimer.endOperation()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.promisedSequence.Store(markerSequence)
	} else {
		s.recordFailureLocked(err)
	}
	close(s.markerSyncDone)
	s.markerSyncDone = nil
}

func (s *Store) acquireWriter() {
	s.writerToken <- struct{}{}
	s.startTimer(&s.writerTimer)
}

func (s *Store) tryAcquireWriter() bool {
	select {
	case s.writerToken <- struct{}{}:
		s.startTimer(&s.writerTimer)
		return true
	default:
		return false
	}
}

func (s *Store) releaseWriter() {
	s.writerTimer.endOperation()
	<-s.writerToken
}

// flushPending commits all buffered entries as one frame. The caller holds
// writerToken.
func (s *Store) flushPending() error {
	s.mutex.Lock()
	frame := logformat.Frame{Sequence: s.lastSequence, Entries: s.pending}
	s.pending, s.spareBuffer = s.spareBuffer, nil
	err := s.failure
	s.runningFlushDone, s.runningFlushSequence, s.nextFlushDone = s.nextFlushDone, frame.Sequence, nil
	s.mutex.Unlock()

	if err == nil {
		err = s.writer.commitFrame(frame)
	}

	s.mutex.Lock()
	if err == nil {
		s.durableSequence.Store(frame.Sequence)
		s.preserved.removeDurable(frame.Sequence)
		s.spareBuffer = recycleBuffer(frame.Entries)
		log := s.writer.log
		s.needsCompaction = log.needsCompaction(urgentThresholds)
		s.requestSnapshotLocked()
		s.scheduleMaintenanceLocked(log.needsPadding(urgentThresholds), log.needsPadding(idleThresholds) || log.needsCompaction(idleThresholds))
	} else {
		s.recordFailureLocked(err)
		err = s.failure
	}
	flushDone := s.runningFlushDone
	s.runningFlushDone, s.runningFlushSequence = nil, 0
	s.mutex.Unlock()
	if flushDone != nil {
		flushDone.wakeWaiters()
	}
	return err
}
