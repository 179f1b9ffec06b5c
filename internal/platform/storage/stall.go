package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ringlet/internal/core/stall"
	"ringlet/internal/platform/wakeup"
)

const (
	// StallTimeout is the duration of a disk operation after which the store counts
	// as failed until the operation returns.
	StallTimeout = 1500 * time.Millisecond
	// healthInterval is the time between MonitorHealth's checks of a busy or failed store.
	healthInterval = 100 * time.Millisecond
	// minPauseGap is the gap between two readings of a monitored timer that shows a pause of the process.
	minPauseGap = 3 * healthInterval
)

// ErrStalled reports a write or sync that has neither succeeded nor failed in time.
var ErrStalled = errors.New("timeout")

// operationTimer measures a series of disk operations that never overlap.
type operationTimer struct {
	mutex sync.Mutex
	// pauses has a heartbeat for each reading. It is enabled while MonitorHealth reads the timer every healthInterval.
	pauses    stall.Detector
	isRunning bool
	// startedAt is a result of readClockLocked. endedTime is the total duration of the ended operations.
	startedAt, endedTime time.Duration
}

func (t *operationTimer) beginOperation() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning, t.startedAt = true, t.readClockLocked()
}

func (t *operationTimer) endOperation() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endedTime += t.measureRunningTimeLocked()
	t.isRunning = false
}

// readClockLocked returns the time without the pauses of the process.
func (t *operationTimer) readClockLocked() time.Duration {
	t.pauses.RecordHeartbeat(wakeup.ReadClock())
	return t.pauses.GetActiveTime()
}

func (t *operationTimer) measureRunningTimeLocked() time.Duration {
	if !t.isRunning {
		return 0
	}
	return t.readClockLocked() - t.startedAt
}

// getDurations returns the duration of the running operation, or 0, and that of all operations.
func (t *operationTimer) getDurations() (running, total time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	running = t.measureRunningTimeLocked()
	return running, t.endedTime + running
}

func (s *Store) setMonitored(isMonitored bool) {
	for _, timer := range []*operationTimer{&s.writerTimer, &s.markerSyncTimer} {
		timer.mutex.Lock()
		timer.pauses.MinGap, timer.pauses.IsEnabled = minPauseGap, isMonitored
		timer.mutex.Unlock()
	}
}

func (s *Store) startTimer(timer *operationTimer) {
	timer.beginOperation()
	wakeup.SendSignal(s.healthChecks)
}

// GetWriteTime returns the total time spent in writing and syncing the log. Its
// increase across a call of Sync is the disk's share of that call's latency.
func (s *Store) GetWriteTime() time.Duration {
	_, total := s.writerTimer.getDurations()
	return total
}

// getRunningTime returns the age of the oldest running disk operation, or 0.
func (s *Store) getRunningTime() time.Duration {
	writeTime, _ := s.writerTimer.getDurations()
	markerSyncTime, _ := s.markerSyncTimer.getDurations()
	return max(writeTime, markerSyncTime)
}

func (s *Store) checkStall() error {
	if runningTime := s.getRunningTime(); runningTime >= s.stallTimeout {
		return s.newStallError("the disk has not completed a write for", runningTime)
	}
	return nil
}

func (s *Store) newStallError(cause string, duration time.Duration) error {
	return fmt.Errorf("storage: cannot save state in %s: %w: %s %s", s.writer.DataDirectory, ErrStalled, cause, duration.Round(time.Millisecond))
}

// waitForDisk returns nil when done is closed, and ErrStalled at deadline or if the store is stalled.
func (s *Store) waitForDisk(done <-chan struct{}, deadline time.Time) error {
	if err := s.checkStall(); err != nil {
		return err
	}
	wait := s.beginWait(deadline)
	expired := make(chan struct{})
	timer := wakeup.AfterFunc(wait.timeout, func() { close(expired) })
	defer timer.Stop()
	select {
	case <-done:
		return nil
	case <-expired:
		return s.explainTimeout(wait)
	}
}

// diskWait is the start of a wait for a flush.
type diskWait struct{ timeout, initialWriteTime time.Duration }

func (s *Store) beginWait(deadline time.Time) diskWait {
	return diskWait{timeout: max(0, time.Until(deadline)), initialWriteTime: s.GetWriteTime()}
}

func (s *Store) explainTimeout(wait diskWait) error {
	if diskTime := max(s.GetWriteTime()-wait.initialWriteTime, s.getRunningTime()); diskTime > wait.timeout/2 {
		return s.newStallError("the disk has not completed the write within", diskTime)
	}
	return s.newStallError("the disk is idle, but the process had no CPU time to start the write within", wait.timeout)
}

// MonitorHealth calls report with the result of Err each time that it changes
// between nil and an error, at most healthInterval late, until ctx ends. It has no
// timer while the store is idle, so a disk that hangs then is found by the next write.
func (s *Store) MonitorHealth(ctx context.Context, report func(error)) {
	s.setMonitored(true)
	defer s.setMonitored(false)
	isFailed := false
	for {
		if s.getRunningTime() == 0 && !isFailed {
			select {
			case <-ctx.Done():
				return
			case <-s.healthChecks:
			}
		}
		if !wakeup.AwaitTick(ctx, healthInterval) {
			return
		}
		if err := s.Err(); isFailed != (err != nil) {
			isFailed = err != nil
			report(err)
		}
	}
}
