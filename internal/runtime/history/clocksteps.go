package history

import (
	"slices"
	"time"

	"ringlet/internal/protocol/timeline"
)

const (
	// stepTolerance is the change of the wall clock against the loop's that counts as a step. It exceeds a leap second.
	stepTolerance = 2 * time.Second
	// settledAge is the time without a step after which a later step no longer discredits a clock's past times.
	settledAge = time.Hour
	// maxSettingCount limits the settings that a clock can return to.
	maxSettingCount = 8
)

// clockSetting is the wall clock between two steps.
type clockSetting struct {
	// origin is the wall time of loop time 0.
	origin time.Time
	// since is the loop time of the first reading.
	since time.Duration
	// followsStep is false for the setting with which the process has started.
	followsStep bool
	// segments lists those that a step retracts, and that a return to this setting restores.
	segments []writtenSegment
}

type writtenSegment struct {
	timeline.Segment
	// end is the time up to which the segment has all events.
	end timeline.Time
}

// isMatching reports whether a reading with origin shows no step.
func (s *clockSetting) isMatching(origin time.Time) bool {
	return origin.Sub(s.origin).Abs() < stepTolerance
}

func (s *clockSetting) isSettled(loopTime time.Duration) bool { return loopTime-s.since >= settledAge }

// recordWrite follows a write at loopTime.
func (s *clockSetting) recordWrite(written writtenSegment, loopTime time.Duration) {
	s.segments = slices.DeleteFunc(s.segments, func(earlier writtenSegment) bool {
		return earlier.ID == written.ID || s.isSettled(loopTime)
	})
	s.segments = append(s.segments, written)
}

// changeSetting follows a step of the clock to origin. A step shows that one of two settings is wrong, and the
// later one is usually right. So it retracts what the earlier one may have misdated, until the clock returns to it.
func (r *Recorder) changeSetting(origin time.Time, loopTime time.Duration) {
	previous := r.setting
	r.Logger.Warn("the address history has a gap, because the clock has stepped", "step", origin.Sub(previous.origin).Round(time.Second))
	for index, segment := range previous.segments {
		end := min(segment.end, timeline.ConvertTime(origin.Add(loopTime)))
		if !previous.isSettled(loopTime) {
			end = segment.ID.Start - 1
		}
		r.appendEnd(&previous.segments[index], end)
	}
	r.setting = &clockSetting{origin: origin, since: loopTime, followsStep: true}
	if index := slices.IndexFunc(r.formerSettings, func(former *clockSetting) bool { return former.isMatching(origin) }); index >= 0 {
		r.setting = r.formerSettings[index]
		r.formerSettings = slices.Delete(r.formerSettings, index, index+1)
		for index, segment := range r.setting.segments {
			r.appendEnd(&r.setting.segments[index], segment.end)
		}
	}
	r.formerSettings = append(r.formerSettings[max(0, len(r.formerSettings)-maxSettingCount):], previous)
}

// appendEnd makes end the time up to which segment proves its events.
func (r *Recorder) appendEnd(segment *writtenSegment, end timeline.Time) {
	size, err := r.Store.Append(segment.ID, segment.Size, (&timeline.Batch{End: end}).Encode())
	if err == nil && size > segment.Size {
		segment.Size = size
	}
}
