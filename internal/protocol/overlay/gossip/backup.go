package gossip

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
)

// A paused or slow host stops the waves of its subtree, and swallows its pushes. A timeout cannot tell that
// from an idle or overloaded fleet, so a host acts only on evidence:
//
//  1. After the idle timeout without a wave, it sends a summary with IsIdle on its lazy links.
//  2. A neighbor that has a later wave replies with a summary.
//  3. If no wave arrives within lateDelay of such a summary, that neighbor becomes the host's backup parent.
//
// The link to a backup parent carries what the link to a parent does. Every position in the tree, and every
// other link, stays as it is. So a backup parent causes no election, and a wrong one costs only bytes.
const (
	// idleMargin and the interval between waves make the idle timeout.
	idleMargin = 130 * time.Millisecond
	// lateDelay grows by lateDelayPerDepth, so that the top of a stalled subtree acts first, and for all its descendants.
	lateDelay, lateDelayPerDepth = 120 * time.Millisecond, 20 * time.Millisecond
	// BackupDuration is how long a host keeps a backup parent after its parent has last been late.
	BackupDuration = 3 * time.Second
	// maxTimerLateness is exceeded by a host that lacks processor time itself, which a second parent would not help.
	maxTimerLateness = 50 * time.Millisecond
)

// backupState is the part of a waveRelay that detects a late parent.
type backupState struct {
	idleTask, lateTask *env.Task
	// idleAt is when the idle timeout of the last wave ends.
	idleAt time.Duration
	// candidate has named the wave missingHead, which the ring lacked at missingAt.
	candidate   *peerLink
	missingHead replica.WaveID
	missingAt   time.Duration
}

func (w *waveRelay) initializeBackup() {
	w.tree.isIdle = w.isIdle
	w.idleTask, w.lateTask = env.NewTask(w.Environment, w.handleIdleTimeout), env.NewTask(w.Environment, w.adoptBackup)
}

// isIdle reports whether no wave has arrived or started within the idle timeout.
func (w *waveRelay) isIdle() bool { return w.Environment.Now() >= w.idleAt }

func (w *waveRelay) recordWaveArrival() {
	w.headAt = w.Environment.Now()
	w.pushes.renewCredit()
	if w.tree.bypassChild != nil {
		w.tree.scheduleUpdate()
	}
	w.idleAt = w.headAt + w.computeInterval() + idleMargin
	w.idleTask.Reschedule(w.idleAt - w.headAt)
}

// handleIdleTimeout sends the summaries that the lazy links have omitted while the waves arrived.
func (w *waveRelay) handleIdleTimeout() {
	w.pushes.pushCredit = 0
	w.load.checkSaturation(w.Environment.Now(), w.idleTask.MeasureLateness())
	for _, l := range w.links.gossipPeers {
		if l.isLazy {
			w.pushes.scheduleFlush(l, l.pacer.nextAt)
		} else if l.peerNotice.HasBackup {
			w.tree.scheduleUpdate()
		}
	}
}

// handleSummary runs after the puller has recorded body.
func (w *waveRelay) handleSummary(l *peerLink, body *Summary) {
	w.followParent(l)
	l.isPeerIdle = body.IsIdle
	switch {
	case w.State.History().Includes(body.Head):
		w.replyToIdlePeer(l, w.Environment.Now())
	case body.OffersWaves && !w.load.isBusy() && w.head != 0 && w.canBeBackup(l) && (!w.lateTask.IsScheduled() || w.headAt > w.missingAt):
		w.candidate, w.missingHead, w.missingAt = l, body.Head, w.Environment.Now()
		w.lateTask.Reschedule(lateDelay + lateDelayPerDepth*time.Duration(w.tree.position.Depth))
	}
}

// replyToIdlePeer describes the replica by deadline, if the peer of l is idle and has named another wave than head.
func (w *waveRelay) replyToIdlePeer(l *peerLink, deadline time.Duration) {
	if l.isPeerIdle && l.isLazy && l.peerHead != w.head && !w.load.isBusy() {
		l.isPeerIdle = false
		w.pushes.scheduleFlush(l, deadline)
	}
}

// canBeBackup excludes the links between sites. They may be thin, and the waves late for that reason.
func (w *waveRelay) canBeBackup(l *peerLink) bool {
	return l.isLazy && !l.IsClosed && l.Peer.Site == w.Self.Site &&
		w.tree.parent != nil && l != w.tree.parent && l.peerNotice.Root == w.tree.position.Root
}

func (w *waveRelay) adoptBackup() {
	l, tree := w.candidate, w.tree
	w.candidate = nil
	if w.headAt > w.missingAt || !w.isIdle() || w.State.History().Includes(w.missingHead) || !w.canBeBackup(l) ||
		(tree.backup != nil && tree.backup.isPulling()) || w.IsResuming() || w.lateTask.MeasureLateness() > maxTimerLateness {
		return
	}
	if w.load.checkSaturation(w.Environment.Now(), w.lateTask.MeasureLateness()) {
		return
	}
	w.CountEvent("overlay.backup_parents_adopted")
	tree.backup, tree.backupEnd = l, w.Environment.Now()+BackupDuration
	tree.scheduleUpdate()
}

// isDuplicateWave reports whether the other of the two parents has delivered wave.
func (w *waveRelay) isDuplicateWave(l *peerLink, wave *waveHeader) bool {
	return len(l.heldWaves) == 0 && wave.Base != w.head && w.State.History().Includes(wave.ID)
}

// extendBackup keeps the backup parent if that delivers wave while the parent has yet to deliver its base.
func (w *waveRelay) extendBackup(l *peerLink, wave *waveHeader) {
	if parent := w.tree.parent; l == w.tree.backup && (parent == nil || (parent.peerHead != wave.Base && parent.peerHead != wave.ID)) {
		w.tree.backupEnd = w.Environment.Now() + BackupDuration
	}
}

// selectBypassChild serves a stalled host without a backup parent, whose other links may all lead to children.
// It exchanges pushes with one child that has a backup parent, until its own waves arrive again.
func (t *pushTree) selectBypassChild() {
	canBypass := func(l *peerLink) bool { return !l.IsClosed && l.peerNotice.HasBackup && l != t.parent }
	if t.parent == nil || t.backup != nil || !t.isIdle() {
		t.bypassChild = nil
	} else if t.bypassChild == nil || !canBypass(t.bypassChild) {
		t.bypassChild = nil
		if index := slices.IndexFunc(t.links.gossipPeers, canBypass); index >= 0 {
			t.bypassChild = t.links.gossipPeers[index]
		}
	}
}

// expireBackup runs after each selection of the parent.
func (t *pushTree) expireBackup() {
	switch l := t.backup; {
	case l == nil:
	case l.IsClosed || l == t.parent || l.peerNotice.Root == t.Self.Node || t.updatedAt >= t.backupEnd:
		t.backup = nil
	default:
		t.task.ScheduleWithin(t.backupEnd - t.updatedAt)
	}
}
