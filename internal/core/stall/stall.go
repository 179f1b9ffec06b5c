// Package stall detects the intervals in which this process made no progress, as when it was paused
// or starved of processor time. It reads no clock: every method takes the caller's monotonic time.
package stall

import "time"

// Detector finds the stalls of one activity in the gaps between that activity's heartbeats. Each
// activity needs its own, because the heartbeats of another would hide its starvation. It is not
// safe for concurrent use.
type Detector struct {
	// MinGap is the shortest gap that contains a stall. ExpectedGap is the part of such a gap that is no stall.
	MinGap, ExpectedGap time.Duration
	// IsEnabled means that heartbeats are expected. While it is false, no gap contains a stall.
	IsEnabled bool

	heartbeatAt, totalStall time.Duration
}

// MeasureGap returns the time from the last heartbeat to now.
func (d *Detector) MeasureGap(now time.Duration) time.Duration { return now - d.heartbeatAt }

// MeasureStall returns the duration of the stall between the last heartbeat and now, or 0.
func (d *Detector) MeasureStall(now time.Duration) time.Duration {
	if gap := d.MeasureGap(now); d.IsEnabled && gap >= d.MinGap {
		return gap - d.ExpectedGap
	}
	return 0
}

// RecordHeartbeat returns the duration of the stall that ends at now, or 0.
func (d *Detector) RecordHeartbeat(now time.Duration) time.Duration {
	stall := d.MeasureStall(now)
	d.heartbeatAt, d.totalStall = now, d.totalStall+stall
	return stall
}

// GetTotalStall returns the total duration of the stalls before the last heartbeat.
func (d *Detector) GetTotalStall() time.Duration { return d.totalStall }

// GetActiveTime returns the time of the last heartbeat on a clock that omits the stalls.
func (d *Detector) GetActiveTime() time.Duration { return d.heartbeatAt - d.totalStall }
