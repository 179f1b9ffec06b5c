package overlay

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

const (
	// The mean of the least time from one push to the next: for records, for
	// records on the few hosts that link two sites, and for all other changes. A
	// change after a longer pause leaves at once.
	recordPushInterval  = 400 * time.Millisecond
	gatewayPushInterval = 100 * time.Millisecond
	urgentPushInterval  = 20 * time.Millisecond
	// A push reaches a host over several links, but a pull over one. Changes above
	// these sizes are therefore announced by a summary.
	maxPushRecordCount = 8192
	maxPushDeltaBytes  = 8 << 10
)

// linkSet is a set of gossip links, with one bit for each.
type linkSet uint64

// pusher holds the changes that some gossip link has not carried yet.
type pusher struct {
	*localHost
	links  *linkTable
	epochs *epochExchange
	pulls  *puller

	changes []queuedChange
	// indexes locates each record in changes.
	indexes map[ring.Record]int
	// version counts all changes of the replica.
	version   uint64
	task      *env.Task
	flushedAt time.Duration
	// intervalScale is drawn from [0.5, 1.5) at each flush. With equal intervals
	// all hosts would flush in phase, and every hop would cost a whole interval.
	intervalScale float64
}

// queuedChange is an epoch delta or, if delta is nil, a record.
type queuedChange struct {
	delta  *epochUpdate
	record ring.Record
	// holders are the links whose peer is known to have the change.
	holders linkSet
}

// pushState is what one link has been told about the local replica.
type pushState struct {
	// bit is 0 unless the link is a gossip link.
	bit              linkSet
	announcedCluster replica.ClusterID
	// nextChangeIndex is the first element of pusher.changes that the link has
	// not carried. It is meaningful only if hasSummary is true.
	nextChangeIndex int
	hasSummary      bool
	// summaryVersion is the pusher.version that the last summary described.
	summaryVersion uint64
}

// startPushing assigns a free bit to a new gossip link and sends its first summary.
func (p *pusher) startPushing(l *link) {
	var used linkSet
	for _, other := range p.links.gossip {
		used |= other.bit
	}
	l.bit = ^used & (used + 1)
	p.sendSummary(l)
}

func (p *pusher) queueChange(change replica.Change) {
	p.version++
	var delta *epochUpdate
	if change.Delta != nil {
		delta = p.epochs.addDelta(change.Delta)
	}
	isPushable := change.Genesis == nil && change.Flags == 0 && change.Plan == nil &&
		(change.Epoch == nil || delta != nil && len(delta.Body) <= maxPushDeltaBytes) &&
		len(p.changes)+len(change.Changed) <= maxPushRecordCount
	if isPushable {
		var holders linkSet
		if source := p.links.byID[change.Source]; source != nil {
			holders = source.bit
		}
		// An epoch's records are queued as well as its delta, because a peer that
		// has skipped to a later epoch ignores the delta.
		p.add(delta, change.Changed, holders)
	} else {
		p.countEvent("overlay.changes_summarized")
		for _, l := range p.links.gossip {
			l.hasSummary = false
		}
		p.clearPushQueue()
	}
	if isPushable && delta == nil {
		p.scheduleFlush(p.selectRecordPushInterval())
	} else {
		p.scheduleFlush(urgentPushInterval)
	}
}

func (p *pusher) selectRecordPushInterval() time.Duration {
	if slices.ContainsFunc(p.links.gossip, func(l *link) bool { return l.peer.Site != p.self.Site }) {
		return gatewayPushInterval
	}
	return recordPushInterval
}

func (p *pusher) scheduleFlush(interval time.Duration) {
	deadline := p.flushedAt + time.Duration(p.intervalScale*float64(interval))
	p.task.ScheduleWithin(max(0, deadline-p.environment.Now()))
}

func (p *pusher) add(delta *epochUpdate, records ring.Records, holders linkSet) {
	if delta != nil {
		p.changes = append(p.changes, queuedChange{delta: delta, holders: holders})
	}
	if p.indexes == nil {
		p.indexes = make(map[ring.Record]int)
	}
	for _, record := range records {
		p.indexes[record] = len(p.changes)
		p.changes = append(p.changes, queuedChange{record: record, holders: holders})
	}
}

func (p *pusher) clearPushQueue() {
	p.changes, p.indexes = nil, nil
	for _, l := range p.links.gossip {
		l.nextChangeIndex = 0
	}
}

func (p *pusher) flushAllLinks() {
	for _, l := range p.links.gossip {
		p.flushLink(l)
	}
	p.clearPushQueue()
	p.flushedAt, p.intervalScale = p.environment.Now(), 0.5+p.environment.Random.Float64()
}

// flushLink ensures that the frames sent on l describe the whole local replica.
func (p *pusher) flushLink(l *link) {
	switch {
	case !l.hasSummary, !l.purpose.isGossip() && l.summaryVersion != p.version:
		p.sendSummary(l)
	case l.purpose.isGossip():
		p.sendPush(l)
	}
}

func (p *pusher) sendSummary(l *link) {
	l.hasSummary, l.summaryVersion, l.nextChangeIndex = true, p.version, len(p.changes)
	l.announcedCluster = p.getCluster()
	p.links.sendFrame(l, encodeFrame(frameSummary, summary{
		Cluster: l.announcedCluster, Flags: p.state.Flags(), Epochs: p.listEpochNumbers(), Digest: p.state.Ring().Digest(),
	}))
}

func (p *pusher) sendPush(l *link) {
	var body push
	unsent := p.changes[l.nextChangeIndex:]
	for index, change := range unsent {
		switch {
		case change.holders&l.bit != 0:
		case change.delta != nil:
			body.Epochs = append(body.Epochs, *change.delta)
		default:
			body.Records = append(slices.Grow(body.Records, len(unsent)-index), change.record)
		}
	}
	l.nextChangeIndex = len(p.changes)
	if len(body.Epochs)+len(body.Records) > 0 {
		p.links.sendFrame(l, encodeFrame(framePush, body))
	}
}

func (p *pusher) handlePush(l *link, body *push) error {
	if !l.hasPeerSummary || l.peerCluster == 0 {
		return errors.New("a push precedes the summary that names its cluster")
	}
	// A push can overtake the pull of the genesis or of a delta's base. A further
	// pull then replaces it, and holds back the causal messages that follow.
	for _, update := range body.Epochs {
		if err := p.epochs.applyEpochUpdate(l, update); errors.Is(err, replica.ErrMissingBase) {
			p.countEvent("overlay.deltas_without_base")
			if err := p.pulls.requestPull(l).requireEpochs(epochNumbers{update.Domain: update.Number}); err != nil {
				return err
			}
		} else if err != nil {
			return err
		}
	}
	if p.state.Genesis() == nil {
		p.countEvent("overlay.pushes_before_genesis")
		p.pulls.requestPull(l).isDigestUnknown = true
		return nil
	}
	unknown := body.Records[:0]
	for _, record := range body.Records {
		if index, found := p.indexes[record]; found {
			p.changes[index].holders |= l.bit
		} else {
			unknown = append(unknown, record)
		}
	}
	return p.state.MergeRecords(unknown, l.id)
}
