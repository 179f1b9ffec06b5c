package membership

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// maxWritesPerRequest limits the export batches in one message.
const maxWritesPerRequest = 256

// firstAttemptTimeout is how long an export waits for its quorum before it goes through another voter.
const firstAttemptTimeout = 150 * time.Millisecond

// latencyRetention is how long a slow export lengthens firstAttemptTimeout.
const latencyRetention = 5 * time.Second

// exporter holds the host's own exports that are not yet in the ring. They
// are never cancelled while the identity lasts.
type exporter struct {
	*process
	identity *identityKeeper
	domains  *domainTable
	waitList *waitList

	task    *env.Task
	pending []*pendingExport
	// latency is how long the successful attempt of the export that completed at completedAt took.
	latency, completedAt time.Duration
	// relayIndex selects the voter that relays the exports. A timeout advances it, and a completed export restores its own.
	relayIndex int
	// timedOutAt is when an attempt last timed out.
	timedOutAt time.Duration
}

type pendingExport struct {
	pendingWrite
	done func()
	// attempts lists those under the newest epoch.
	attempts []exportAttempt
	// dueAt is the time of the next attempt.
	dueAt time.Duration
}

type exportAttempt struct {
	relay      hostid.Node
	relayIndex int
	sentAt     time.Duration
}

func (e *exporter) startExport(records ring.Records, done func()) {
	write := quorumWrite{Token: e.environment.Random.Uint64(), Exports: slices.Clone(records), ChangeCount: e.getOwnChangeCount()}
	export := &pendingExport{pendingWrite: pendingWrite{write: write}, done: done}
	e.pending = append(e.pending, export)
	e.appendDurable(entryExport, storedWrite{Write: write})
	e.queueExport(export)
}

// queueExport makes a first attempt after the current event, whose exports share one message.
func (e *exporter) queueExport(export *pendingExport) {
	export.attempts, export.dueAt = nil, e.environment.Now()
	e.environment.Post(e.sendDueExports)
}

func (e *exporter) listPending() ring.Records {
	var records ring.Records
	for _, export := range e.pending {
		records = append(records, export.write.Exports...)
	}
	return records
}

// coversRecord reports whether exports account for every address of record.
// A ring joins adjacent exports, so a match of one address proves nothing.
func coversRecord(exports ring.Records, record ring.Record) bool {
	unexplained := block.NewSet(record.Span)
	for _, pending := range exports {
		if pending.Register == record.Register {
			unexplained.RemoveSpan(pending.Span)
		}
	}
	return unexplained.Count() == 0
}

// restartExports repeats the pending writes under a new epoch.
func (e *exporter) restartExports() {
	for _, export := range e.pending {
		e.countEvent("export_restarted")
		e.queueExport(export)
	}
}

// computeExportTimeout grows while exports are slow, because repetitions would make them slower.
func (e *exporter) computeExportTimeout() time.Duration {
	timeout := e.domains.getDomain(e.identity.ID.Domain).scheduler.scaleTimeout(firstAttemptTimeout)
	if e.environment.Now() > e.completedAt+latencyRetention {
		return timeout
	}
	return max(timeout, 2*e.latency)
}

// sendDueExports sends the new exports, and repeats through the next voter those that have timed out.
func (e *exporter) sendDueExports() {
	if !e.isRunning() || len(e.pending) == 0 {
		return
	}
	now, newest := e.environment.Now(), e.replica.Epoch(e.identity.ID.Domain)
	due := slices.DeleteFunc(slices.Clone(e.pending), func(export *pendingExport) bool { return export.dueAt > now })
	isRepeat := slices.ContainsFunc(due, func(export *pendingExport) bool { return len(export.attempts) > 0 })
	if isRepeat {
		e.countEvent("export_relayed_again")
		e.relayIndex++
		// All pending exports share the repetition, so that its rate does not depend on their number.
		due, e.timedOutAt = e.pending, now
	} else if now > e.timedOutAt+latencyRetention && newest.Voters.Contains(e.self.Node) {
		// A voter is its own best relay, because another may add a round trip between sites.
		e.relayIndex = 0
	}
	attempt := exportAttempt{e.selectVoter(newest, e.relayIndex), e.relayIndex, now}
	policy := backoff.Policy{Initial: e.computeExportTimeout(), Limit: maxRetryDelay}
	var writes []quorumWrite
	for _, export := range due {
		export.dueAt, writes = now+policy.ComputeDelay(len(export.attempts)), append(writes, export.write)
		if len(export.attempts) < epoch.MaxVoterCount {
			export.attempts = append(export.attempts, attempt)
		}
	}
	e.identity.sendWrites(attempt.relay, newest, isRepeat, writes...)
	next := slices.MinFunc(e.pending, func(first, second *pendingExport) int { return cmp.Compare(first.dueAt, second.dueAt) })
	e.task.Reschedule(next.dueAt - now)
}

// recordLatency measures the attempt of a completed export that went through relay, and keeps that relay.
func (e *exporter) recordLatency(export *pendingExport, relay hostid.Node) {
	for _, attempt := range slices.Backward(export.attempts) {
		if attempt.relay == relay {
			e.completedAt, e.relayIndex = e.environment.Now(), attempt.relayIndex
			e.latency = e.completedAt - attempt.sentAt
			return
		}
	}
}

// recordExportAcknowledgement counts a voter's acknowledgement that has arrived from relay.
func (e *exporter) recordExportAcknowledgement(relay hostid.Node, message *writeAcknowledgement, newest *epoch.Epoch) {
	var completed ring.Records
	for _, export := range e.pending {
		if export.recordAcknowledgement(message, newest) {
			e.countEvent("export_acknowledged")
			e.recordLatency(export, relay)
			completed = append(completed, export.write.Exports...)
		}
	}
	if len(completed) == 0 {
		return
	}
	if err := e.replica.MergeRecords(completed, replica.Local); err != nil {
		e.environment.Logger.Error("cannot merge a completed export", "error", err)
	}
	e.completeExports()
}

// completeExports ends the exports that the ring includes, whether this host
// merged them or a decided epoch did.
func (e *exporter) completeExports() {
	for _, export := range slices.Clone(e.pending) {
		if !includesRecords(e.replica.Ring(), export.write.Exports) {
			continue
		}
		e.countEvent("export_completed")
		e.endExport(export)
		if export.done != nil {
			e.environment.Post(export.done)
		}
	}
}

// dropExports ends the exports of a fenced identity, which no voter accepts. A
// round either includes them or takes their ranges over.
func (e *exporter) dropExports() {
	for len(e.pending) > 0 {
		e.countEvent("export_dropped")
		e.endExport(e.pending[0])
	}
}

func (e *exporter) endExport(export *pendingExport) {
	e.environment.Log.Append(entryExportEnd, codec.Encode(export.write.Token))
	e.removeExport(export.write.Token)
	if len(e.pending) == 0 {
		e.task.Cancel()
		e.waitList.scheduleWaiters()
	}
}

func (e *exporter) removeExport(token uint64) {
	e.pending = slices.DeleteFunc(e.pending, func(export *pendingExport) bool { return export.write.Token == token })
}

// includesRecords reports whether merging records would leave state unchanged.
func includesRecords(state *ring.Ring, records ring.Records) bool {
	for _, record := range records {
		coveredCount := 0
		for current := range state.Ranges(record.Span) {
			if current.Compare(record.Register) < 0 {
				return false
			}
			coveredCount += current.Count()
		}
		if coveredCount < record.Count() {
			return false
		}
	}
	return true
}
