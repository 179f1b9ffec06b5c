package gossip

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/ringdiff"
)

const (
	// pullStallTimeout is how long an unanswered query delays the pulls on other links for which a message waits.
	// Any other pull waits for the answer or the end of that link, because it would fetch the same records again.
	pullStallTimeout = 300 * time.Millisecond
)

// The tree is expected to deliver what a lazy summary describes, so its pull starts only after one of these delays.
const (
	// LazyFloodDelay applies if a flood waits for the pull, and has not arrived over another link.
	LazyFloodDelay = 25 * time.Millisecond
	// LazyPullDelay counts from the last wave, change of the ring, or summary on the link. Overloaded
	// hosts are seconds apart, so only a difference between constant rings shows a loss.
	LazyPullDelay = env.IdleTimeout + 3*time.Second
)

// puller runs one pull at a time, so that a difference that several peers
// announce is transferred once.
type puller struct {
	*link.Host
	links     *peerTable
	fetcher   *epochFetcher
	waves     *waveRelay
	tree      *pushTree
	queues    *link.MessageQueues
	observers *link.ObserverList
	// routeMessage receives the held messages whose pull is complete.
	routeMessage func(source *link.Link, m *link.Message)
	// isDuplicate reports whether a flood has been routed already.
	isDuplicate func(m *link.Message) bool

	// waiting holds the links that have a nextPull, oldest first.
	waiting []*peerLink
	// isDeferred postpones the pulls for which no message waits, and with defersHeldMessages all.
	isDeferred, defersHeldMessages bool
	// latest is the link that carried the most recent query.
	latest *peerLink
	task   *env.Task
	// changedCount counts the records that have changed the ring, last at changedAt.
	changedCount int
	changedAt    time.Duration
}

// pull is a state of the peer's replica that the local replica has to include.
type pull struct {
	// isWhole means that the replica has a genesis, and that isWholeSource was true.
	isWhole bool
	flags   replica.Flags
	digest  uint64
	// isDigestUnknown means that the peer's ring has changed since digest.
	isDigestUnknown bool
	// head is a wave that the peer includes, and peerEnd the index of its History that it has described last.
	head    replica.WaveID
	peerEnd uint64
	// The sessions are nil until their first queries. Hashes follow a catchUp that lacks a base.
	catchUp *catchUp
	session *ringdiff.Session
	// held are the causal messages that depend on this state.
	held link.MessageQueue

	// isLazy means that only lazy summaries, the last at describedAt, have asked for the pull.
	isLazy      bool
	describedAt time.Duration
	// timeoutCount is how often LazyPullDelay has passed without the waves delivering the state. The first
	// time costs a catchUp. The second, if the digest is still unknown, trusts no checkpoint.
	timeoutCount int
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

// isPulling reports whether a pull is in progress, or waits only for its turn.
func (l *peerLink) isPulling() bool {
	return l.activePull != nil || (l.nextPull != nil && !l.nextPull.isLazy)
}

// requestPull returns the link's nextPull, which it creates if necessary.
func (p *puller) requestPull(l *peerLink) *pull {
	if l.nextPull == nil {
		l.nextPull = &pull{}
	}
	if !slices.Contains(p.waiting, l) {
		p.waiting = append(p.waiting, l)
	}
	l.nextPull.isLazy = false
	p.task.ScheduleWithin(0)
	return l.nextPull
}

// holdMessage queues a causal message if l has an incomplete pull, and reports whether it has.
func (p *puller) holdMessage(l *peerLink, m *link.Message) bool {
	incomplete := cmp.Or(l.nextPull, l.activePull)
	if incomplete == nil {
		return false
	}
	p.CountEvent("overlay.messages_held")
	p.fetcher.endDeferral()
	if len(incomplete.held) == 0 {
		incomplete.heldAt = p.Environment.Now()
	}
	p.queues.QueueMessage(&incomplete.held, m)
	incomplete.isLazy = incomplete.isLazy && m.Scope != 0
	p.fetcher.scheduleQuery(l, LazyFloodDelay)
	p.schedulePulls()
	return true
}

// computeLazyDeadline returns when the link's lazy nextPull starts.
func (p *puller) computeLazyDeadline(l *peerLink) time.Duration {
	next := l.nextPull
	deadline := max(next.describedAt, p.changedAt, p.waves.headAt) + LazyPullDelay
	if !l.Purpose.IsGossip() {
		deadline = env.DistantFuture
	}
	for _, held := range p.queues.TakeMessages(&next.held) {
		if !p.isDuplicate(held) {
			p.queues.QueueMessage(&next.held, held)
			deadline = min(deadline, next.heldAt+LazyFloodDelay)
		}
	}
	return deadline
}

// cancelPull drops the pulls of a closed link, with the messages that they hold.
func (p *puller) cancelPull(l *peerLink) {
	for _, canceled := range []*pull{l.activePull, l.nextPull} {
		if canceled != nil {
			p.CountEvent("overlay.pulls_canceled")
			p.queues.TakeMessages(&canceled.held)
			p.task.ScheduleWithin(0)
		}
	}
	l.activePull, l.nextPull = nil, nil
	p.waves.scheduleWave()
}

func (p *puller) handleSummary(l *peerLink, body *Summary) error {
	if err := p.CheckCluster(l.Peer.Name, body.Cluster); err != nil {
		return err
	}
	if body.Cluster == 0 && (l.PeerCluster != 0 || body.Flags != 0 || len(body.Epochs) > 0 || body.Digest != 0 || body.Head != 0) {
		return errors.New("the summary of a non-empty replica has no cluster ID")
	}
	l.hasPeerSummary, l.PeerCluster = true, body.Cluster
	p.waves.pushes.sendConfirmation(l)
	// No later wave would bring these.
	isBehind := body.Flags&^p.State.Flags() != 0 || (l == p.tree.parent && !p.State.History().Includes(body.Head))
	// Outside the gossip, only a causal message needs the peer's ring.
	isLazy := (body.IsLazy || !l.Purpose.IsGossip()) && !isBehind && (l.nextPull == nil || l.nextPull.isLazy)
	// A partial peer describes each page that it fetches, and sends a summary once it has all.
	isLazy = isLazy || (l.IsPeerPartial && l.hasReportedConnected && l != p.tree.parent && (l.nextPull == nil || l.nextPull.isLazy))
	next := p.requestPull(l)
	next.isLazy, next.describedAt, next.head, next.peerEnd = isLazy, p.Environment.Now(), body.Head, body.End
	next.isWhole, next.flags, next.digest, next.isDigestUnknown = body.Cluster != 0 && p.isWholeSource(l), body.Flags, body.Digest, false
	next.timeoutCount = 0
	l.peerHead, l.heldWaves = body.Head, nil
	var delay time.Duration
	if isLazy && body.IsLazy && l != p.tree.parent {
		delay = p.fetcher.selectLazyDelay(body.Epochs)
	}
	p.waves.handleSummary(l, body)
	p.fetcher.requireEpochs(l, body.Epochs, delay)
	return nil
}

// recordPeerEnd runs after a push that describes the peer's History up to peerEnd, unless that is 0.
func (p *puller) recordPeerEnd(l *peerLink, peerEnd uint64) {
	if incomplete := cmp.Or(l.nextPull, l.activePull); incomplete != nil {
		incomplete.peerEnd = max(incomplete.peerEnd, peerEnd)
	} else {
		l.addReceipt(peerEnd, p.State.History().End())
	}
}

// schedulePulls runs when a waiting pull may be able to start.
func (p *puller) schedulePulls() {
	if len(p.waiting) > 0 {
		p.task.ScheduleWithin(0)
	}
}

// needsQuery reports whether the local ring may lack a part of that of target.
func (p *puller) needsQuery(target *pull) bool {
	switch {
	case target.session != nil:
		return !target.session.IsComplete()
	case target.catchUp != nil:
		return !target.catchUp.isComplete
	default:
		return target.isDigestUnknown || !p.State.History().Includes(target.digest)
	}
}

// postponePull reports whether the link's nextPull waits for the tree's decision on that link. It makes the pull lazy
// if the link is outside the tree: a confirmed host that follows the waves needs no ring from a peer of the same tree.
func (p *puller) postponePull(l *peerLink) bool {
	next := l.nextPull
	if !l.Purpose.IsGossip() || len(next.held) > 0 || p.State.IsPartial() || next.flags&^p.State.Flags() != 0 ||
		(!l.hasReportedConnected && (!p.Boot.IsConfirmed() || p.waves.head == 0)) {
		return false
	}
	if !l.isClassified {
		return true
	}
	if l.isLazy && l != p.tree.parent && !l.peerNotice.IsChild {
		next.isLazy = true
		if !l.hasReportedConnected {
			p.task.ScheduleWithin(0)
			p.reportCompletedPull(l, next)
			return true
		}
	}
	return false
}

// startPulls completes the waiting pulls that need no query, and starts the
// oldest other one unless a pull is making progress. A pull follows its peer's epochs.
func (p *puller) startPulls() {
	// What the parent supplies needs no push to the parent.
	if index := slices.Index(p.waiting, p.tree.parent); index > 0 {
		p.waiting = slices.Insert(slices.Delete(p.waiting, index, index+1), 0, p.tree.parent)
	}
	for _, l := range p.waiting {
		if l.IsClosed || l.activePull != nil || p.fetcher.lacksEpochs(l) || p.fetcher.deferral.IsScheduled() {
			continue
		}
		needsQuery := p.needsQuery(l.nextPull)
		if needsQuery && p.isDeferred && (p.defersHeldMessages || len(l.nextPull.held) == 0) {
			continue
		}
		if needsQuery && p.postponePull(l) {
			continue
		}
		if needsQuery && l.nextPull.isLazy {
			deadline := p.computeLazyDeadline(l)
			if now := p.Environment.Now(); now < deadline {
				if deadline != env.DistantFuture {
					p.task.ScheduleWithin(deadline - now)
				}
				continue
			}
		}
		if latest := p.latest; latest != nil && latest.activePull != nil && needsQuery {
			if len(l.nextPull.held) == 0 {
				continue
			}
			if delay := latest.queriedAt + pullStallTimeout - p.Environment.Now(); delay > 0 {
				p.task.ScheduleWithin(delay)
				continue
			}
			p.CountEvent("overlay.pulls_stalled")
		}
		l.activePull, l.nextPull = l.nextPull, nil
		if needsQuery && l.activePull.isLazy {
			p.CountEvent("overlay.lazy_pulls")
			if len(l.activePull.held) == 0 {
				l.activePull.timeoutCount++
			}
		}
		l.activePull.isLazy = false
		if err := p.advancePull(l); err != nil {
			p.links.RefuseLink(l.Link, err)
		}
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(l *peerLink) bool { return l.IsClosed || l.nextPull == nil })
}

// advancePull sends the next query of the link's activePull, or completes it.
func (p *puller) advancePull(l *peerLink) error {
	active := l.activePull
	if !p.needsQuery(active) {
		return p.completePull(l)
	}
	if active.catchUp == nil && active.session == nil && active.timeoutCount < 2 && p.links.supportsWaves(l) {
		p.CountEvent("overlay.catch_ups")
		active.catchUp = newCatchUp(p.State.History(), active.head)
	}
	if active.catchUp != nil && !active.catchUp.lacksBase {
		p.sendQuery(l, active.catchUp.buildQuery(p.Host, l))
		return nil
	}
	if active.session == nil {
		p.CountEvent("overlay.ring_comparisons")
		active.session = ringdiff.NewSession(p.State.Ring())
	}
	p.sendQuery(l, Query{Ring: active.session.BuildQuery()})
	return nil
}

func (p *puller) sendQuery(l *peerLink, body Query) {
	l.queriedAt, p.latest = p.Environment.Now(), l
	p.links.ExpectAnswer()
	p.links.SendFrame(l.Link, link.EncodeFrame(link.FrameQuery, body))
}

func (p *puller) completePull(l *peerLink) error {
	completed := l.activePull
	if completed.flags != 0 {
		if err := p.State.SetFlags(completed.flags, l.ID); err != nil {
			return err
		}
	}
	l.activePull = nil
	p.State.RecordIncludedWave(completed.head)
	l.addReceipt(completed.peerEnd, p.State.History().End())
	if completed.timeoutCount == 1 && l.nextPull == nil && !p.State.History().Includes(completed.digest) {
		*p.requestPull(l) = pull{digest: completed.digest, isLazy: true, describedAt: p.Environment.Now(), timeoutCount: 1}
	}
	if err := p.waves.mergeHeldWaves(l); err != nil {
		return err
	}
	p.waves.scheduleWave()
	p.schedulePulls()
	p.reportCompletedPull(l, completed)
	for _, held := range p.queues.TakeMessages(&completed.held) {
		if !l.IsClosed {
			p.routeMessage(l.Link, held)
		}
	}
	return nil
}

func (p *puller) reportCompletedPull(l *peerLink, completed *pull) {
	isConnected, isSynchronized := l.Purpose.IsGossip() && !l.hasReportedConnected, completed.isWhole && !l.hasReportedSynchronized
	l.hasReportedConnected, l.hasReportedSynchronized = true, l.hasReportedSynchronized || isSynchronized
	p.observers.ReportPull(l.Peer, isConnected, isSynchronized)
}

func (p *puller) handleQuery(l *peerLink, body *Query) (err error) {
	if l.AnnouncedCluster == 0 {
		return errors.New("a query precedes the summary that names the cluster")
	}
	var reply Answer
	pageSize := remotePageSize
	if l.Peer.Site == p.Self.Site {
		pageSize = localPageSize
	}
	switch {
	case body.NeedsEpochs:
		reply = p.fetcher.answerQuery(l, body)
	case body.IsCatchUp:
		reply, err = answerCatchUp(p.fetcher.epochs, l, body, pageSize)
	case body.Vector != nil:
		reply, err = answerVectorQuery(p.fetcher.epochs, body, pageSize)
	default:
		reply.Ring, err = ringdiff.AnswerQuery(p.State.Ring(), body.Ring)
	}
	if err != nil {
		return err
	}
	reply.IsAudit = body.IsAudit
	p.links.SendFrame(l.Link, link.EncodeFrame(link.FrameAnswer, reply))
	return nil
}

func (p *puller) handleAnswer(l *peerLink, body *Answer) error {
	active := l.activePull
	switch {
	case l.hasEpochQuery && (body.Genesis != nil || active == nil):
		return p.fetcher.handleAnswer(l, body)
	case body.Genesis != nil || active == nil:
		return errors.New("an answer arrived without a query")
	}
	var err error
	previousCount := p.changedCount
	if active.session == nil {
		err = active.catchUp.mergeAnswer(p.State, l, body)
	} else if err = p.State.MergeRecords(body.Ring.Records, l.ID); err == nil {
		err = active.session.AddUnresolved(body.Ring.Unresolved)
	}
	p.Environment.Counters["overlay.records_pulled"] += uint64(len(body.Ring.Records))
	p.Environment.Counters["overlay.new_records_pulled"] += uint64(min(len(body.Ring.Records), p.changedCount-previousCount))
	// An observer of the replica may have sent a message that evicted the link.
	if err != nil || l.IsClosed {
		return err
	}
	return p.advancePull(l)
}
