package overlay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/ringdiff"
)

const (
	// pullStallTimeout is how long an unanswered query delays the pulls on other links.
	pullStallTimeout = 300 * time.Millisecond
	// digestHistorySize is the number of past ring digests that a host remembers.
	digestHistorySize = 256
)

// The tree is expected to deliver what a lazy summary describes, so its pull starts only after one of these delays.
const (
	// lazyFloodDelay applies if a flood waits for the pull, and has not arrived over another link.
	lazyFloodDelay = 25 * time.Millisecond
	// lazyQuietDelay counts from the last change or summary. It exceeds the time to the peer's next summary.
	lazyQuietDelay = 2 * lazySummaryInterval
	// maxLazyDelay counts from the first of a series of summaries that all had an unknown digest.
	maxLazyDelay = 30 * time.Second
)

// puller runs one pull at a time, so that a difference that several peers
// announce is transferred once.
type puller struct {
	*localHost
	links     *linkTable
	fetcher   *epochFetcher
	queues    *messageQueues
	observers *observerList
	// routeMessage receives the held messages whose pull is complete.
	routeMessage func(source *link, m *message)
	// isDuplicate reports whether a flood has been routed already.
	isDuplicate func(m *message) bool

	// waiting holds the links that have a nextPull, oldest first.
	waiting []*link
	// isDeferred postpones the pulls for which no message waits.
	isDeferred bool
	// latest is the link that carried the most recent query.
	latest *link
	task   *env.Task
	// digests is a circular buffer. The ring only grows, so it includes every
	// ring that has one of these digests.
	digests     [digestHistorySize]uint64
	digestIndex int
	changedAt   time.Duration
}

// pull is a state of the peer's replica that the local replica has to include.
type pull struct {
	hasGenesis bool
	flags      replica.Flags
	digest     uint64
	// isDigestUnknown means that the peer's ring has changed since digest.
	isDigestUnknown bool
	// session is nil until the first query.
	session *ringdiff.Session
	// held are the causal messages that depend on this state.
	held messageQueue

	// isLazy means that only lazy summaries, from createdAt to describedAt, have asked for the pull.
	isLazy                 bool
	createdAt, describedAt time.Duration
	// heldAt is when the first of held arrived.
	heldAt time.Duration
}

// pullState is what the local replica may lack of one peer's. If both pulls are
// nil, it includes everything that the peer has described on the link.
type pullState struct {
	hasPeerSummary bool
	// hasReportedConnected and hasReportedSynchronized record the messaging.Observer calls.
	hasReportedConnected, hasReportedSynchronized bool
	// activePull has an unanswered query, sent at queriedAt. nextPull follows it.
	activePull, nextPull *pull
	queriedAt            time.Duration
}

func (p *puller) recordDigest(digest uint64) {
	p.digestIndex = (p.digestIndex + 1) % digestHistorySize
	p.digests[p.digestIndex], p.changedAt = digest, p.environment.Now()
}

// requestPull returns the link's nextPull, which it creates if necessary.
func (p *puller) requestPull(l *link) *pull {
	if l.nextPull == nil {
		l.nextPull = &pull{createdAt: p.environment.Now()}
		p.waiting = append(p.waiting, l)
	}
	l.nextPull.isLazy = false
	p.task.ScheduleWithin(0)
	return l.nextPull
}

// holdMessage queues a causal message if l has an incomplete pull, and reports whether it has.
func (p *puller) holdMessage(l *link, m *message) bool {
	incomplete := cmp.Or(l.nextPull, l.activePull)
	if incomplete == nil {
		return false
	}
	p.countEvent("overlay.messages_held")
	if len(incomplete.held) == 0 {
		incomplete.heldAt = p.environment.Now()
	}
	p.queues.queueMessage(&incomplete.held, m)
	if incomplete.isLazy {
		incomplete.isLazy = m.Scope != 0
		p.task.ScheduleWithin(0)
	}
	return true
}

// computeLazyDeadline returns when the link's lazy nextPull starts.
func (p *puller) computeLazyDeadline(l *link) time.Duration {
	next := l.nextPull
	deadline := min(max(p.changedAt, next.describedAt)+lazyQuietDelay, next.createdAt+maxLazyDelay)
	for _, held := range p.queues.takeMessages(&next.held) {
		if !p.isDuplicate(held) {
			p.queues.queueMessage(&next.held, held)
			deadline = min(deadline, next.heldAt+lazyFloodDelay)
		}
	}
	return deadline
}

// cancelPull drops the pulls of a closed link, with the messages that they hold.
func (p *puller) cancelPull(l *link) {
	for _, canceled := range []*pull{l.activePull, l.nextPull} {
		if canceled != nil {
			p.countEvent("overlay.pulls_canceled")
			p.queues.takeMessages(&canceled.held)
			p.task.ScheduleWithin(0)
		}
	}
	l.activePull, l.nextPull = nil, nil
}

func (p *puller) handleSummary(l *link, body *summary) error {
	if err := p.checkCluster(l.peer.Name, body.Cluster); err != nil {
		return err
	}
	if body.Cluster == 0 && (l.peerCluster != 0 || body.Flags != 0 || len(body.Epochs) > 0 || body.Digest != 0) {
		return errors.New("the summary of a non-empty replica has no cluster ID")
	}
	l.hasPeerSummary, l.peerCluster = true, body.Cluster
	isLazy := body.IsLazy && (l.nextPull == nil || l.nextPull.isLazy)
	next := p.requestPull(l)
	next.isLazy, next.describedAt = isLazy, p.environment.Now()
	next.hasGenesis, next.flags, next.digest, next.isDigestUnknown = body.Cluster != 0, body.Flags, body.Digest, false
	if body.IsLazy {
		return p.fetcher.requireEpochs(l, body.Epochs, lazyEpochDelay)
	}
	return p.fetcher.requireEpochs(l, body.Epochs, 0)
}

// schedulePulls runs when a waiting pull may be able to start.
func (p *puller) schedulePulls() {
	if len(p.waiting) > 0 {
		p.task.ScheduleWithin(0)
	}
}

func (p *puller) needsRecords(target *pull) bool {
	if target.session != nil && target.session.IsComplete() {
		return false
	}
	return target.isDigestUnknown ||
		target.digest != 0 && target.digest != p.state.Ring().Digest() && !slices.Contains(p.digests[:], target.digest)
}

// startPulls completes the waiting pulls that need no query, and starts the
// oldest other one unless a pull is making progress. A pull follows its peer's epochs.
func (p *puller) startPulls() {
	for _, l := range p.waiting {
		if l.isClosed || l.activePull != nil || p.fetcher.lacksEpochs(l) {
			continue
		}
		needsQuery := p.needsRecords(l.nextPull)
		if needsQuery && p.isDeferred && len(l.nextPull.held) == 0 {
			continue
		}
		if needsQuery && l.nextPull.isLazy {
			if delay := p.computeLazyDeadline(l) - p.environment.Now(); delay > 0 {
				p.task.ScheduleWithin(delay)
				continue
			}
			p.countEvent("overlay.lazy_pulls")
			l.nextPull.isLazy = false
		}
		if latest := p.latest; latest != nil && latest.activePull != nil && needsQuery {
			if delay := latest.queriedAt + pullStallTimeout - p.environment.Now(); delay > 0 {
				p.task.ScheduleWithin(delay)
				continue
			}
			p.countEvent("overlay.pulls_stalled")
		}
		l.activePull, l.nextPull = l.nextPull, nil
		l.activePull.isLazy = false
		if err := p.advancePull(l); err != nil {
			p.links.refuseLink(l, err)
		}
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(l *link) bool { return l.isClosed || l.nextPull == nil })
}

// advancePull sends the next query of the link's activePull, or completes it.
func (p *puller) advancePull(l *link) error {
	active := l.activePull
	if !p.needsRecords(active) {
		return p.completePull(l)
	}
	if active.session == nil {
		p.countEvent("overlay.ring_comparisons")
		active.session = ringdiff.NewSession(p.state.Ring())
	}
	p.sendQuery(l, query{Ring: active.session.BuildQuery()})
	return nil
}

func (p *puller) sendQuery(l *link, body query) {
	l.queriedAt, p.latest = p.environment.Now(), l
	p.links.expiry.ScheduleWithin(answerTimeout)
	p.links.sendFrame(l, encodeFrame(frameQuery, body))
}

func (p *puller) completePull(l *link) error {
	completed := l.activePull
	if completed.flags != 0 {
		if err := p.state.SetFlags(completed.flags, l.id); err != nil {
			return err
		}
	}
	l.activePull = nil
	p.schedulePulls()
	p.observers.reportCompletedPull(l, completed)
	for _, held := range p.queues.takeMessages(&completed.held) {
		if !l.isClosed {
			p.routeMessage(l, held)
		}
	}
	return nil
}

func (p *puller) handleQuery(l *link, body *query) (err error) {
	if l.announcedCluster == 0 {
		return errors.New("a query precedes the summary that names the cluster")
	}
	var reply answer
	if body.NeedsEpochs {
		reply = p.fetcher.answerQuery(body)
	} else if reply.Ring, err = ringdiff.AnswerQuery(p.state.Ring(), body.Ring); err != nil {
		return err
	}
	p.links.sendFrame(l, encodeFrame(frameAnswer, reply))
	return nil
}

func (p *puller) handleAnswer(l *link, body *answer) error {
	active := l.activePull
	switch {
	case l.hasEpochQuery && (body.Genesis != nil || active == nil):
		return p.fetcher.handleAnswer(l, body)
	case body.Genesis != nil || active == nil:
		return errors.New("an answer arrived without a query")
	}
	err := p.state.MergeRecords(body.Ring.Records, l.id)
	if err == nil {
		err = active.session.AddUnresolved(body.Ring.Unresolved)
	}
	// An observer of the replica may have sent a message that evicted the link.
	if err != nil || l.isClosed {
		return err
	}
	return p.advancePull(l)
}
