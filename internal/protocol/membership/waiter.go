package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// maxAwaitedRoundCount rounds replace a voter: one in progress, one that removes it, and one that follows.
const maxAwaitedRoundCount = 3

// waiter is an operator command that waits for epochs or exports.
type waiter struct {
	isSatisfied func() bool
	done        func(isSatisfied bool)
	timer       *env.Task
	timeout     time.Duration
	// An epoch of domains restarts the timer, as does a round that is running when it expires, up to restartCount times.
	domains      []hostid.Domain
	restartCount int
}

// waitList holds the operator commands that wait for epochs or exports.
type waitList struct {
	*process
	domains *domainTable

	waiters []*waiter
}

// waitUntil calls done once, in a later event, when isSatisfied is true or timeout has passed.
func (w *waitList) waitUntil(timeout time.Duration, isSatisfied func() bool, done func(isSatisfied bool)) {
	w.waitForRounds(nil, timeout, isSatisfied, done)
}

// waitForRounds is waitUntil with a timeout for each round in the domains of epochs, because a round lasts as long as its slowest host needs.
func (w *waitList) waitForRounds(epochs []*epoch.Epoch, timeout time.Duration, isSatisfied func() bool, done func(isSatisfied bool)) {
	added := &waiter{isSatisfied: isSatisfied, done: done, timeout: timeout, restartCount: maxAwaitedRoundCount * len(epochs)}
	for _, newest := range epochs {
		added.domains = append(added.domains, newest.Domain)
	}
	added.timer = env.NewTask(w.environment.Loop, func() { w.handleTimeout(added) })
	added.timer.Reschedule(timeout)
	w.waiters = append(w.waiters, added)
	w.scheduleWaiters()
}

func (w *waitList) handleTimeout(pending *waiter) {
	hasRunningRound := func(id hostid.Domain) bool {
		rounds := w.domains.getDomain(id).scheduler
		expiry := rounds.roundExpiry
		if rounds.pollCount > 0 && !rounds.isVoter() {
			// Only voters get the heartbeats and the proposal that follow a host's answer, and the epoch may cross a slow link.
			expiry += env.IdleTimeout
		}
		return w.environment.Now() < expiry && rounds.pollCount <= stalledPollCount
	}
	if isSatisfied := pending.isSatisfied(); isSatisfied || !slices.ContainsFunc(pending.domains, hasRunningRound) || !pending.restartTimer() {
		w.finishWaiter(pending, isSatisfied)
	}
}

func (w *waiter) restartTimer() (hasRestarted bool) {
	if w.restartCount == 0 {
		return false
	}
	w.restartCount--
	w.timer.Reschedule(w.timeout)
	return true
}

// recordEpoch follows each new epoch of domain.
func (w *waitList) recordEpoch(domain hostid.Domain) {
	for _, pending := range w.waiters {
		if slices.Contains(pending.domains, domain) {
			pending.restartTimer()
		}
	}
	w.scheduleWaiters()
}

func (w *waitList) scheduleWaiters() {
	if len(w.waiters) == 0 {
		return
	}
	w.environment.Post(func() {
		for _, pending := range slices.Clone(w.waiters) {
			if pending.isSatisfied() {
				pending.timer.Cancel()
				w.finishWaiter(pending, true)
			}
		}
	})
}

func (w *waitList) finishWaiter(finished *waiter, isSatisfied bool) {
	w.waiters = slices.DeleteFunc(w.waiters, func(other *waiter) bool { return other == finished })
	finished.done(isSatisfied)
}
