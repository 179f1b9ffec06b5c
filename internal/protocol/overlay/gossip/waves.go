package gossip

import (
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/block"
	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/link"
)

// Records rise to the root of the tree in pushes, and descend in waves. Only the root encodes a wave.
// Every other host merges it, and logs and relays the same bytes.
//
// A wave also tells each child up to which index of the child's History it includes that child's ring.
// So every host knows which of its changes a wave may lack, and a pull fetches only those (see catchUp).
const (
	// minWaveInterval applies to a short burst, and loadedWaveInterval to lasting load. Every wave wakes every host.
	minWaveInterval, loadedWaveInterval = 100 * time.Millisecond, 270 * time.Millisecond
	// fullWaveInterval follows a wave of waveSpanCount under lasting load. The interval of a smaller wave is proportional.
	fullWaveInterval = time.Second
	// waveSpanCount limits a wave to about 30 kB, half of what a link of 512 kbit/s carries in a second.
	waveSpanCount = 3072
	// A wave also takes 1/backlogDivisor of the waiting spans, so that 100,000 drain within 20 s.
	backlogDivisor = 8
	// maxWaveRecordCount keeps a wave within a frame.
	maxWaveRecordCount = ring.BatchSize
	// maxReceiptCount limits waveState.receipts.
	maxReceiptCount = 64
)

// receipt states that the local ring at localEnd included the peer's at peerEnd. Both are indexes of a History.
type receipt struct{ peerEnd, localEnd uint64 }

// waveState is one link's part in the waves.
type waveState struct {
	// receipts holds the oldest first.
	receipts []receipt
	// sentHead and peerHead are the newest waves that each side has named.
	sentHead, peerHead replica.WaveID
	// heldWaves wait for the pull of their base.
	heldWaves []*Push
	// isPeerIdle means that the peer's last summary had IsIdle, and has had no reply.
	isPeerIdle bool
	// isPeerSaturated is that of the peer's last push, and counts until loadReportEnd.
	isPeerSaturated bool
	loadReportEnd   time.Duration
}

func (s *waveState) addReceipt(peerEnd, localEnd uint64) {
	if peerEnd != 0 {
		s.receipts = append(s.receipts[:min(len(s.receipts), maxReceiptCount-1)], receipt{peerEnd, localEnd})
	}
}

// getIncludedEnd returns the newest index of the peer's History at which the local ring includes the peer's, or 0.
func (s *waveState) getIncludedEnd() uint64 {
	if len(s.receipts) == 0 {
		return 0
	}
	return s.receipts[len(s.receipts)-1].peerEnd
}

// findCoveredEnd translates an index of the local History that a wave covers into one of the peer's, or 0.
func (s *waveState) findCoveredEnd(localEnd uint64) uint64 {
	for len(s.receipts) > 1 && s.receipts[1].localEnd <= localEnd {
		s.receipts = slices.Delete(s.receipts, 0, 1)
	}
	if len(s.receipts) == 0 || s.receipts[0].localEnd > localEnd {
		return 0
	}
	return s.receipts[0].peerEnd
}

// waveRelay starts waves at the root, and merges and relays them elsewhere.
type waveRelay struct {
	*link.Host
	links  *peerTable
	tree   *pushTree
	epochs *epochExchange
	pushes *pusher
	pulls  *puller
	task   *env.Task
	pacer  pacer
	load   loadMeter
	backupState

	// head is the wave that the children are to include. headAt is when the last wave arrived or started.
	head   replica.WaveID
	headAt time.Duration
	// isEstablishedRoot means that the host has had the fleet's newest wave since it last had a parent or was paused.
	isEstablishedRoot bool
}

// getHead returns the checkpoint of head. After a start of the process it is the newest in the log.
func (w *waveRelay) getHead() replica.Checkpoint {
	history := w.State.History()
	head, found := history.FindCheckpoint(w.head)
	if !found || w.head == 0 {
		head = history.GetNewestCheckpoint()
	}
	return head
}

func (w *waveRelay) handleTreeUpdate() {
	w.isEstablishedRoot = w.isEstablishedRoot && w.tree.parent == nil && !w.IsResuming()
	w.scheduleWave()
}

// scheduleWave runs after each change of the ring or the tree, and each pull.
func (w *waveRelay) scheduleWave() {
	if w.tree.parent == nil && slices.ContainsFunc(w.links.gossipPeers, func(l *peerLink) bool { return l.isChild }) {
		w.task.ScheduleWithin(max(0, w.pacer.nextAt-w.Environment.Now()))
	}
}

// startWave sends the oldest changes that no wave has covered.
func (w *waveRelay) startWave() {
	base, history := w.getHead(), w.State.History()
	// A new root may be catching up with what the fleet has already.
	isAhead := func(l *peerLink) bool { return l.isPulling() && !history.Includes(l.peerHead) }
	if w.tree.parent != nil || (!w.isEstablishedRoot && slices.ContainsFunc(w.links.gossipPeers, isAhead)) {
		return
	}
	if w.tree.backup != nil {
		// The host has lost its parent, and still receives the waves of another root.
		return
	}
	if base.ID == w.State.Ring().Digest() {
		w.isEstablishedRoot = true
		// After a start of the process, getHead follows the checkpoints that pulls store, which no wave has named.
		if slices.ContainsFunc(w.links.gossipPeers, func(l *peerLink) bool { return l.isChild && l.sentHead != base.ID }) {
			w.announceHead(base.ID)
		}
		return
	}
	spans, coveredEnd := selectWaveSpans(history, base.Coverage)
	w.pacer.recordFrame(w.Environment.Now(), w.selectPace(len(spans)))
	records := w.State.ListRecords(spans)
	needsPulls := coveredEnd == 0 || len(records) > maxWaveRecordCount || (!w.isEstablishedRoot && coveredEnd < history.End())
	w.isEstablishedRoot = true
	w.recordWaveArrival()
	if needsPulls {
		// No wave leads from base to the ring, or base may be far behind the fleet. Each host pulls what it lacks.
		w.CountEvent("overlay.waves_without_base")
		w.State.RecordOwnWave(replica.Wave{Base: base.ID, ID: w.State.Ring().Digest()})
		w.announceHead(w.State.Ring().Digest())
		return
	}
	wave := replica.Wave{Base: base.ID, ID: w.State.Ring().Digest(), Encoded: compact.Encode(records, w.State.Epoch), CoveredEnd: coveredEnd}
	if coveredEnd < history.End() {
		wave.ID = xxh3.HashSeed(records.Encode(), base.ID)
		w.scheduleWave()
	}
	w.CountEvent("overlay.waves_started")
	w.State.RecordOwnWave(wave)
	w.relayWave(&wave, len(records))
}

// computeInterval returns the time between two small waves under the present load.
func (w *waveRelay) computeInterval() time.Duration {
	return time.Duration(min(w.load.getSlowdown()*float64(loadedWaveInterval), float64(fullWaveInterval)))
}

// selectPace returns the intervals that follow a wave of spanCount spans. Not even a burst may exceed the rate of a thin link.
func (w *waveRelay) selectPace(spanCount int) pace {
	transferTime := fullWaveInterval * time.Duration(min(spanCount, waveSpanCount)) / waveSpanCount
	selected := pace{minWaveInterval, max(w.computeInterval(), transferTime)}
	if w.load.checkSaturation(w.Environment.Now(), w.task.MeasureLateness()) && w.areChildrenSaturated() {
		w.CountEvent("overlay.waves_slowed")
		selected.loadInterval = fullWaveInterval
	}
	if w.tree.hasSpokes {
		selected.burstInterval = max(minWaveInterval, transferTime)
	}
	return selected
}

// areChildrenSaturated reports whether at least two thirds of the children that push are saturated.
// One slow machine, that of the root, must not slow the waves of a whole fleet.
func (w *waveRelay) areChildrenSaturated() bool {
	reportCount, saturatedCount := 0, 0
	for _, l := range w.links.gossipPeers {
		if l.isChild && w.Environment.Now() < l.loadReportEnd {
			reportCount++
			if l.isPeerSaturated {
				saturatedCount++
			}
		}
	}
	return 3*saturatedCount >= 2*reportCount
}

// selectWaveSpans returns the uncovered spans of base before the index coveredEnd, which is 0 if they are unknown.
func selectWaveSpans(history *replica.History, base replica.Coverage) (spans []block.Span, coveredEnd uint64) {
	if !history.IsBounded(base) {
		return nil, 0
	}
	backlog := 0
	for _, entry := range history.IterateUncovered(base) {
		backlog += len(entry.Spans)
	}
	limit := min(max(waveSpanCount, backlog/backlogDivisor), maxWaveRecordCount/2)
	for index, entry := range history.IterateUncovered(base) {
		if len(spans)+len(entry.Spans) > limit {
			return spans, index
		}
		spans = append(spans, entry.Spans...)
	}
	return spans, history.End()
}

func (w *waveRelay) relayWave(wave *replica.Wave, recordCount int) {
	w.head = wave.ID
	coveredEnd := w.getHead().CoveredEnd()
	for _, l := range w.links.gossipPeers {
		// If no further wave follows, the reply is the summary of handleIdleTimeout.
		w.replyToIdlePeer(l, max(w.idleAt, l.pacer.nextAt))
		if l.isChild && l.sentHead != wave.ID {
			l.sentHead = wave.ID
			w.Environment.Counters["overlay.records_pushed"] += uint64(recordCount)
			w.pushes.sendWave(l, waveHeader{Base: wave.Base, ID: wave.ID, CoveredEnd: l.findCoveredEnd(coveredEnd)}, wave.Encoded)
		}
	}
}

// announceHead sends an empty wave that is its own base, after head has changed without a wave. A child that lacks it pulls.
func (w *waveRelay) announceHead(head replica.WaveID) {
	w.relayWave(&replica.Wave{Base: head, ID: head}, 0)
}

// followParent adopts the newest wave of the peer of l, if that is the parent and the ring includes that wave.
// Of a parent and a backup parent, one is late, so the wave must then be the newest that the ring includes.
func (w *waveRelay) followParent(l *peerLink) {
	history := w.State.History()
	if w.tree.isUpstream(l) && l.peerHead != 0 && l.peerHead != w.head && history.Includes(l.peerHead) &&
		(w.tree.backup == nil || l.peerHead == history.GetNewestCheckpoint().ID) {
		w.announceHead(l.peerHead)
	}
}

func (w *waveRelay) handleWave(l *peerLink, body *Push) error {
	if w.tree.backup != nil && w.isDuplicateWave(l, body.Wave) {
		l.peerHead = body.Wave.ID
		return nil
	}
	l.heldWaves = append(l.heldWaves, body)
	if w.tree.isUpstream(l) {
		w.recordWaveArrival()
		w.extendBackup(l, body.Wave)
	}
	return w.mergeHeldWaves(l)
}

// mergeHeldWaves runs after each wave and each pull of l. A wave that it cannot merge becomes a pull.
func (w *waveRelay) mergeHeldWaves(l *peerLink) error {
	for !l.IsClosed {
		w.followParent(l)
		if len(l.heldWaves) == 0 {
			break
		}
		body := l.heldWaves[0]
		hasBase := w.State.Genesis() != nil && w.State.History().Includes(body.Wave.Base)
		if !hasBase && l.isPulling() {
			break
		}
		l.heldWaves, l.peerHead = slices.Delete(l.heldWaves, 0, 1), body.Wave.ID
		if hasBase {
			if err := w.mergeWave(l, body); err == nil {
				continue
			} else if !errors.Is(err, compact.ErrUnknownTable) {
				return err
			}
		}
		w.CountEvent("overlay.waves_replaced_by_pull")
		w.pulls.fetcher.scheduleQuery(l, 0)
		replacement := w.pulls.requestPull(l)
		replacement.isDigestUnknown, replacement.head = true, body.Wave.ID
	}
	return nil
}

func (w *waveRelay) mergeWave(l *peerLink, body *Push) error {
	buffer := acquireRecordBuffer()
	defer recordBuffers.Put(buffer)
	records, err := body.Decode(*buffer, w.epochs.findRecentEpoch)
	if err != nil {
		return err
	}
	*buffer = records
	header := body.Wave
	if header.CoveredEnd > l.describedEnd {
		return errors.New("a wave covers changes that the link has not described")
	}
	wave := replica.Wave{Base: header.Base, ID: header.ID, Records: records, Encoded: body.Update, CoveredEnd: header.CoveredEnd}
	if err := w.State.MergeWave(wave, l.ID); err != nil || !w.tree.isUpstream(l) {
		return err
	}
	w.relayWave(&wave, len(records))
	// Changes that the parent has supplied outside a wave are covered only once a push has named their index.
	if header.CoveredEnd == l.describedEnd && w.getHead().CoveredEnd() < w.State.History().End() {
		w.pushes.reportEnd(l)
	}
	return nil
}
