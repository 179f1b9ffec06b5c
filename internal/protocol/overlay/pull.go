package overlay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/ringdiff"
)

const (
	// pullStallTimeout is how long an unanswered query delays the pulls on other links.
	pullStallTimeout = 300 * time.Millisecond
	// backgroundStallTimeout applies instead to a pull for which no message waits. On busy
	// hosts a large answer outlasts pullStallTimeout, and each further pull would fetch it again.
	backgroundStallTimeout = 2 * time.Second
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
	audits    *auditor
	queues    *messageQueues
	observers *observerList
	// routeMessage receives the held messages whose pull is complete.
	routeMessage func(source *link, m *message)
	// isDuplicate reports whether a flood has been routed already.
	isDuplicate func(m *message) bool

	// waiting holds the links that have a nextPull, oldest first.
	waiting []*link
	// isDeferred postpones the pulls for which no message waits, and with defersHeldMessages all.
	isDeferred, defersHeldMessages bool
	// latest is the link that carried the most recent query.
	latest *link
	task   *env.Task
	// digests is a circular buffer. The ring only grows, so it includes every
	// ring that has one of these digests.
	digests     [digestHistorySize]uint64
	digestIndex int
	changedAt   time.Duration
	// changedCount counts the records that have changed the ring.
	changedCount int
}

// pull is a state of the peer's replica that the local replica has to include.
type pull struct {
	hasGenesis bool
	flags      replica.Flags
	digest     uint64
	// isDigestUnknown means that the peer's ring has changed since digest.
	isDigestUnknown bool
	vectorSum       uint64
	// pushedVector holds the entries of the pushes that have followed the summary.
	pushedVector ring.Vector
	// needsHashes means that a held message must not rely on the version vector.
	needsHashes bool
	// The sessions are nil until their first queries. That by vector precedes that by hash.
	vectorSession *vectorSession
	session       *ringdiff.Session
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

func (p *puller) recordChange(change replica.Change) {
	if change.Vector == nil {
		p.digestIndex = (p.digestIndex + 1) % digestHistorySize
		p.digests[p.digestIndex], p.changedAt = p.state.Ring().Digest(), p.environment.Now()
		p.changedCount += len(change.Changed)
	}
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
	needsHashes := m.Kind.NeedsHashes() || p.state.HasUnreleasedClosure()
	if needsHashes && l.isUnaudited && (incomplete == nil || incomplete.digest == 0) {
		incomplete = p.requestPull(l)
		incomplete.isDigestUnknown = true
	}
	if incomplete == nil {
		return false
	}
	incomplete.needsHashes = incomplete.needsHashes || needsHashes
	p.countEvent("overlay.messages_held")
	if len(incomplete.held) == 0 {
		incomplete.heldAt = p.environment.Now()
	}
	p.queues.queueMessage(&incomplete.held, m)
	incomplete.isLazy = incomplete.isLazy && m.Scope != 0
	p.schedulePulls()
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
	next.isLazy, next.describedAt, next.vectorSum = isLazy, p.environment.Now(), body.VectorSum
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

// hasRing reports whether hashes show that the local ring includes that of target.
func (p *puller) hasRing(target *pull) bool {
	if target.session != nil {
		return target.session.IsComplete()
	}
	isKnown := target.digest == 0 || target.digest == p.state.Ring().Digest() || slices.Contains(p.digests[:], target.digest)
	return isKnown && !target.isDigestUnknown
}

// needsVectorQuery reports whether the next step of target is a query by vector. Once
// started, a session runs to its end, because its peerVector may exceed the summary's.
func (p *puller) needsVectorQuery(target *pull) bool {
	if target.vectorSession != nil {
		return !target.vectorSession.isComplete
	}
	if target.session != nil || p.state.Ring().HasMoreWritersThan(maxVectorLength) {
		return false
	}
	return !p.hasRing(target) || (target.vectorSum != 0 && target.vectorSum > p.state.Ring().SumVector())
}

// needsHashQuery applies if needsVectorQuery is false.
func (p *puller) needsHashQuery(target *pull) bool {
	switch byVector := target.vectorSession; {
	case byVector != nil && byVector.omitsRecords:
		return target.session == nil || !target.session.IsComplete()
	case byVector != nil && !target.needsHashes:
		return false
	default:
		return !p.hasRing(target)
	}
}

// startPulls completes the waiting pulls that need no query, and starts the
// oldest other one unless a pull is making progress. A pull follows its peer's epochs.
func (p *puller) startPulls() {
	for _, l := range p.waiting {
		if l.isClosed || l.activePull != nil || p.fetcher.lacksEpochs(l) {
			continue
		}
		needsQuery := p.needsVectorQuery(l.nextPull) || p.needsHashQuery(l.nextPull)
		if needsQuery && p.isDeferred && (p.defersHeldMessages || len(l.nextPull.held) == 0) {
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
			timeout := backgroundStallTimeout
			if len(l.nextPull.held) > 0 {
				timeout = pullStallTimeout
			}
			if delay := latest.queriedAt + timeout - p.environment.Now(); delay > 0 {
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
	switch active := l.activePull; {
	case p.needsVectorQuery(active):
		if active.vectorSession == nil {
			p.countEvent("overlay.vector_pulls")
			active.vectorSession = newVectorSession(p.fetcher.epochs, l)
		}
		p.sendQuery(l, active.vectorSession.buildQuery())
	case p.needsHashQuery(active):
		if active.session == nil {
			p.countEvent("overlay.ring_comparisons")
			active.session = ringdiff.NewSession(p.state.Ring())
		}
		p.sendQuery(l, query{Ring: active.session.BuildQuery()})
	default:
		return p.completePull(l)
	}
	return nil
}

// acceptVector applies the entries of a push, once the ring includes all that l has described.
func (p *puller) acceptVector(l *link, vector ring.Vector) {
	if incomplete := cmp.Or(l.nextPull, l.activePull); incomplete != nil {
		incomplete.pushedVector = append(incomplete.pushedVector, vector...)
	} else if !l.isClosed {
		p.state.AdvanceVector(vector, l.id)
	}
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
	if completed.vectorSession != nil {
		p.state.AdvanceVector(completed.vectorSession.peerVector, l.id)
	}
	p.state.AdvanceVector(completed.pushedVector, l.id)
	if completed.digest != 0 || completed.isDigestUnknown {
		p.audits.recordPull(l, p.hasRing(completed))
	}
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
	switch {
	case body.NeedsEpochs:
		reply = p.fetcher.answerQuery(body)
	case body.Vector != nil:
		reply, err = answerVectorQuery(p.fetcher.epochs, l, body)
	case body.OmitsRecords:
		reply.Ring, err = ringdiff.AnswerWithHashes(p.state.Ring(), body.Ring)
	default:
		reply.Ring, err = ringdiff.AnswerQuery(p.state.Ring(), body.Ring)
	}
	if err != nil {
		return err
	}
	reply.IsAudit = body.IsAudit
	p.links.sendFrame(l, encodeFrame(frameAnswer, reply))
	return nil
}

func (p *puller) handleAnswer(l *link, body *answer) error {
	active := l.activePull
	switch {
	case body.IsAudit:
	case l.hasEpochQuery && (body.Genesis != nil || active == nil):
		return p.fetcher.handleAnswer(l, body)
	case body.Genesis != nil || active == nil:
		return errors.New("an answer arrived without a query")
	}
	err := p.mergePulledRecords(l, body.Ring.Records)
	switch {
	case err != nil || l.isClosed: // An observer of the replica may have sent a message that evicted the link.
		return err
	case body.IsAudit:
		return p.audits.handleAnswer(l, body)
	case active.session != nil:
		err = active.session.AddUnresolved(body.Ring.Unresolved)
	default:
		err = active.vectorSession.recordAnswer(body)
	}
	if err != nil {
		return err
	}
	return p.advancePull(l)
}

func (p *puller) mergePulledRecords(l *link, records ring.Records) error {
	previousCount := p.changedCount
	err := p.state.MergeRecords(records, l.id)
	p.environment.Counters["overlay.records_pulled"] += uint64(len(records))
	p.environment.Counters["overlay.new_records_pulled"] += uint64(min(len(records), p.changedCount-previousCount))
	return err
}
