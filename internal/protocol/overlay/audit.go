package overlay

import (
	"errors"
	"time"

	"ringlet/internal/protocol/overlay/ringdiff"
)

// A pull by vector misses a record that an entry covers wrongly, as when two processes of one
// host draw the same incarnation. So an audit follows, which compares the rings by hash.
//
// Under load, rings always differ by the records in flight. An audit therefore
// exchanges only hashes at first, and fetches the spans that keep differing.
const (
	// An audit starts from minAuditDelay to five times that after a pull.
	minAuditDelay = time.Second
	// auditStepDelay separates the first hashOnlyStepCount queries. It exceeds the time that a push takes.
	auditStepDelay    = 3 * rootPushInterval
	hashOnlyStepCount = 8
)

// Overloaded hosts are seconds apart, so most spans keep differing. Fetching those would
// transfer the whole ring after each pull, which would keep the hosts overloaded.
// If too many spans of a changing ring differ, an audit checks a sample and is repeated.
const (
	// After each hash-only step, a quarter as many spans may differ, from initialSpanLimit down to auditSampleSize.
	initialSpanLimit = 16384
	auditSampleSize  = 16
	// The delay of an audit grows by auditRetryDelay with each consecutive sample, up to maxAuditRetryDelay.
	auditRetryDelay    = 20 * time.Second
	maxAuditRetryDelay = time.Minute
)

// auditor checks the pulls by vector on gossip links. No message waits for it.
type auditor struct {
	*localHost
	links *linkTable
}

// auditState is one link's part in the audit.
type auditState struct {
	// isUnaudited means that no hash has confirmed the last pull by vector.
	isUnaudited bool
	// isAuditing is true from the scheduling of an audit to its end. needsAudit
	// means that a pull by vector has completed since the last audit began.
	isAuditing, needsAudit bool
	auditStepCount         int
	// auditDigest is the local ring's at the start of the audit. isAuditSampled means that the audit has dropped spans.
	auditDigest    uint64
	isAuditSampled bool
	auditBackoff   time.Duration
	// queriedAudit is the session whose query is unanswered, or nil.
	queriedAudit *ringdiff.Session
}

// recordPull runs after each pull. isVerified means that hashes have confirmed its result.
func (a *auditor) recordPull(l *link, isVerified bool) {
	l.isUnaudited, l.needsAudit = !isVerified, !isVerified
	a.scheduleAudit(l)
}

func (a *auditor) scheduleAudit(l *link) {
	if !l.needsAudit || l.isAuditing || !l.purpose.isGossip() {
		return
	}
	l.isAuditing = true
	a.environment.AfterFunc(l.auditBackoff+minAuditDelay+a.environment.DrawDelay(4*minAuditDelay), func() {
		if l.isAuditing = l.needsAudit && !l.isClosed; l.isAuditing {
			a.countEvent("overlay.audits")
			l.needsAudit, l.auditStepCount = false, 0
			l.auditDigest, l.isAuditSampled = a.state.Ring().Digest(), false
			a.advanceAudit(l, ringdiff.NewSession(a.state.Ring()), nil)
		} else {
			l.auditBackoff = 0
		}
	})
}

// advanceAudit queries the spans that differ from the peer's last answer, or ends the audit.
func (a *auditor) advanceAudit(l *link, session *ringdiff.Session, unresolved []ringdiff.Fingerprint) {
	if l.isClosed {
		return
	}
	switch err := session.AddUnresolved(unresolved); {
	case err != nil:
		a.links.refuseLink(l, err)
	case session.IsComplete() || !l.isUnaudited:
		a.endAudit(l)
	default:
		a.limitSpans(l, session)
		l.queriedAudit = session
		l.auditStepCount++
		a.links.sendFrame(l, encodeFrame(frameQuery, query{Ring: session.BuildQuery(), OmitsRecords: l.auditStepCount <= hashOnlyStepCount, IsAudit: true}))
	}
}

func (a *auditor) limitSpans(l *link, session *ringdiff.Session) {
	if l.auditStepCount > hashOnlyStepCount || a.state.Ring().Digest() == l.auditDigest {
		return
	}
	if count := session.CountUnresolved(); count > max(auditSampleSize, initialSpanLimit>>(2*l.auditStepCount)) {
		a.countEvent("overlay.audits_sampled")
		l.isAuditSampled = true
		session.KeepSample(a.environment.Random.IntN(count), auditSampleSize)
	}
}

func (a *auditor) endAudit(l *link) {
	if l.isAuditSampled && l.isUnaudited {
		l.needsAudit, l.auditBackoff = true, min(l.auditBackoff+auditRetryDelay, maxAuditRetryDelay)
	} else {
		l.auditBackoff = 0
	}
	l.isAuditing, l.isUnaudited = false, l.needsAudit
	a.scheduleAudit(l)
}

// handleAnswer runs after the answer's records have been merged.
func (a *auditor) handleAnswer(l *link, body *answer) error {
	session, delay := l.queriedAudit, time.Duration(0)
	if session == nil {
		return errors.New("an audit's answer arrived without a query")
	}
	if l.queriedAudit = nil; l.auditStepCount <= hashOnlyStepCount {
		delay = auditStepDelay
	}
	a.environment.AfterFunc(delay, func() { a.advanceAudit(l, session, body.Ring.Unresolved) })
	return nil
}
