package storage

import (
	"context"
	"time"
)

// slowFlushTime is when the callers that wait for a flush begin to watch their own deadlines.
const slowFlushTime = 50 * time.Millisecond

// flushSignal announces the end of one flush. Its waiters share one timer, unless the flush is slow.
type flushSignal struct {
	done chan struct{}
	// doneOrSlow is closed with done, or slowFlushTime after the first waiter came.
	doneOrSlow <-chan struct{}
	cancel     context.CancelFunc
}

func (s *Store) newFlushSignal() *flushSignal {
	ctx, cancel := context.WithTimeout(context.Background(), slowFlushTime)
	if s.checkStall() != nil {
		cancel()
	}
	return &flushSignal{done: make(chan struct{}), doneOrSlow: ctx.Done(), cancel: cancel}
}

func (f *flushSignal) wakeWaiters() {
	close(f.done)
	f.cancel()
}

// waitForFlush is waitForDisk for the end of flush.
func (s *Store) waitForFlush(flush *flushSignal, deadline time.Time) error {
	if time.Until(deadline) > slowFlushTime {
		<-flush.doneOrSlow
	}
	select {
	case <-flush.done:
		return nil
	default:
		return s.waitForDisk(flush.done, deadline)
	}
}
