package changecount

import (
	"time"

	"ringlet/internal/core/env"
)

// throttledTask runs batchDelay after it is scheduled, and at most once in each interval.
type throttledTask struct {
	loop env.Loop
	task *env.Task
	// earliestRunAt is one interval after the last run.
	earliestRunAt time.Duration
}

func newThrottledTask(loop env.Loop, interval time.Duration, callback func()) *throttledTask {
	t := &throttledTask{loop: loop, earliestRunAt: env.DistantPast}
	t.task = env.NewTask(loop, func() {
		t.earliestRunAt = loop.Now() + interval
		callback()
	})
	return t
}

func (t *throttledTask) scheduleRun() {
	t.task.ScheduleWithin(max(batchDelay, t.earliestRunAt-t.loop.Now()))
}
