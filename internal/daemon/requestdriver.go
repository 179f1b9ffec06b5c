package daemon

import (
	"errors"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/request"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/savedstate"
)

// shortageLifetime is how long a refusal shows that no space is in reach. It spaces the searches of CNI STATUS.
const shortageLifetime = 30 * time.Second

// requestDriver runs package request on the callers' goroutines, and counts its
// results. It implements request.Driver and request.Observer.
type requestDriver struct{ instance *instance }

func (i *instance) newRequestService() *request.Service {
	driver := requestDriver{i}
	return request.NewService(request.NewPath(i.node, driver), driver)
}

func (d requestDriver) Now() time.Duration { return d.instance.loop.Now() }

func (d requestDriver) CheckStorage() error { return savedstate.ConvertError(d.instance.store.Err()) }

func (d requestDriver) Sync(sequence uint64, deadline time.Duration, done func(error)) {
	done(d.instance.syncRequest(sequence, d.instance.loop.ToSystemTime(deadline)))
}

func (d requestDriver) Await(deadline time.Duration, start func(finish func()), done func(error)) {
	loop, finished := d.instance.loop, make(chan struct{})
	loop.Post(func() {
		if loop.Now() < deadline {
			start(func() { close(finished) })
		}
	})
	var err error
	select {
	case <-finished:
	case <-loop.Stopped():
		err = savedstate.ErrClosed
	case <-time.After(deadline - loop.Now()):
		if !wakeup.IsClosed(finished) {
			err = request.ErrLoopTimeout
		}
	}
	done(err)
}

func (d requestDriver) RecordAllocation(duration time.Duration, hasWaited bool, err error) {
	if errors.Is(err, allocator.ErrNoSpace) {
		d.instance.runtimes.shortageEnd.Store(int64(d.Now() + shortageLifetime))
	}
	d.instance.metrics.RecordAllocation(duration, hasWaited, view.ConvertRequestError(err))
}

func (d requestDriver) RecordRelease(id string, err error) {
	if err == nil {
		d.instance.store.Abandoned.RemoveAllocation(id)
	}
	d.instance.metrics.RecordRelease(err)
}
