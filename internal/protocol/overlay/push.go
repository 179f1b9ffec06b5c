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

// pushQueue holds the changes that some gossip link has not carried yet.
type pushQueue struct {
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
	// nextChangeIndex is the first element of pushQueue.changes that the link has
	// not carried. It is meaningful only if hasSummary is true.
	nextChangeIndex int
	hasSummary      bool
	// summaryVersion is the pushQueue.version that the last summary described.
	summaryVersion uint64
}

// startPushing assigns a free bit to a new gossip link and sends its first summary.
func (o *Overlay) startPushing(l *link) {
	var used linkSet
	for _, other := range o.links.gossip {
		used |= other.bit
	}
	l.bit = ^used & (used + 1)
	o.sendSummary(l)
}

func (o *Overlay) queueChange(change replica.Change) {
	queue := &o.pushes
	queue.version++
	var delta *epochUpdate
	if change.Delta != nil {
		delta = o.deltas.add(change.Delta)
	}
	isPushable := change.Genesis == nil && change.Flags == 0 && change.Plan == nil &&
		(change.Epoch == nil || delta != nil && len(delta.Body) <= maxPushDeltaBytes) &&
		len(queue.changes)+len(change.Changed) <= maxPushRecordCount
	if isPushable {
		var holders linkSet
		if source := o.links.byID[change.Source]; source != nil {
			holders = source.bit
		}
		// An epoch's records are queued as well as its delta, because a peer that
		// has skipped to a later epoch ignores the delta.
		queue.add(delta, change.Changed, holders)
	} else {
		o.countEvent("overlay.changes_summarized")
		for _, l := range o.links.gossip {
			l.hasSummary = false
		}
		o.clearPushQueue()
	}
	if isPushable && delta == nil {
		o.scheduleFlush(o.selectRecordPushInterval())
	} else {
		o.scheduleFlush(urgentPushInterval)
	}
}

func (o *Overlay) selectRecordPushInterval() time.Duration {
	if slices.ContainsFunc(o.links.gossip, func(l *link) bool { return l.peer.Site != o.self.Site }) {
		return gatewayPushInterval
	}
	return recordPushInterval
}

func (o *Overlay) scheduleFlush(interval time.Duration) {
	deadline := o.pushes.flushedAt + time.Duration(o.pushes.intervalScale*float64(interval))
	o.pushes.task.ScheduleWithin(max(0, deadline-o.environment.Now()))
}

func (q *pushQueue) add(delta *epochUpdate, records ring.Records, holders linkSet) {
	if delta != nil {
		q.changes = append(q.changes, queuedChange{delta: delta, holders: holders})
	}
	if q.indexes == nil {
		q.indexes = make(map[ring.Record]int)
	}
	for _, record := range records {
		q.indexes[record] = len(q.changes)
		q.changes = append(q.changes, queuedChange{record: record, holders: holders})
	}
}

func (o *Overlay) clearPushQueue() {
	o.pushes.changes, o.pushes.indexes = nil, nil
	for _, l := range o.links.gossip {
		l.nextChangeIndex = 0
	}
}

func (o *Overlay) flushAllLinks() {
	for _, l := range o.links.gossip {
		o.flushLink(l)
	}
	o.clearPushQueue()
	o.pushes.flushedAt, o.pushes.intervalScale = o.environment.Now(), 0.5+o.environment.Random.Float64()
}

// flushLink ensures that the frames sent on l describe the whole local replica.
func (o *Overlay) flushLink(l *link) {
	switch {
	case !l.hasSummary, !l.purpose.isGossip() && l.summaryVersion != o.pushes.version:
		o.sendSummary(l)
	case l.purpose.isGossip():
		o.sendPush(l)
	}
}

func (o *Overlay) sendSummary(l *link) {
	l.hasSummary, l.summaryVersion, l.nextChangeIndex = true, o.pushes.version, len(o.pushes.changes)
	l.announcedCluster = o.getCluster()
	o.sendFrame(l, encodeFrame(frameSummary, summary{
		Cluster: l.announcedCluster, Flags: o.state.Flags(), Epochs: o.listEpochNumbers(), Digest: o.state.Ring().Digest(),
	}))
}

func (o *Overlay) sendPush(l *link) {
	var body push
	unsent := o.pushes.changes[l.nextChangeIndex:]
	for index, change := range unsent {
		switch {
		case change.holders&l.bit != 0:
		case change.delta != nil:
			body.Epochs = append(body.Epochs, *change.delta)
		default:
			body.Records = append(slices.Grow(body.Records, len(unsent)-index), change.record)
		}
	}
	l.nextChangeIndex = len(o.pushes.changes)
	if len(body.Epochs)+len(body.Records) > 0 {
		o.sendFrame(l, encodeFrame(framePush, body))
	}
}

func (o *Overlay) handlePush(l *link, body *push) error {
	if !l.hasPeerSummary || l.peerCluster == 0 {
		return errors.New("a push precedes the summary that names its cluster")
	}
	// A push can overtake the pull of the genesis or of a delta's base. A further
	// pull then replaces it, and holds back the causal messages that follow.
	for _, update := range body.Epochs {
		if err := o.applyEpochUpdate(l, update); errors.Is(err, replica.ErrMissingBase) {
			o.countEvent("overlay.deltas_without_base")
			if err := o.requestPull(l).requireEpochs(epochNumbers{update.Domain: update.Number}); err != nil {
				return err
			}
		} else if err != nil {
			return err
		}
	}
	if o.state.Genesis() == nil {
		o.countEvent("overlay.pushes_before_genesis")
		o.requestPull(l).isDigestUnknown = true
		return nil
	}
	unknown := body.Records[:0]
	for _, record := range body.Records {
		if index, found := o.pushes.indexes[record]; found {
			o.pushes.changes[index].holders |= l.bit
		} else {
			unknown = append(unknown, record)
		}
	}
	return o.state.MergeRecords(unknown, l.id)
}
