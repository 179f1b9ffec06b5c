package storage

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ringlet/internal/platform/wakeup"
)

// Maintenance is the I/O that no caller waits for: flushing buffered entries,
// extending the padding and compacting the log. It delays the commits that it
// overlaps, so it has two thresholds. See journal/local-path.md.
type thresholds struct {
	// flushSize is the size at which buffered entries are written without a call to Sync.
	flushSize int
	// paddingPercent is the share of a new file's padding below which the log is extended.
	paddingPercent int
	// compactionSize is the log length below which no snapshot is requested.
	compactionSize int
}

var (
	// urgentThresholds apply under any load.
	urgentThresholds = thresholds{flushSize: 128 << 10, paddingPercent: 25, compactionSize: 1 << 20}
	// idleThresholds leave enough margin for a deploy and its gossip.
	idleThresholds = thresholds{flushSize: 16 << 10, paddingPercent: 150, compactionSize: 512 << 10}
)

const (
	// idleInterval is the minimum time over which the load is measured.
	idleInterval = 500 * time.Millisecond
	// maxIdleBytes is the most that an idle store appends in that time.
	maxIdleBytes = 8 << 10
	// After a failed write of the mirror, a snapshot creates it again. Consecutive failures double the delay.
	minMirrorRetryDelay = time.Second
	maxMirrorRetryDelay = 30 * time.Second
)

// scheduleMaintenanceLocked starts urgent maintenance, or else notifies RunIdleMaintenance.
func (s *Store) scheduleMaintenanceLocked(isUrgent, isDueWhenIdle bool) {
	switch {
	case isUrgent && !s.isMaintenanceScheduled:
		s.isMaintenanceScheduled = true
		go s.runMaintenance(urgentThresholds)
	case isDueWhenIdle:
		wakeup.SendSignal(s.idleRequests)
	}
}

// RunIdleMaintenance does maintenance early, between bursts, until ctx ends. It
// has no timer while nothing is due.
func (s *Store) RunIdleMaintenance(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.restoreMirrors(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.idleRequests:
		}
		if s.waitUntilIdle(ctx) {
			s.runMaintenance(idleThresholds)
		}
	}
}

// restoreMirrors runs until ctx ends. Without a mirror, the next start could not tell a restart from a restored disk.
func (s *Store) restoreMirrors(ctx context.Context) {
	var delay time.Duration
	for {
		retriedAt := time.Now()
		select {
		case <-ctx.Done():
			return
		case <-s.writer.mirrorFailures:
		}
		if delay = min(2*delay, maxMirrorRetryDelay); delay == 0 || time.Since(retriedAt) > maxMirrorRetryDelay {
			delay = minMirrorRetryDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		s.mutex.Lock()
		s.needsMirror = true
		s.requestSnapshotLocked()
		s.mutex.Unlock()
	}
}

func (s *Store) waitUntilIdle(ctx context.Context) bool {
	for {
		previousBytes := s.appendedBytes.Load()
		// Gossip reaches all hosts at once. The jitter spreads their writes to shared storage.
		select {
		case <-ctx.Done():
			return false
		case <-time.After(idleInterval + rand.N(2*idleInterval)):
		}
		if s.appendedBytes.Load()-previousBytes <= maxIdleBytes {
			return true
		}
	}
}

func (s *Store) runMaintenance(limits thresholds) {
	s.acquireWriter()
	defer s.releaseWriter()
	s.mutex.Lock()
	s.isMaintenanceScheduled = false
	needsFlush, err := len(s.pending) >= limits.flushSize, s.failure
	s.mutex.Unlock()
	if err != nil {
		return
	}
	if needsFlush {
		err = s.flushPending()
	}
	if err == nil && s.writer.log.needsPadding(limits) {
		err = s.writer.extendLog()
	}
	if err != nil {
		s.writer.Logger.Error("a background write failed", "error", s.recordFailure(err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.needsCompaction = s.writer.log.needsCompaction(limits)
	s.requestSnapshotLocked()
}
