package env

import (
	"time"

	"ringlet/internal/core/stall"
)

const (
	activityCheckInterval = 100 * time.Millisecond
	// maxCheckGap is the part of the time between two successful checks that counts as active.
	maxCheckGap = 250 * time.Millisecond
	// maxRecoveryTime covers the redials and pulls that follow a stall.
	maxRecoveryTime = 5 * time.Second
)

// ActiveClock measures the timeouts after which a host acts on its peers' silence. It omits each
// stall, in which the process was paused or its disk held every frame. It omits the longest stall
// twice, up to maxRecoveryTime, so that the host can restore its links.
type ActiveClock struct {
	loop        Loop
	awaitOutput func(done func(error))
	checkTask   *Task

	// stalls has a heartbeat for each successful check.
	stalls stall.Detector
	// monitorEnd is a result of Now.
	monitorEnd, longestStall time.Duration
}

// NewActiveClock returns an idle clock. awaitOutput must succeed once no frame waits for the disk.
func NewActiveClock(loop Loop, awaitOutput func(done func(error))) *ActiveClock {
	c := &ActiveClock{loop: loop, awaitOutput: awaitOutput, stalls: stall.Detector{MinGap: maxCheckGap, ExpectedGap: maxCheckGap}}
	c.checkTask = NewTask(loop, func() { c.awaitOutput(c.finishCheck) })
	return c
}

// MonitorStalls makes the clock omit stalls until Now has advanced by duration.
func (c *ActiveClock) MonitorStalls(duration time.Duration) {
	c.monitorEnd = max(c.monitorEnd, c.Now()+duration)
	if !c.stalls.IsEnabled {
		c.stalls.RecordHeartbeat(c.loop.Now())
		c.stalls.IsEnabled = true
		c.checkTask.Reschedule(activityCheckInterval)
	}
}

// Now returns the loop time without the stalls. It can decrease.
func (c *ActiveClock) Now() time.Duration {
	now := c.loop.Now()
	current := c.stalls.MeasureStall(now)
	return now - c.stalls.GetTotalStall() - current - min(max(c.longestStall, current), maxRecoveryTime)
}

func (c *ActiveClock) finishCheck(err error) {
	if err == nil {
		c.longestStall = max(c.longestStall, c.stalls.RecordHeartbeat(c.loop.Now()))
	}
	c.stalls.IsEnabled = err != nil || c.Now() < c.monitorEnd
	if c.stalls.IsEnabled {
		c.checkTask.Reschedule(activityCheckInterval)
	}
}
