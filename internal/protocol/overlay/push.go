package overlay

import (
	"errors"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/compact"
)

// The mean of the least time from one push on a link to the next. A change after a
// longer pause leaves at once. Records rise to the root quickly, and descend in
// waves: the root sets the pace, and every other host forwards its parent's push
// at once. So a host sends about ten pushes a second, whatever the rate of change.
const (
	upwardPushInterval = 25 * time.Millisecond
	rootPushInterval   = 100 * time.Millisecond
	// wavePushInterval applies while no push arrives from the parent.
	wavePushInterval = 2 * rootPushInterval
	// urgentPushInterval applies to all changes but records.
	urgentPushInterval = 20 * time.Millisecond
	// lazySummaryInterval applies to the summaries on a lazy link.
	lazySummaryInterval = time.Second
)

const (
	// Outside the tree a push can reach a host over several links, but a pull over
	// one. Changes above these sizes are therefore announced by a summary.
	maxPushRecordCount = 8192
	maxPushDeltaBytes  = 8 << 10
	// maxTreeDeltaBytes applies inside the tree. It covers the takeovers of a mass failure.
	maxTreeDeltaBytes = 128 << 10
	// maxReplayCount limits the changes that precede a causal message on a direct or
	// standing link. More cost as much as the ring comparison after a summary.
	maxReplayCount = 1024
	// pushBatchSize limits the records of one frame, and so the time for which they occupy the event loop.
	pushBatchSize = 1024
)

// pusher describes the local replica's changes to the peers.
type pusher struct {
	*localHost
	links  *linkTable
	tree   *pushTree
	epochs *epochExchange
	pulls  *puller
	task   *env.Task

	journal journal
	// replayLinks are the links outside the gossip that are pushing, but only before causal messages.
	replayLinks []*link
	// changeCount counts all changes of the replica.
	changeCount uint64
}

// pushState is what one link has been told about the local replica.
type pushState struct {
	announcedCluster replica.ClusterID
	// hasSummary is false if the link's next description must be a summary.
	hasSummary bool
	// nextChangeIndex is the journal's first change that a link which isPushing has not carried.
	nextChangeIndex int
	// describedCount is the pusher.changeCount that the frames so far describe.
	describedCount      uint64
	owesAcknowledgement bool
	flushedAt, flushAt  time.Duration
	// intervalScale is drawn from [0.5, 1.5) at each flush. With equal intervals
	// all hosts would flush in phase, and every hop would cost a whole interval.
	intervalScale float64
}

func (l *link) isPushing() bool { return l.hasSummary && !l.isLazy }

// startPushing sends the first summary of a new gossip link.
func (p *pusher) startPushing(l *link) {
	l.flushedAt, l.flushAt = env.DistantPast, env.DistantFuture
	p.sendSummary(l)
}

// handleLazinessChange resumes pushes after a summary, whose pull replaces those that the link has omitted.
func (p *pusher) handleLazinessChange(l *link) {
	if l.isLazy {
		p.scheduleFlush(l, lazySummaryInterval)
	} else {
		p.sendSummary(l)
	}
}

// endRemoteLaziness makes a link to another site push. Only the tree decides on those inside the site.
func (p *pusher) endRemoteLaziness(l *link) {
	if l.isLazy && l.peer.Site != p.self.Site {
		l.isLazy = false
		p.handleLazinessChange(l)
	}
}

func (p *pusher) handleSummary(l *link, body *summary) error {
	if l.isInbound && !body.IsLazy {
		p.endRemoteLaziness(l)
	}
	return p.pulls.handleSummary(l, body)
}

func (p *pusher) queueChange(change replica.Change) {
	p.changeCount++
	var delta *epochUpdate
	if change.Epoch != nil {
		delta = p.epochs.recordChange(change)
	}
	isPushable := change.Genesis == nil && change.Flags == 0 && change.Plan == nil && change.Closures == nil &&
		(change.Epoch == nil || (delta != nil && len(delta.Body) <= maxTreeDeltaBytes))
	hasLargeDelta := delta != nil && len(delta.Body) > maxPushDeltaBytes
	source := p.links.byID[change.Source]
	isLargePull := source != nil && change.Epoch == nil && len(change.Changed) > pushBatchSize
	isWave := source != nil && source == p.tree.parent
	p.replayLinks = slices.DeleteFunc(p.replayLinks, func(l *link) bool {
		l.hasSummary = isPushable && !hasLargeDelta && !l.isClosed && p.journal.endIndex-l.nextChangeIndex+len(change.Changed) <= maxReplayCount
		return !l.hasSummary
	})
	isNeeded := len(p.replayLinks) > 0
	for _, l := range p.links.gossip {
		isTreeLink, pendingCount := p.tree.isTreeLink(l), p.journal.endIndex-l.nextChangeIndex+len(change.Changed)
		isTooLarge := !isTreeLink && (hasLargeDelta || pendingCount > maxPushRecordCount)
		// A peer whose own summary is still to be pulled probably has what another pull has fetched.
		isRedundant := isLargePull && l != source && l.nextPull != nil
		if l.isPushing() && (!isPushable || isTooLarge || isRedundant) {
			p.countEvent("overlay.changes_summarized")
			l.hasSummary = false
		}
		isNeeded = isNeeded || l.isPushing()
		switch {
		case !isPushable || delta != nil || !l.hasSummary:
			p.scheduleFlush(l, urgentPushInterval)
		case l.isPushing() && (isWave || (isTreeLink && pendingCount >= pushBatchSize)):
			p.scheduleFlush(l, 0)
		default:
			p.scheduleFlush(l, p.selectInterval(l))
		}
	}
	if isNeeded {
		// An epoch's records are queued as well as its delta, because a peer that
		// has skipped to a later epoch ignores the delta.
		p.journal.addChange(queuedChange{delta: delta, records: change.Changed, vector: change.Vector, source: change.Source})
		// Without a gossip link, nothing else would discard the journal.
		p.task.ScheduleWithin(lazySummaryInterval)
	}
}

func (p *pusher) selectInterval(l *link) time.Duration {
	switch {
	case l.isLazy:
		return lazySummaryInterval
	case l == p.tree.parent:
		return upwardPushInterval
	case p.tree.parent == nil:
		return rootPushInterval
	default:
		return wavePushInterval
	}
}

func (p *pusher) scheduleFlush(l *link, interval time.Duration) {
	l.flushAt = min(l.flushAt, l.flushedAt+time.Duration(l.intervalScale*float64(interval)))
	p.task.ScheduleWithin(max(0, l.flushAt-p.environment.Now()))
}

func (p *pusher) flushDueLinks() {
	if p.task.MeasureLateness() >= maxFlushLateness {
		p.tree.recordOverload()
	}
	now, neededIndex, scale := p.environment.Now(), p.journal.endIndex, 0.5+p.environment.Random.Float64()
	for _, l := range p.links.gossip {
		if l.flushAt <= now {
			l.flushAt = env.DistantFuture
			if p.flushLink(l) {
				l.flushedAt, l.intervalScale = now, scale
			}
		} else if l.flushAt != env.DistantFuture {
			p.task.ScheduleWithin(l.flushAt - now)
		}
		if l.isPushing() {
			neededIndex = min(neededIndex, l.nextChangeIndex)
		}
	}
	for _, l := range p.replayLinks {
		neededIndex = min(neededIndex, l.nextChangeIndex)
	}
	p.journal.discardBefore(neededIndex)
}

// flushLink ensures that the frames sent on l describe the whole local replica.
func (p *pusher) flushLink(l *link) (hasSent bool) {
	switch {
	case l.isPushing():
		return p.sendPushes(l)
	case l.hasSummary && l.describedCount == p.changeCount:
		return false
	default:
		p.sendSummary(l)
		return true
	}
}

func (p *pusher) sendSummary(l *link) {
	if !l.purpose.isGossip() {
		p.replayLinks = append(p.replayLinks, l)
	}
	l.hasSummary, l.describedCount, l.nextChangeIndex = true, p.changeCount, p.journal.endIndex
	l.announcedCluster = p.getCluster()
	var vectorSum uint64
	if l.purpose.isGossip() && !l.isLazy {
		vectorSum = p.state.Ring().SumVector()
	}
	p.links.sendFrame(l, encodeFrame(frameSummary, summary{
		Cluster: l.announcedCluster, Flags: p.state.Flags(), Epochs: p.listEpochNumbers(), Digest: p.state.Ring().Digest(), IsLazy: l.isLazy,
		VectorSum: vectorSum,
	}))
}

// pushBuffer holds the content of one push. Allocating it for each would cause most of a daemon's garbage.
type pushBuffer struct {
	records ring.Records
	vector  ring.Vector
}

var pushBuffers = sync.Pool{New: func() any { return new(pushBuffer) }}

func (p *pusher) sendPushes(l *link) (hasSent bool) {
	buffer, _ := pushBuffers.Get().(*pushBuffer)
	defer pushBuffers.Put(buffer)
	var deltas []epochUpdate
	sendPush := func() {
		p.environment.Counters["overlay.records_pushed"] += uint64(len(buffer.records))
		p.links.sendFrame(l, encodeFrame(framePush, push{deltas, compact.Encode(buffer.records, truncateVector(buffer.vector), p.state.Epoch)}))
		deltas, buffer.records, buffer.vector = nil, buffer.records[:0], buffer.vector[:0]
	}
	changes := p.journal.listChanges(l.nextChangeIndex)
	l.describedCount, l.nextChangeIndex = p.changeCount, p.journal.endIndex
	// The deltas are in the first frame, because every frame names hosts by the newest member tables.
	for _, change := range changes {
		if change.source != l.id && change.delta != nil {
			deltas = append(deltas, *change.delta)
		}
	}
	for _, change := range changes {
		if change.source == l.id {
			continue
		}
		for _, record := range change.records {
			if len(buffer.records) == pushBatchSize {
				sendPush()
			}
			buffer.records = append(buffer.records, record)
		}
		// These entries cover only the records of earlier changes.
		buffer.vector = append(buffer.vector, change.vector...)
	}
	hasChanges := len(deltas)+len(buffer.records)+len(buffer.vector) > 0
	if !hasChanges && !l.owesAcknowledgement {
		return false
	}
	l.owesAcknowledgement = false
	sendPush()
	if hasChanges && l == p.tree.parent {
		p.tree.expectAcknowledgement()
	}
	return true
}

func (p *pusher) handlePush(l *link, body *push) error {
	if !l.hasPeerSummary || l.peerCluster == 0 {
		return errors.New("a push precedes the summary that names its cluster")
	}
	if l == p.tree.parent {
		p.tree.recordAcknowledgement()
	}
	if l.peerNotice.IsChild && (len(body.Epochs) > 0 || body.Batch != nil) {
		l.owesAcknowledgement = true
		p.scheduleFlush(l, wavePushInterval)
	}
	// A push can overtake the pull of the genesis, of a delta's base or of a member
	// table. A further pull then replaces it, and holds back the causal messages that follow.
	for _, update := range body.Epochs {
		if err := p.epochs.applyEpochUpdate(l, update); errors.Is(err, replica.ErrMissingBase) {
			p.countEvent("overlay.deltas_without_base")
			p.pulls.requestPull(l)
			if err := p.pulls.fetcher.requireEpochs(l, epochNumbers{update.Domain: update.Number}, 0); err != nil {
				return err
			}
		} else if err != nil {
			return err
		}
	}
	buffer, _ := pushBuffers.Get().(*pushBuffer)
	defer pushBuffers.Put(buffer)
	records, vector, err := body.Decode(buffer.records, p.epochs.findRecentEpoch)
	buffer.records = records[:0]
	switch {
	case p.state.Genesis() == nil:
		p.countEvent("overlay.pushes_before_genesis")
	case errors.Is(err, compact.ErrUnknownTable):
		p.countEvent("overlay.pushes_without_table")
	case err != nil:
		return err
	default:
		if err = p.state.MergeRecords(records, l.id); err == nil {
			p.pulls.acceptVector(l, vector)
		}
		return err
	}
	p.pulls.requestPull(l).isDigestUnknown = true
	return nil
}
