package daemon

import (
	"time"

	"ringlet/internal/api"
	"ringlet/internal/runtime/savedstate"
)

// queryTimeout is reached only if the event loop is blocked.
const queryTimeout = 10 * time.Second

// awaitLoop runs start on the event loop and waits until it calls done, which it
// must do at most once.
func awaitLoop[Result any](i *instance, timeout time.Duration, start func(done func(Result, error))) (Result, error) {
	var result, zero Result
	finished := make(chan error, 1)
	i.loop.Post(func() {
		start(func(value Result, err error) {
			result = value
			finished <- err
		})
	})
	select {
	case err := <-finished:
		return result, err
	case <-i.loop.Stopped():
		return zero, savedstate.ErrClosed
	case <-time.After(timeout):
		return zero, api.NewError(api.NotReady, "the request did not complete within %s and may still take effect; check the host's load and retry", timeout)
	}
}

// queryLoop returns the result of read, which runs on the event loop. It works
// while the disk has failed.
func queryLoop[Result any](i *instance, read func() Result) (Result, error) {
	return awaitLoop(i, queryTimeout, func(done func(Result, error)) { done(read(), nil) })
}

// runOperation is awaitLoop for an operation that changes state. It reports
// success only once the log is durable up to the barrier.
func runOperation[Result any](i *instance, start func(done func(Result, error))) (Result, error) {
	var barrier uint64
	result, err := awaitLoop(i, api.OperationTimeout, func(done func(Result, error)) {
		if err := i.store.Err(); err != nil {
			var zero Result
			done(zero, savedstate.ConvertError(err))
			return
		}
		start(func(value Result, err error) {
			barrier = i.environment.Log.Barrier()
			done(value, err)
		})
	})
	if err != nil {
		return result, err
	}
	return result, savedstate.ConvertError(i.store.SyncPromise(barrier))
}

// runInBackground runs work on another goroutine, and then done on the event loop.
func (i *instance) runInBackground(work, done func()) {
	i.goroutines.Go(func() {
		work()
		i.loop.Post(done)
	})
}
