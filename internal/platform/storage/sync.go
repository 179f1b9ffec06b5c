package storage

import (
	"fmt"

	"ringlet/internal/platform/storage/logformat"
)

// Sync returns nil once all entries up to sequence are durable. If no flush is
// running, the caller itself writes and syncs every buffered entry. Otherwise it
// waits, and shares the next flush with the other waiting callers.
func (s *Store) Sync(sequence uint64) error {
	for sequence > s.durableSequence.Load() {
		flushDone, err := s.subscribeToFlush(sequence)
		if flushDone == nil {
			return err
		}
		select {
		case <-flushDone:
		case s.writerToken <- struct{}{}:
			if sequence > s.durableSequence.Load() {
				err = s.flushPending()
			}
			s.releaseWriter()
			return err
		}
	}
	return nil
}

// subscribeToFlush returns a channel that is closed at the end of the next flush to
// start. It returns no channel if sequence is durable or cannot become durable.
func (s *Store) subscribeToFlush(sequence uint64) (flushDone <-chan struct{}, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case sequence <= s.durableSequence.Load():
		return nil, nil
	case s.failure != nil:
		return nil, s.failure
	case sequence > s.lastSequence:
		return nil, fmt.Errorf("storage: sequence %d is after the last appended sequence %d", sequence, s.lastSequence)
	}
	if s.flushDone == nil {
		s.flushDone = make(chan struct{})
	}
	return s.flushDone, nil
}

// SyncPromise is Sync for entries that are about to be revealed to peers. It also
// makes the marker durable, so that a restored copy without these entries is
// detected even if power fails first.
func (s *Store) SyncPromise(sequence uint64) error {
	if sequence <= s.promisedSequence.Load() {
		return nil
	}
	if err := s.Sync(sequence); err != nil {
		return err
	}
	s.promiseMutex.Lock()
	defer s.promiseMutex.Unlock()
	if sequence <= s.promisedSequence.Load() {
		return nil
	}
	if err := s.Err(); err != nil {
		return err
	}
	markerSequence := s.durableSequence.Load()
	if err := s.writer.fileSystem.SyncDirectory(s.writer.dataDirectory); err != nil {
		return s.recordFailure(err)
	}
	s.promisedSequence.Store(markerSequence)
	return nil
}

func (s *Store) acquireWriter() { s.writerToken <- struct{}{} }
func (s *Store) releaseWriter() { <-s.writerToken }

// flushPending commits all buffered entries as one frame. The caller holds
// writerToken.
func (s *Store) flushPending() error {
	s.mutex.Lock()
	frame := logformat.Frame{Sequence: s.lastSequence, Entries: s.pending}
	s.pending, s.spareBuffer = s.spareBuffer, nil
	// Later callers are not woken by this flush: the first receives writerToken.
	flushDone, err := s.flushDone, s.failure
	s.flushDone = nil
	s.mutex.Unlock()

	if err == nil {
		err = s.writer.commitFrame(frame)
	}

	s.mutex.Lock()
	if err == nil {
		s.durableSequence.Store(frame.Sequence)
		s.spareBuffer = recycleBuffer(frame.Entries)
		log := s.writer.log
		s.needsCompaction = log.needsCompaction(urgentThresholds)
		s.requestSnapshotLocked()
		s.scheduleMaintenanceLocked(log.needsPadding(urgentThresholds), log.needsPadding(idleThresholds) || log.needsCompaction(idleThresholds))
	} else {
		s.recordFailureLocked(err)
		err = s.failure
	}
	s.mutex.Unlock()
	if flushDone != nil {
		close(flushDone)
	}
	return err
}
