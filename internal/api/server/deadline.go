package server

import (
	"errors"
	"os"
	"time"
)

// lazyDeadline is a read or write deadline that changes its socket's timer only to make
// it earlier, or when it fires. fasthttp sets three deadlines for each request.
type lazyDeadline struct {
	setOnSocket func(time.Time) error
	// applied is zero, or not after requested. A zero deadline is none.
	requested, applied time.Time
}

func (d *lazyDeadline) setDeadline(deadline time.Time) error {
	d.requested = deadline
	if deadline.IsZero() || (!d.applied.IsZero() && !deadline.Before(d.applied)) {
		return nil
	}
	d.applied = deadline
	return d.setOnSocket(deadline)
}

// extendAfterTimeout reports whether the operation that failed with err must be repeated: an earlier
// deadline than the requested one has expired, or the socket has readyEvent. A deadline limits the wait
// for the caller, so it does not count the time for which the process was paused or starved.
func (d *lazyDeadline) extendAfterTimeout(err error, poller *socketPoller, readyEvent int16) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	if poller.pollEvents()&readyEvent != 0 {
		d.requested = time.Now().Add(transferTimeout)
	} else if d.applied.Equal(d.requested) {
		return false
	}
	d.applied = d.requested
	return d.setOnSocket(d.applied) == nil
}
