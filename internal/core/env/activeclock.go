package env

import "time"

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

	isMonitoring bool
	// monitorEnd is a result of Now, and checkedAt a loop time.
	monitorEnd, checkedAt    time.Duration
	totalStall, longestStall time.Duration
}

// NewActiveClock returns an idle clock. awaitOutput must succeed once no frame waits for the disk.
func NewActiveClock(loop Loop, awaitOutput func(done func(error))) *ActiveClock {
	c := &ActiveClock{loop: loop, awaitOutput: awaitOutput}
	c.checkTask = NewTask(loop, func() { c.awaitOutput(c.finishCheck) })
	return c
}

// MonitorStalls makes the clock omit stalls until Now has advanced by duration.
func (c *ActiveClock) MonitorStalls(duration time.Duration) {
	c.monitorEnd = max(c.monitorEnd, c.Now()+duration)
	if !c.isMonitoring {
		c.isMonitoring, c.checkedAt = true, c.loop.Now()
		c.checkTask.Reschedule(activityCheckInterval)
	}
}

// Now returns the loop time without the stalls. It can decrease.
func (c *ActiveClock) Now() time.Duration {
	stall := c.measureStall()
	return c.loop.Now() - c.totalStall - stall - min(max(c.longestStall, stall), maxRecoveryTime)
}

func (c *ActiveClock) measureStall() time.Duration {
	if !c.isMonitoring {
		return 0
	}
	return max(0, c.loop.Now()-c.checkedAt-maxCheckGap)
}

func (c *ActiveClock) finishCheck(err error) {
	if stall := c.measureStall(); err == nil {
		c.checkedAt, c.totalStall, c.longestStall = c.loop.Now(), c.totalStall+stall, max(c.longestStall, stall)
	}
	if c.isMonitoring = err != nil || c.Now() < c.monitorEnd; c.isMonitoring {
		c.checkTask.Reschedule(activityCheckInterval)
	}
}
