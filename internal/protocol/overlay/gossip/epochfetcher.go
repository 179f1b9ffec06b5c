package gossip

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/overlay/link"
)

// lazyEpochDelay is how long the tree has to deliver an epoch of the host's own site that a lazy summary names.
const lazyEpochDelay = 100 * time.Millisecond

// firstStallTimeout replaces pullStallTimeout for a new host. Its answer has all member
// tables, so a second query adds to the load that delays the first.
const firstStallTimeout = 5 * time.Second

// epochFetcher fetches the genesis and the epochs that peers have named, from one
// peer at a time, and holds the messages that need them. It never waits for a ring.
type epochFetcher struct {
	*link.Host
	links  *peerTable
	epochs *epochExchange
	queues *link.MessageQueues
	// routeMessage receives the held messages whose epochs have arrived.
	routeMessage func(source *link.Link, m *link.Message)

	task *env.Task
	// waiting holds the links that have an epochsDueAt, oldest first.
	waiting []*peerLink
	// latest is the link that carried the most recent query.
	latest *peerLink
	firstFetch
}

// fetchState is what the local replica may lack of one peer's epochs.
type fetchState struct {
	// peerEpochs holds the newest epochs that the peer has named.
	peerEpochs    link.EpochNumbers
	heldForEpochs link.MessageQueue
	// epochsDueAt is when the link may carry a query.
	epochsDueAt time.Duration
	// hasEpochQuery means that the query sent at epochsQueriedAt is unanswered.
	hasEpochQuery   bool
	epochsQueriedAt time.Duration
}

// lacksEpochs reports whether the replica lacks the genesis or an epoch of the link's peer.
func (f *epochFetcher) lacksEpochs(l *peerLink) bool {
	return (l.PeerCluster != 0 && f.State.Genesis() == nil) || !f.HasEpochs(l.peerEpochs)
}

// requireEpochs fetches those of numbers from the link's peer that the replica still lacks after delay.
// A peer that cannot deliver them loses its link, which bounds peerEpochs.
func (f *epochFetcher) requireEpochs(l *peerLink, numbers link.EpochNumbers, delay time.Duration) {
	if l.peerEpochs == nil {
		l.peerEpochs = make(link.EpochNumbers)
	}
	for domain, number := range numbers {
		l.peerEpochs[domain] = max(l.peerEpochs[domain], number)
	}
	f.scheduleQuery(l, delay)
}

// scheduleQuery fetches the epochs that the link's peer has named, if the replica still lacks any after delay.
func (f *epochFetcher) scheduleQuery(l *peerLink, delay time.Duration) {
	if !f.lacksEpochs(l) {
		return
	}
	if !slices.Contains(f.waiting, l) {
		f.waiting, l.epochsDueAt = append(f.waiting, l), env.DistantFuture
	}
	l.epochsDueAt = min(l.epochsDueAt, f.Environment.Now()+delay)
	f.task.ScheduleWithin(delay)
}

// selectLazyDelay returns how long the tree has to deliver the epochs of a lazy summary. Those of other sites follow the waves.
func (f *epochFetcher) selectLazyDelay(numbers link.EpochNumbers) time.Duration {
	for domain, number := range numbers {
		if newest := f.State.Epoch(domain); newest == nil || (newest.Site == f.Self.Site && newest.Number < number) {
			return lazyEpochDelay
		}
	}
	return LazyPullDelay
}

// holdMessage queues a message that names an epoch which the replica lacks.
func (f *epochFetcher) holdMessage(l *peerLink, m *link.Message) {
	f.CountEvent("overlay.messages_held_for_epochs")
	f.endDeferral()
	f.queues.QueueMessage(&l.heldForEpochs, m)
	f.requireEpochs(l, m.Epochs, 0)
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
	f.waiting = slices.DeleteFunc(f.waiting, func(l *peerLink) bool {
		return len(l.heldForEpochs) == 0 && (l.IsClosed || !f.lacksEpochs(l))
	})
	now := f.Environment.Now()
	for _, l := range f.waiting {
		dueAt := l.epochsDueAt
		if latest := f.latest; latest != nil && latest.hasEpochQuery {
			dueAt = max(dueAt, latest.epochsQueriedAt+f.selectStallTimeout(latest))
		}
		switch {
		case l.hasEpochQuery || !f.lacksEpochs(l) || f.deferral.IsScheduled():
		case now < dueAt:
			f.task.ScheduleWithin(dueAt - now)
		default:
			f.CountEvent("overlay.epoch_queries")
			f.latest, l.hasEpochQuery, l.epochsQueriedAt = l, true, now
			f.links.ExpectAnswer()
			f.links.SendFrame(l.Link, link.EncodeFrame(link.FrameQuery, f.buildQuery()))
		}
	}
}

// selectStallTimeout returns how long the query on l delays those on other links.
func (f *epochFetcher) selectStallTimeout(l *peerLink) time.Duration {
	if f.State.Genesis() == nil || f.State.IsPartial() {
		return firstStallTimeout + f.links.EstimateTableTime(l.Link)
	}
	return pullStallTimeout
}

func (f *epochFetcher) releaseMessages(l *peerLink) {
	for _, held := range f.queues.TakeMessages(&l.heldForEpochs) {
		switch {
		case l.IsClosed:
		case f.HasEpochs(held.Epochs):
			f.routeMessage(l.Link, held)
		default:
			f.queues.QueueMessage(&l.heldForEpochs, held)
		}
	}
}

// cancelFetch drops the query and the held messages of a closed link.
func (f *epochFetcher) cancelFetch(l *peerLink) {
	f.queues.TakeMessages(&l.heldForEpochs)
	l.hasEpochQuery = false
	f.scheduleFetch()
}

func (f *epochFetcher) answerQuery(l *peerLink, body *Query) Answer {
	if tables := f.listSiteTables(l, body.Site); tables != nil {
		return Answer{Genesis: f.State.Genesis(), Epochs: f.epochs.listEpochUpdates(tables, body.Epochs), SiteFlags: f.State.Flags()}
	}
	return Answer{Genesis: f.State.Genesis(), Epochs: f.epochs.listEpochUpdates(f.State.AllEpochs(), body.Epochs)}
}

// handleAnswer stores the genesis and the epochs in one event, so that a
// founder does not mistake itself for a joiner in between.
func (f *epochFetcher) handleAnswer(l *peerLink, body *Answer) error {
	l.hasEpochQuery = false
	f.scheduleFetch()
	if body.SiteFlags != 0 {
		f.beginPartialReplica()
	}
	if err := f.State.StoreGenesis(body.Genesis, l.ID); err != nil || l.IsClosed {
		return err
	}
	if err := f.State.SetFlags(body.SiteFlags, l.ID); err != nil {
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
