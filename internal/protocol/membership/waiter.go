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

// waitUntil calls done once, in a later event, when isSatisfied is true or timeout has passed.
func (m *Membership) waitUntil(timeout time.Duration, isSatisfied func() bool, done func(isSatisfied bool)) {
	added := &waiter{isSatisfied: isSatisfied, done: done}
	added.timer = m.environment.AfterFunc(timeout, func() { m.finishWaiter(added, isSatisfied()) })
	m.waiters = append(m.waiters, added)
	m.scheduleWaiters()
}

func (m *Membership) scheduleWaiters() {
	if len(m.waiters) == 0 {
		return
	}
	m.environment.Post(func() {
		for _, pending := range slices.Clone(m.waiters) {
			if pending.isSatisfied() {
				pending.timer.Stop()
				m.finishWaiter(pending, true)
			}
		}
	})
}

func (m *Membership) finishWaiter(finished *waiter, isSatisfied bool) {
	m.waiters = slices.DeleteFunc(m.waiters, func(other *waiter) bool { return other == finished })
	finished.done(isSatisfied)
}
