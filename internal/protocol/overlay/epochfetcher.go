package overlay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
)

// lazyEpochDelay is how long the tree has to deliver an epoch of the host's own site that a lazy summary names.
const lazyEpochDelay = 100 * time.Millisecond

// firstStallTimeout replaces pullStallTimeout for a host without a genesis. Its answer has all member
// tables, so a second query adds to the load that delays the first.
const firstStallTimeout = 5 * time.Second

// epochFetcher fetches the genesis and the epochs that peers have named, from one
// peer at a time, and holds the messages that need them. It never waits for a ring.
type epochFetcher struct {
	*localHost
	links  *linkTable
	epochs *epochExchange
	queues *messageQueues
	// routeMessage receives the held messages whose epochs have arrived.
	routeMessage func(source *link, m *message)

	task *env.Task
	// waiting holds the links that have an epochsDueAt, oldest first.
	waiting []*link
	// latest is the link that carried the most recent query.
	latest *link
}

// fetchState is what the local replica may lack of one peer's epochs.
type fetchState struct {
	// peerEpochs holds the newest epochs that the peer has named.
	peerEpochs    epochNumbers
	heldForEpochs messageQueue
	// epochsDueAt is when the link may carry a query.
	epochsDueAt time.Duration
	// hasEpochQuery means that the query sent at epochsQueriedAt is unanswered.
	hasEpochQuery   bool
	epochsQueriedAt time.Duration
}

// lacksEpochs reports whether the replica lacks the genesis or an epoch of the link's peer.
func (f *epochFetcher) lacksEpochs(l *link) bool {
	return (l.peerCluster != 0 && f.state.Genesis() == nil) || !f.hasEpochs(l.peerEpochs)
}

// requireEpochs fetches those of numbers from the link's peer that the replica still lacks after delay.
func (f *epochFetcher) requireEpochs(l *link, numbers epochNumbers, delay time.Duration) error {
	if l.peerEpochs == nil {
		l.peerEpochs = make(epochNumbers)
	}
	for domain, number := range numbers {
		l.peerEpochs[domain] = max(l.peerEpochs[domain], number)
	}
	if len(l.peerEpochs) > replica.MaxDomainCount {
		return fmt.Errorf("%d domains exceed the limit of %d", len(l.peerEpochs), replica.MaxDomainCount)
	}
	f.scheduleQuery(l, delay)
	return nil
}

// scheduleQuery fetches the epochs that the link's peer has named, if the replica still lacks any after delay.
func (f *epochFetcher) scheduleQuery(l *link, delay time.Duration) {
	if !f.lacksEpochs(l) {
		return
	}
	if !slices.Contains(f.waiting, l) {
		f.waiting, l.epochsDueAt = append(f.waiting, l), env.DistantFuture
	}
	l.epochsDueAt = min(l.epochsDueAt, f.environment.Now()+delay)
	f.task.ScheduleWithin(delay)
}

// selectLazyDelay returns how long the tree has to deliver the epochs of a lazy summary. Those of other sites follow the waves.
func (f *epochFetcher) selectLazyDelay(numbers epochNumbers) time.Duration {
	for domain, number := range numbers {
		if newest := f.state.Epoch(domain); newest == nil || (newest.Site == f.self.Site && newest.Number < number) {
			return lazyEpochDelay
		}
	}
	return lazyPullDelay
}

// holdMessage queues a message that names an epoch which the replica lacks.
func (f *epochFetcher) holdMessage(l *link, m *message) error {
	f.countEvent("overlay.messages_held_for_epochs")
	f.queues.queueMessage(&l.heldForEpochs, m)
	return f.requireEpochs(l, m.Epochs, 0)
}

// scheduleFetch runs when a waiting link may have become complete, or its turn may have come.
func (f *epochFetcher) scheduleFetch() {
	if len(f.waiting) > 0 {
		f.task.ScheduleWithin(0)
	}
}

func (f *epochFetcher) fetchEpochs() {
	for _, l := range f.waiting {
		f.releaseMessages(l)
	}
	f.waiting = slices.DeleteFunc(f.waiting, func(l *link) bool {
		return len(l.heldForEpochs) == 0 && (l.isClosed || !f.lacksEpochs(l))
	})
	now := f.environment.Now()
	for _, l := range f.waiting {
		dueAt := l.epochsDueAt
		if latest := f.latest; latest != nil && latest.hasEpochQuery {
			dueAt = max(dueAt, latest.epochsQueriedAt+f.selectStallTimeout(latest))
		}
		switch {
		case l.hasEpochQuery || !f.lacksEpochs(l):
		case now < dueAt:
			f.task.ScheduleWithin(dueAt - now)
		default:
			f.countEvent("overlay.epoch_queries")
			f.latest, l.hasEpochQuery, l.epochsQueriedAt = l, true, now
			f.links.expiry.ScheduleWithin(answerTimeout)
			f.links.sendFrame(l, encodeFrame(frameQuery, query{NeedsEpochs: true, Epochs: f.listEpochNumbers()}))
		}
	}
}

// selectStallTimeout returns how long the query on l delays those on other links.
func (f *epochFetcher) selectStallTimeout(l *link) time.Duration {
	if f.state.Genesis() == nil {
		return firstStallTimeout + f.links.estimateTableTime(l)
	}
	return pullStallTimeout
}

func (f *epochFetcher) releaseMessages(l *link) {
	for _, held := range f.queues.takeMessages(&l.heldForEpochs) {
		switch {
		case l.isClosed:
		case f.hasEpochs(held.Epochs):
			f.routeMessage(l, held)
		default:
			f.queues.queueMessage(&l.heldForEpochs, held)
		}
	}
}

// cancelFetch drops the query and the held messages of a closed link.
func (f *epochFetcher) cancelFetch(l *link) {
	f.queues.takeMessages(&l.heldForEpochs)
	l.hasEpochQuery = false
	f.scheduleFetch()
}

func (f *epochFetcher) answerQuery(body *query) answer {
	return answer{Genesis: f.state.Genesis(), Epochs: f.epochs.listEpochUpdates(body.Epochs)}
}

// handleAnswer stores the genesis and the epochs in one event, so that a
// founder does not mistake itself for a joiner in between.
func (f *epochFetcher) handleAnswer(l *link, body *answer) error {
	l.hasEpochQuery = false
	f.scheduleFetch()
	if err := f.state.StoreGenesis(body.Genesis, l.id); err != nil || l.isClosed {
		return err
	}
	if len(body.Epochs) == 0 && f.lacksEpochs(l) {
		return errors.New("the answer lacks the epochs that the peer announced")
	}
	for _, update := range body.Epochs {
		if err := f.epochs.applyEpochUpdate(l, update); err != nil {
			return err
		}
	}
	return nil
}
