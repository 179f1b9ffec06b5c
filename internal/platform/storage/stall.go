package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// StallTimeout is the duration of a disk operation after which the store counts
// as failed until the operation returns.
const StallTimeout = 1500 * time.Millisecond

// ErrStalled reports a write or sync that has neither succeeded nor failed in time.
var ErrStalled = errors.New("the disk does not respond")

// operationTimer measures the running operation of a series that never overlaps.
type operationTimer struct {
	origin time.Time
	// startTime is a result of readClock, or 0 between operations.
	startTime atomic.Int64
}

// readClock returns a positive monotonic time.
func (t *operationTimer) readClock() int64 { return int64(time.Since(t.origin)) + 1 }

func (t *operationTimer) start() { t.startTime.Store(t.readClock()) }
func (t *operationTimer) stop()  { t.startTime.Store(0) }

// getElapsed returns 0 between operations.
func (t *operationTimer) getElapsed() time.Duration {
	now := t.readClock()
	if startTime := t.startTime.Load(); startTime != 0 {
		return time.Duration(now - startTime)
	}
	return 0
}

func (s *Store) checkStall() error {
	if elapsed := max(s.writerTimer.getElapsed(), s.markerSyncTimer.getElapsed()); elapsed >= StallTimeout {
		return s.newStallError(elapsed)
	}
	return nil
}

func (s *Store) newStallError(elapsed time.Duration) error {
	return fmt.Errorf("storage: cannot save state in %s: %w: no write has completed for %s",
		s.writer.dataDirectory, ErrStalled, elapsed.Round(time.Millisecond))
}

// waitForDisk returns nil when done is closed, and ErrStalled at deadline or if the store is stalled.
func (s *Store) waitForDisk(done <-chan struct{}, deadline time.Time) error {
	if err := s.checkStall(); err != nil {
		return err
	}
	timeout := time.Until(deadline)
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-done:
		return nil
	case <-timer.C:
		return s.newStallError(max(timeout, s.writerTimer.getElapsed(), s.markerSyncTimer.getElapsed()))
	}
}
