package simulator

import (
	"time"

	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

// requestDriver implements request.Driver for one process, all on its event loop.
type requestDriver struct {
	*clock.Loop
	disk *disk.Disk
}

func (d requestDriver) CheckStorage() error { return d.disk.Err() }

func (d requestDriver) Sync(sequence uint64, deadline time.Duration, done func(error)) {
	if d.disk.IsDurable(sequence) {
		done(nil)
		return
	}
	d.disk.Sync(sequence, d.limitWait(deadline, disk.ErrTimeout, done))
}

func (d requestDriver) Await(deadline time.Duration, start func(finish func()), done func(error)) {
	end := d.limitWait(deadline, request.ErrLoopTimeout, done)
	start(func() { end(nil) })
}

// limitWait returns a function that calls done, unless done has been called with timeoutErr at deadline.
func (d requestDriver) limitWait(deadline time.Duration, timeoutErr error, done func(error)) func(error) {
	hasTimedOut := false
	timer := d.AfterFunc(max(0, deadline-d.Now()), func() {
		hasTimedOut = true
		done(timeoutErr)
	})
	return func(err error) {
		if !hasTimedOut {
			timer.Stop()
			done(err)
		}
	}
}
