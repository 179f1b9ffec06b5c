package storage

import (
	"iter"
	"time"

	"ringlet/internal/platform/wakeup"
)

// runBefore runs operation and reports whether it has returned by deadline. If not,
// operation continues in the background.
//
// A goroutine and a channel would do the same, but each of their two hand-offs wakes
// an idle thread, which adds a fifth to the latency of an allocation. iter.Pull
// switches goroutines on the calling thread. The iterator yields at most once, from
// the timer, and returns only after that yield has. See journal/sync-deadline.md.
func runBefore(deadline time.Time, operation func()) bool {
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		yielded := make(chan struct{})
		timer := wakeup.AfterFunc(time.Until(deadline), func() {
			go func() {
				yield(struct{}{})
				close(yielded)
			}()
		})
		operation()
		if !timer.Stop() {
			<-yielded
		}
	})
	_, hasExpired := next()
	if hasExpired {
		go stop() // It returns with operation.
	}
	return !hasExpired
}
