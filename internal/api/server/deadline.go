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

// extendAfterTimeout reports whether err is the timeout of an earlier deadline than
// the requested one. If so, the operation must be repeated.
func (d *lazyDeadline) extendAfterTimeout(err error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) || d.applied.Equal(d.requested) {
		return false
	}
	d.applied = d.requested
	return d.setOnSocket(d.applied) == nil
}
