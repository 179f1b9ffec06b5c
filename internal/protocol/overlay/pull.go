package overlay

import (
	"errors"
	"fmt"
	"maps"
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

// pullQueue runs one pull at a time, so that a difference that several peers
// announce is transferred once.
type pullQueue struct {
	// waiting holds the links that have a nextPull, oldest first.
	waiting []*link
	// latest is the link that carried the most recent query.
	latest *link
	task   *env.Task
	// digests is a circular buffer. The ring only grows, so it includes every
	// ring that has one of these digests.
	digests     [digestHistorySize]uint64
	digestIndex int
}

// pull is a state of the peer's replica that the local replica has to include.
type pull struct {
	hasGenesis bool
	flags      replica.Flags
	epochs     epochNumbers
	digest     uint64
	// isDigestUnknown means that the peer's ring has changed since digest.
	isDigestUnknown bool
	// session is nil until the genesis and the epochs are complete.
	session *ringdiff.Session
	// held are the causal messages that depend on this state.
	held messageQueue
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

func (q *pullQueue) recordDigest(digest uint64) {
	q.digestIndex = (q.digestIndex + 1) % digestHistorySize
	q.digests[q.digestIndex] = digest
}

func (p *pull) requireEpochs(numbers epochNumbers) error {
	maps.Copy(p.epochs, numbers)
	if len(p.epochs) > replica.MaxDomainCount {
		return fmt.Errorf("%d domains exceed the limit of %d", len(p.epochs), replica.MaxDomainCount)
	}
	return nil
}

// requestPull returns the link's nextPull, which it creates if necessary.
func (o *Overlay) requestPull(l *link) *pull {
	if l.nextPull == nil {
		l.nextPull = &pull{epochs: epochNumbers{}}
		o.pulls.waiting = append(o.pulls.waiting, l)
		o.pulls.task.ScheduleWithin(0)
	}
	return l.nextPull
}

// cancelPull drops the pulls of a closed link, with the messages that they hold.
func (o *Overlay) cancelPull(l *link) {
	for _, canceled := range []*pull{l.activePull, l.nextPull} {
		if canceled != nil {
			o.countEvent("overlay.pulls_canceled")
			o.router.takeMessages(&canceled.held)
			o.pulls.task.ScheduleWithin(0)
		}
	}
	l.activePull, l.nextPull = nil, nil
}

func (o *Overlay) handleSummary(l *link, body *summary) error {
	if err := o.checkCluster(l.peer.Name, body.Cluster); err != nil {
		return err
	}
	if body.Cluster == 0 && (l.peerCluster != 0 || body.Flags != 0 || len(body.Epochs) > 0 || body.Digest != 0) {
		return errors.New("the summary of a non-empty replica has no cluster ID")
	}
	l.hasPeerSummary, l.peerCluster = true, body.Cluster
	next := o.requestPull(l)
	next.hasGenesis, next.flags, next.digest, next.isDigestUnknown = body.Cluster != 0, body.Flags, body.Digest, false
	return next.requireEpochs(body.Epochs)
}

func (o *Overlay) needsEpochs(l *link, target *pull) bool {
	return l.peerCluster != 0 && o.state.Genesis() == nil || !o.hasEpochs(target.epochs)
}

func (o *Overlay) needsRecords(target *pull) bool {
	if target.session != nil && target.session.IsComplete() {
		return false
	}
	return target.isDigestUnknown ||
		target.digest != 0 && target.digest != o.state.Ring().Digest() && !slices.Contains(o.pulls.digests[:], target.digest)
}

// startPulls completes the waiting pulls that need no query, and starts the
// oldest other one unless a pull is making progress.
func (o *Overlay) startPulls() {
	queue := &o.pulls
	for _, l := range queue.waiting {
		if l.isClosed || l.activePull != nil {
			continue
		}
		if latest := queue.latest; latest != nil && latest.activePull != nil && (o.needsEpochs(l, l.nextPull) || o.needsRecords(l.nextPull)) {
			if delay := latest.queriedAt + pullStallTimeout - o.environment.Now(); delay > 0 {
				queue.task.ScheduleWithin(delay)
				continue
			}
			o.countEvent("overlay.pulls_stalled")
		}
		l.activePull, l.nextPull = l.nextPull, nil
		if err := o.advancePull(l); err != nil {
			o.refuseLink(l, err)
		}
	}
	queue.waiting = slices.DeleteFunc(queue.waiting, func(l *link) bool { return l.isClosed || l.nextPull == nil })
}

// advancePull sends the next query of the link's activePull, or completes it.
func (o *Overlay) advancePull(l *link) error {
	switch active := l.activePull; {
	case o.needsEpochs(l, active):
		o.sendQuery(l, query{NeedsEpochs: true, Epochs: o.listEpochNumbers()})
	case o.needsRecords(active):
		if active.session == nil {
			o.countEvent("overlay.ring_comparisons")
			active.session = ringdiff.NewSession(o.state.Ring())
		}
		o.sendQuery(l, query{Ring: active.session.BuildQuery()})
	default:
		return o.completePull(l)
	}
	return nil
}

func (o *Overlay) sendQuery(l *link, body query) {
	l.queriedAt, o.pulls.latest = o.environment.Now(), l
	o.links.expiry.ScheduleWithin(answerTimeout)
	o.sendFrame(l, encodeFrame(frameQuery, body))
}

func (o *Overlay) completePull(l *link) error {
	completed := l.activePull
	if completed.flags != 0 {
		if err := o.state.SetFlags(completed.flags, l.id); err != nil {
			return err
		}
	}
	l.activePull = nil
	if len(o.pulls.waiting) > 0 {
		o.pulls.task.ScheduleWithin(0)
	}
	o.reportCompletedPull(l, completed)
	for _, held := range o.router.takeMessages(&completed.held) {
		if !l.isClosed {
			o.routeMessage(l, held)
		}
	}
	return nil
}

func (o *Overlay) reportCompletedPull(l *link, completed *pull) {
	isConnected, isSynchronized := l.purpose.isGossip() && !l.hasReportedConnected, completed.hasGenesis && !l.hasReportedSynchronized
	l.hasReportedConnected, l.hasReportedSynchronized = true, l.hasReportedSynchronized || isSynchronized
	for _, observer := range o.observers {
		if isConnected && observer.Connected != nil {
			observer.Connected(l.peer)
		}
		if isSynchronized && observer.Synchronized != nil {
			observer.Synchronized(l.peer)
		}
	}
}

func (o *Overlay) handleQuery(l *link, body *query) (err error) {
	if l.announcedCluster == 0 {
		return errors.New("a query precedes the summary that names the cluster")
	}
	var reply answer
	if body.NeedsEpochs {
		reply.Genesis, reply.Epochs = o.state.Genesis(), o.listEpochUpdates(body.Epochs)
	} else if reply.Ring, err = ringdiff.AnswerQuery(o.state.Ring(), body.Ring); err != nil {
		return err
	}
	o.sendFrame(l, encodeFrame(frameAnswer, reply))
	return nil
}

func (o *Overlay) handleAnswer(l *link, body *answer) error {
	var err error
	switch active := l.activePull; {
	case active == nil:
		err = errors.New("an answer arrived without a query")
	case active.session == nil:
		err = o.applyEpochAnswer(l, body)
	default:
		if err = o.state.MergeRecords(body.Ring.Records, l.id); err == nil {
			err = active.session.AddUnresolved(body.Ring.Unresolved)
		}
	}
	// An observer of the replica may have sent a message that evicted the link.
	if err != nil || l.isClosed {
		return err
	}
	return o.advancePull(l)
}

// applyEpochAnswer stores the genesis and the epochs in one event, so that a
// founder does not mistake itself for a joiner in between.
func (o *Overlay) applyEpochAnswer(l *link, body *answer) error {
	if err := o.state.StoreGenesis(body.Genesis, l.id); err != nil {
		return err
	}
	if err := l.storePreamble(o.state); err != nil {
		return err
	}
	if len(body.Epochs) == 0 && !l.isClosed && o.needsEpochs(l, l.activePull) {
		return errors.New("the answer lacks the epochs that the peer announced")
	}
	for _, update := range body.Epochs {
		if err := o.applyEpochUpdate(l, update); err != nil {
			return err
		}
	}
	return nil
}
