package main

import (
	"sync"
	"time"
)

// committer batches requests into commits. A commit covers every request that is
// unanswered at its start, so the first commit to finish answers them.
type committer struct {
	// idleLanes holds the functions that each run one commit at a time.
	idleLanes []func()
	// overlapDelay is the age of the newest running commit at which another may start.
	overlapDelay time.Duration
	// isHedged repeats a slow commit even if no new request has arrived.
	isHedged bool
	// isSpinning keeps the processors from halting during the slice.
	isSpinning bool

	mutex                       sync.Mutex
	unanswered                  []func()
	answeredCount, coveredCount int
	lastStart                   time.Time
	stalls                      []stall
}

func (c *committer) submitRequest(answer func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unanswered = append(c.unanswered, answer)
	c.startCommitLocked()
}

func (c *committer) startCommitLocked() {
	submittedCount := c.answeredCount + len(c.unanswered)
	isRunning := c.coveredCount > c.answeredCount
	if len(c.unanswered) == 0 || len(c.idleLanes) == 0 || isRunning && time.Since(c.lastStart) < c.overlapDelay ||
		submittedCount == c.coveredCount && !c.isHedged {
		return
	}
	lane := c.idleLanes[len(c.idleLanes)-1]
	c.idleLanes, c.coveredCount, c.lastStart = c.idleLanes[:len(c.idleLanes)-1], submittedCount, time.Now()
	go func() {
		if c.isHedged {
			defer time.AfterFunc(c.overlapDelay, func() {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.startCommitLocked()
			}).Stop()
		}
		lane()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for ; c.answeredCount < submittedCount; c.answeredCount++ {
			c.unanswered[0]()
			c.unanswered = c.unanswered[1:]
		}
		c.idleLanes = append(c.idleLanes, lane)
		c.startCommitLocked()
	}()
}

func (c *committer) takeStalls() (stalls []stall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stalls, c.stalls = c.stalls, nil
	return stalls
}
