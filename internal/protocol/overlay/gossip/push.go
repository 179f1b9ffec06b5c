package gossip

import (
	"errors"
	"sync"
	"time"

	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/link"
)

// LazySummaryInterval is the mean of the least time between two summaries on a lazy link.
const LazySummaryInterval = 400 * time.Millisecond

// The mean paces of the frames on a link.
var (
	// A push wakes only the host's ancestors, so it can be quick while the host has pushCredit.
	quickPace = pace{20 * time.Millisecond, 0}
	// parentPace applies without pushCredit, and on the link from a spoke, which may be thin.
	parentPace = pace{25 * time.Millisecond, 250 * time.Millisecond}
	// childPace applies to the deltas for a child. Under load it exceeds the time to the next wave, which takes them along.
	childPace = pace{2 * minWaveInterval, 2 * fullWaveInterval}
	// otherPace applies to the links between two trees, and to those without supportsWaves.
	otherPace = pace{100 * time.Millisecond, time.Second}
	lazyPace  = pace{LazySummaryInterval, 10 * LazySummaryInterval}
)

const (
	// urgentInterval applies, whatever the load, to urgent epochs and to the changes that only a summary can describe.
	urgentInterval = 20 * time.Millisecond
	// Outside the tree a push can reach a host over several links, but a pull over
	// one. Changes above these sizes are therefore announced by a summary.
	MaxPushRecordCount = 8192
	maxPushDeltaBytes  = 8 << 10
	// maxTreeDeltaBytes applies inside the tree. It covers the takeovers of a mass failure.
	maxTreeDeltaBytes = 128 << 10
	// pushBatchSize limits the records of one frame, and so the time for which they occupy the event loop.
	pushBatchSize = 1024
	// maxPushCredit lasts from one wave to the next.
	maxPushCredit = 12
)

// pusher describes the local replica's changes to the peers.
type pusher struct {
	*link.Host
	links  *peerTable
	tree   *pushTree
	epochs *epochExchange
	pulls  *puller
	waves  *waveRelay
	task   *env.Task
	// changeCount counts all changes of the replica.
	changeCount uint64
	// pushCredit is the number of pushes at quickPace until the next wave, which renews it. An overloaded
	// ancestor delays the waves, and so receives fewer pushes.
	pushCredit float64
}

// pushState is what one link has been told about the local replica.
type pushState struct {
	announcedEpochs link.EpochNumbers
	// hasSummary is false if the link's next description must be a summary.
	hasSummary bool
	// describedCount is the pusher.changeCount, and describedEnd the index of the History, that the frames so far describe.
	describedCount, describedEnd uint64
	// mustReportEnd makes the next push leave although it has no content.
	mustReportEnd bool
	unsentDeltas  []EpochUpdate

	flushedAt, flushAt time.Duration
	pacer              pacer
}

// isPushing reports whether pushes describe all changes on l. A child receives only deltas and waves.
func (l *peerLink) isPushing() bool {
	return l.hasSummary && l.Purpose.IsGossip() && !l.isLazy && !l.isChild
}

// startPushing sends the first summary of a new gossip link.
func (p *pusher) startPushing(l *peerLink) {
	l.flushedAt, l.flushAt = env.DistantPast, env.DistantFuture
	p.sendSummary(l)
}

// handleRoleChange sends a summary, whose pull replaces the pushes or waves that the link has omitted.
func (p *pusher) handleRoleChange(l *peerLink) {
	l.pacer = pacer{}
	if l.isLazy {
		p.scheduleFlush(l, p.Environment.Now()+LazySummaryInterval)
	} else {
		// A child needs only the head. The uncovered changes will reach it in a wave.
		p.sendSummaryAs(l, l.isChild)
	}
	// The peer may have pushed on this link all along, and then sends no further summary.
	if !l.isLazy && l.nextPull != nil && (!p.tree.isUpstream(l) || !p.State.History().Includes(l.peerHead)) {
		p.pulls.requestPull(l)
	}
}

func (p *pusher) queueChange(change replica.Change) {
	p.changeCount++
	p.waves.load.addRecords(p.Environment.Now(), len(change.Changed), p.State.CountMembers())
	var delta *EpochUpdate
	if change.Epoch != nil {
		delta = p.epochs.recordChange(change)
	}
	isPushable := change.Genesis == nil && change.Flags == 0 && change.Plan == nil && change.Closures == nil &&
		(change.Epoch == nil || (delta != nil && len(delta.Body) <= maxTreeDeltaBytes))
	source := p.links.peers[change.Source]
	isFromParent, isWaveDue := p.tree.isUpstream(source), !p.waves.isIdle()
	// The other peers probably have what a large pull has fetched.
	isLargePull := source != nil && source.activePull != nil && change.Epoch == nil && len(change.Changed) > pushBatchSize
	for _, l := range p.links.gossipPeers {
		isTooLarge := delta != nil && len(delta.Body) > maxPushDeltaBytes && !l.isChild && !p.tree.isUpstream(l)
		if l.hasSummary && (!isPushable || (l.isPushing() && l != source && (isTooLarge || isLargePull))) {
			p.CountEvent("overlay.changes_summarized")
			l.hasSummary = false
		}
		if delta != nil && l.hasSummary && !l.isLazy && l != source {
			l.unsentDeltas = append(l.unsentDeltas, *delta)
		}
		switch {
		case !l.hasSummary, delta != nil && p.isUrgentEpoch(change, l):
			p.scheduleFlush(l, l.flushedAt+urgentInterval)
		case l.isChild && delta != nil && isFromParent:
			p.scheduleFlush(l, 0)
		case l.isLazy && isWaveDue:
			// The summary follows the last wave; see waveRelay.handleIdleTimeout.
		case l.isLazy || (l != source && (!l.isChild || delta != nil)):
			p.scheduleFlush(l, l.pacer.nextAt)
		}
	}
	if len(change.Changed) > 0 {
		p.waves.scheduleWave()
	}
}

// isUrgentEpoch reports whether the peer of l needs an epoch at once: it is a member of that site, or the
// epoch has takeovers, whose previous owner forwards no packets.
func (p *pusher) isUrgentEpoch(change replica.Change, l *peerLink) bool {
	return (change.Epoch.Site == p.Self.Site && l.Peer.Site == p.Self.Site) || (len(change.Epoch.Records) > 0 && !l.isLazy)
}

// reportEnd makes the next push to the parent name the end of the History, even if no record is left to send.
func (p *pusher) reportEnd(l *peerLink) {
	l.mustReportEnd = true
	p.scheduleFlush(l, l.pacer.nextAt)
}

// renewCredit runs after each wave.
func (p *pusher) renewCredit() { p.pushCredit = maxPushCredit / p.waves.load.getSlowdown() }

// takePace returns the pace of a frame that has just left on l, and charges it to pushCredit.
func (p *pusher) takePace(l *peerLink) pace {
	switch {
	case l.isLazy:
		return lazyPace
	case l.isChild:
		return childPace
	case !p.tree.isUpstream(l) && l != p.tree.bypassChild:
		return otherPace
	case p.pushCredit < 1 || (p.tree.isInSpoke && l.Peer.Site != p.Self.Site):
		burstInterval := min(parentPace.scaleBy(p.waves.load.getSlowdown()).burstInterval, parentPace.loadInterval)
		return pace{burstInterval, parentPace.loadInterval}
	default:
		p.pushCredit--
		return quickPace
	}
}

func (p *pusher) scheduleFlush(l *peerLink, deadline time.Duration) {
	l.flushAt = min(l.flushAt, deadline)
	p.task.ScheduleWithin(max(0, l.flushAt-p.Environment.Now()))
}

func (p *pusher) flushDueLinks() {
	// With equal intervals all hosts would flush in phase, and every hop would cost a whole interval.
	now, scale := p.Environment.Now(), 0.5+p.Environment.Random.Float64()
	p.waves.load.checkSaturation(now, p.task.MeasureLateness())
	for _, l := range p.links.gossipPeers {
		if l.flushAt > now {
			if l.flushAt != env.DistantFuture {
				p.task.ScheduleWithin(l.flushAt - now)
			}
			continue
		}
		l.flushAt = env.DistantFuture
		sendFrames := p.flushLink
		if l.isChild && l.hasSummary {
			sendFrames = p.sendDeltas
		}
		if sendFrames(l) {
			l.flushedAt = now
			// Between waves, a lazy link carries only urgent epochs and the replies to idle peers, which have their own limits.
			if !l.isLazy || p.waves.isIdle() {
				l.pacer.recordFrame(now, p.takePace(l).scaleBy(scale))
			}
		}
	}
}

// flushLink ensures that the frames sent on l describe the whole local replica.
func (p *pusher) flushLink(l *peerLink) (hasSent bool) {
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

func (p *pusher) sendSummary(l *peerLink) { p.sendSummaryAs(l, l.isLazy) }

func (p *pusher) sendSummaryAs(l *peerLink, isLazy bool) {
	p.sendDeltas(l)
	l.hasSummary, l.describedCount, l.describedEnd = true, p.changeCount, p.State.History().End()
	l.AnnouncedCluster, l.sentHead = p.GetCluster(), p.waves.getHead().ID
	// The peer remembers the epochs of earlier summaries.
	if l.announcedEpochs == nil {
		l.announcedEpochs = make(link.EpochNumbers)
	}
	numbers := make(link.EpochNumbers)
	for _, newest := range p.State.AllEpochs() {
		if l.announcedEpochs[newest.Domain] != newest.Number {
			numbers[newest.Domain], l.announcedEpochs[newest.Domain] = newest.Number, newest.Number
		}
	}
	p.links.SendFrame(l.Link, link.EncodeFrame(link.FrameSummary, Summary{
		Cluster: l.AnnouncedCluster, Flags: p.State.Flags(), Epochs: numbers, Digest: p.State.Ring().Digest(), IsLazy: isLazy,
		Head: l.sentHead, End: l.describedEnd,
		IsIdle: l.isLazy && p.waves.isIdle(), OffersWaves: l.isLazy && !p.waves.load.isBusy(),
	}))
}

func (p *pusher) sendDeltas(l *peerLink) (hasSent bool) {
	if hasSent = len(l.unsentDeltas) > 0; hasSent {
		p.sendPush(l, Push{})
	}
	return hasSent
}

func (p *pusher) sendWave(l *peerLink, header waveHeader, update compact.Update) {
	l.pacer.recordFrame(p.Environment.Now(), childPace)
	if len(l.unsentDeltas) == 0 && l.Peer.MaxVersion.Supports(replica.FeatureFrequentWaves) {
		p.links.SendFrame(l.Link, encodeWaveFrame(header, update))
	} else {
		p.sendPush(l, Push{Update: update, Wave: new(header)})
	}
}

// sendPush adds the link's deltas to body, because its records name hosts by the newest member tables.
func (p *pusher) sendPush(l *peerLink, body Push) {
	body.Epochs, l.unsentDeltas = l.unsentDeltas, nil
	p.links.SendFrame(l.Link, link.EncodeFrame(link.FramePush, body))
}

// sendPushes sends the current records of the spans that have changed since the link's last description.
// Those include an epoch's records, because a peer that has skipped to a later epoch ignores the delta.
func (p *pusher) sendPushes(l *peerLink) (hasSent bool) {
	history := p.State.History()
	spans, isComplete := history.ListMissing(replica.CoverBefore(l.describedEnd), l.ID)
	if !isComplete || (!p.tree.isUpstream(l) && len(spans) > MaxPushRecordCount) {
		p.CountEvent("overlay.changes_summarized")
		p.sendSummary(l)
		return true
	}
	if len(spans)+len(l.unsentDeltas) == 0 && !l.mustReportEnd {
		return false
	}
	records := p.State.ListRecords(spans)
	p.Environment.Counters["overlay.records_pushed"] += uint64(len(records))
	l.describedCount, l.describedEnd, l.mustReportEnd = p.changeCount, history.End(), false
	for ; len(records) > pushBatchSize; records = records[pushBatchSize:] {
		p.sendPush(l, Push{Update: compact.Encode(records[:pushBatchSize], p.State.Epoch)})
	}
	p.sendPush(l, Push{Update: compact.Encode(records, p.State.Epoch), End: l.describedEnd, IsSaturated: p.Environment.Now() < p.waves.load.saturationEnd})
	return true
}

// recordBuffers holds the arrays for decoded records. Allocating one for each push would cause most of a daemon's garbage.
var recordBuffers = sync.Pool{New: func() any { return new(ring.Records) }}

func acquireRecordBuffer() *ring.Records {
	buffer, _ := recordBuffers.Get().(*ring.Records)
	return buffer
}

func (p *pusher) handlePush(l *peerLink, body *Push) error {
	if !l.hasPeerSummary || l.PeerCluster == 0 {
		return errors.New("a push precedes the summary that names its cluster")
	}
	// A push can overtake the pull of the genesis, of a delta's base or of a member
	// table. A further pull then replaces it, and holds back the causal messages that follow.
	for _, update := range body.Epochs {
		if err := p.epochs.applyEpochUpdate(l, update); errors.Is(err, replica.ErrMissingBase) {
			p.CountEvent("overlay.deltas_without_base")
			p.pulls.requestPull(l)
			p.pulls.fetcher.requireEpochs(l, link.EpochNumbers{update.Domain: update.Number}, 0)
		} else if err != nil {
			return err
		}
	}
	if body.Wave != nil {
		return p.waves.handleWave(l, body)
	}
	buffer := acquireRecordBuffer()
	defer recordBuffers.Put(buffer)
	records, err := body.Decode(*buffer, p.epochs.findRecentEpoch)
	switch {
	case p.State.Genesis() == nil:
		p.CountEvent("overlay.pushes_before_genesis")
		p.pulls.requestPull(l).isDigestUnknown = true
	case errors.Is(err, compact.ErrUnknownTable):
		p.CountEvent("overlay.pushes_without_table")
		p.pulls.requestPull(l).isDigestUnknown = true
	case err != nil:
		return err
	default:
		*buffer = records
		if err := p.State.MergeRecords(records, l.ID); err != nil {
			return err
		}
	}
	if body.End != 0 {
		l.isPeerSaturated, l.loadReportEnd = body.IsSaturated, p.Environment.Now()+saturationDuration
	}
	p.pulls.recordPeerEnd(l, body.End)
	return nil
}
