package history

import (
	"time"

	"ringlet/internal/platform/wakeup"
)

// A search pauses for searchPause after each searchSlice of work. A goroutine that only
// yields keeps its processor from polling the sockets on which requests arrive.
const searchSlice, searchPause = 500 * time.Microsecond, 50 * time.Microsecond

// clock is the history's access to time, which the simulator replaces.
type clock interface {
	// readWallTime may step in both directions.
	readWallTime() time.Time
	// startTimer runs work, which may block, after delay.
	startTimer(delay time.Duration, work func()) wakeup.Timer
	// computeWriteDelay returns the time from an event to the write of its batch.
	computeWriteDelay() time.Duration
	// paceSearch implements timeline.Host.Yield.
	paceSearch()
}

type systemClock struct {
	// sliceStart needs no mutex, because one search runs at a time.
	sliceStart time.Time
}

func (*systemClock) readWallTime() time.Time { return time.Now().Round(0) }

func (*systemClock) startTimer(delay time.Duration, work func()) wakeup.Timer {
	return wakeup.AfterFunc(delay, func() { go work() })
}

func (*systemClock) computeWriteDelay() time.Duration { return computeWriteDelay() }

func (c *systemClock) paceSearch() {
	if time.Since(c.sliceStart) >= searchSlice {
		time.Sleep(searchPause)
		c.sliceStart = time.Now()
	}
}
