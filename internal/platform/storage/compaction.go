package storage

import (
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// compactLog replaces the state file of a healthy store with one that starts at
// snapshot. It holds writerToken only to copy the tail: the snapshot's write, its
// sync, the rename and the deletion of the old file all overlap with Sync.
func (s *Store) compactLog(snapshot *Snapshot, predecessor *logFile, resolvedPath string) error {
	w := s.writer
	successor, err := w.createLogFile(predecessor.header, snapshot.state, logformat.Frame{})
	if err != nil {
		return err
	}
	mirror := w.createMirror(resolvedPath, predecessor.header, snapshot.state)
	if err = s.attachSuccessor(snapshot, predecessor, successor, mirror); err == nil {
		err = s.installSuccessor(successor)
	}
	if s.detachSuccessor(successor, err == nil) {
		w.closeSuperseded(predecessor.file, predecessor.header.StateID)
		return nil
	}
	w.discardFile(successor.frameFile)
	if err == nil {
		return statedir.ErrChanged
	}
	return err
}

// attachSuccessor appends the flushed part of snapshot's tail to successor and to
// mirror, and makes later frames go to them too. It takes ownership of mirror.
func (s *Store) attachSuccessor(snapshot *Snapshot, predecessor, successor *logFile, mirror *mirrorFile) error {
	s.acquireWriter()
	defer s.releaseWriter()
	w := s.writer
	tail, err := s.getFlushedTail(snapshot)
	if err == nil && w.log != predecessor {
		err = statedir.ErrChanged
	}
	if err == nil && len(tail.Entries) > 0 {
		err = successor.appendFrame(tail)
	}
	if err != nil {
		if mirror != nil {
			w.discardFile(mirror.frameFile)
		}
		return err
	}
	if err := w.installMirror(mirror, tail); err != nil {
		return s.recordFailure(err)
	}
	w.installMutex.Lock()
	defer w.installMutex.Unlock()
	w.successor = successor
	return nil
}

// getFlushedTail returns the entries after the cut that are already in the log.
// The caller holds writerToken.
func (s *Store) getFlushedTail(snapshot *Snapshot) (logformat.Frame, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot != snapshot {
		return logformat.Frame{}, errSnapshotInactive
	}
	flushedSize := len(snapshot.tail) - len(s.pending)
	return logformat.Frame{Sequence: s.durableSequence.Load(), Entries: snapshot.tail[:flushedSize]}, s.failure
}

// installSuccessor syncs the tail of successor and gives it its final name.
func (s *Store) installSuccessor(successor *logFile) error {
	if err := successor.file.SyncData(); err != nil {
		return err
	}
	// The kernel reports a write-back error to only one of two concurrent syncs,
	// so the result of a running flush must be known before the rename.
	s.acquireWriter()
	err := s.getFailure()
	if err == nil && !s.writer.areFilesLinked() {
		err = statedir.ErrChanged // The rename could replace another state.
	}
	s.releaseWriter()
	if err != nil {
		return err
	}

	w := s.writer
	w.installMutex.Lock()
	defer w.installMutex.Unlock()
	if w.successor != successor {
		return statedir.ErrChanged
	}
	if err := w.installLog(successor); err != nil {
		// It is unknown which of the two files a crash would leave.
		return s.recordFailure(err)
	}
	return nil
}

// detachSuccessor ends the writes to two files, and reports whether successor
// has become the log. It has not if a repair has replaced both files.
func (s *Store) detachSuccessor(successor *logFile, isInstalled bool) bool {
	s.acquireWriter()
	defer s.releaseWriter()
	w := s.writer
	w.installMutex.Lock()
	isPromoted := isInstalled && w.successor == successor
	w.successor = nil
	w.installMutex.Unlock()
	if isPromoted {
		w.log = successor
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.needsCompaction = w.log.needsCompaction(urgentThresholds)
	s.scheduleMaintenanceLocked(false, w.log.needsPadding(idleThresholds))
	return isPromoted
}
