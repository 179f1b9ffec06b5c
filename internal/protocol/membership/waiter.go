package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
)

// waiter is an operator command that waits for epochs or exports.
type waiter struct {
	isSatisfied func() bool
	done        func(isSatisfied bool)
	timer       env.Timer
}

// waitList holds the operator commands that wait for epochs or exports.
type waitList struct {
	*process

	waiters []*waiter
}

// waitUntil calls done once, in a later event, when isSatisfied is true or timeout has passed.
func (w *waitList) waitUntil(timeout time.Duration, isSatisfied func() bool, done func(isSatisfied bool)) {
	added := &waiter{isSatisfied: isSatisfied, done: done}
	added.timer = w.environment.AfterFunc(timeout, func() { w.finishWaiter(added, isSatisfied()) })
	w.waiters = append(w.waiters, added)
	w.scheduleWaiters()
}

func (w *waitList) scheduleWaiters() {
	if len(w.waiters) == 0 {
		return
	}
	w.environment.Post(func() {
		for _, pending := range slices.Clone(w.waiters) {
			if pending.isSatisfied() {
				pending.timer.Stop()
				w.finishWaiter(pending, true)
			}
		}
	})
}

func (w *waitList) finishWaiter(finished *waiter, isSatisfied bool) {
	w.waiters = slices.DeleteFunc(w.waiters, func(other *waiter) bool { return other == finished })
	finished.done(isSatisfied)
}
