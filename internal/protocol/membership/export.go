package membership

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// maxWritesPerRequest limits the export batches in one message.
const maxWritesPerRequest = 256

// firstAttemptTimeout is how long an export waits for its quorum before it goes through another voter.
const firstAttemptTimeout = 150 * time.Millisecond

// floodTimeoutFactor times that timeout is when an export is flooded.
const floodTimeoutFactor = 3

// latencyRetention is how long a slow export lengthens firstAttemptTimeout.
const latencyRetention = 5 * time.Second

// exportRetryDelay separates the first two floods of an export.
const exportRetryDelay = 500 * time.Millisecond

// exporter holds the host's own exports that are not yet in the ring. They
// are never cancelled while the identity lasts.
type exporter struct {
	*process
	writer   *writeSender
	identity *identityKeeper
	domains  *domainTable
	waitList *waitList

	retry   *retry
	pending []*pendingExport
	// unsent holds the exports of the current event, which share one message.
	unsent []quorumWrite
	// latency is how long the successful attempt of the export that completed at completedAt took.
	latency, completedAt time.Duration
	// slowRelay is the last voter through which a first attempt timed out, and fastRelay
	// the one that has since completed a write in its place.
	slowRelay, fastRelay hostid.Node
}

type pendingExport struct {
	pendingWrite
	done func()
	// queuedAt is the time of the first attempt under the newest epoch.
	queuedAt time.Duration
	// relay is the voter of that attempt, and secondRelay that of the one at relayedAgainAt, or 0.
	relay, secondRelay hostid.Node
	// floodedAt is the time of the first flood, or 0.
	relayedAgainAt, floodedAt time.Duration
}

// getAttemptTime returns when the export was first sent to voter.
func (p *pendingExport) getAttemptTime(voter hostid.Node) time.Duration {
	switch voter {
	case p.relay:
		return p.queuedAt
	case p.secondRelay:
		return p.relayedAgainAt
	default:
		return max(p.queuedAt, p.floodedAt)
	}
}

func (e *exporter) startExport(records ring.Records, done func()) {
	write := quorumWrite{Token: e.environment.Random.Uint64(), Exports: slices.Clone(records), ChangeCount: e.getOwnChangeCount()}
	export := &pendingExport{pendingWrite: pendingWrite{write: write}, done: done}
	e.pending = append(e.pending, export)
	e.appendDurable(entryExport, storedWrite{Write: write})
	e.queueExport(export)
}

func (e *exporter) queueExport(export *pendingExport) {
	export.queuedAt, export.relay, export.secondRelay, export.floodedAt = e.environment.Now(), e.selectRelay(), 0, 0
	if e.unsent = append(e.unsent, export.write); len(e.unsent) == 1 {
		e.environment.Post(e.sendNewExports)
	}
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

func (e *exporter) sendNewExports() {
	writes := e.unsent
	e.unsent = nil
	if !e.isRunning() || len(e.pending) == 0 {
		return
	}
	e.relayWrites(writes)
	if !e.retry.IsScheduled() {
		e.retry.restartWithin(firstAttemptTimeout)
	}
}

func (e *exporter) selectRelay() hostid.Node {
	newest := e.replica.Epoch(e.identity.ID.Domain)
	if e.fastRelay != e.slowRelay && newest.Voters.Contains(e.fastRelay) && !e.writer.health.isSuspected(e.fastRelay) {
		return e.fastRelay
	}
	return e.writer.selectRelay(newest, e.slowRelay)
}

func (e *exporter) relayWrites(writes []quorumWrite) {
	for batch := range slices.Chunk(writes, maxWritesPerRequest) {
		e.writer.sendThrough(e.selectRelay(), e.replica.Epoch(e.identity.ID.Domain), batch)
	}
}

// restartExports repeats the pending writes under a new epoch.
func (e *exporter) restartExports() {
	e.retry.Cancel()
	for _, export := range e.pending {
		e.countEvent("export_restarted")
		e.queueExport(export)
	}
}

// computeExportTimeout grows while exports are slow, because floods would make them slower.
func (e *exporter) computeExportTimeout() time.Duration {
	timeout := e.domains.getDomain(e.identity.ID.Domain).scheduler.scaleTimeout(firstAttemptTimeout)
	if e.environment.Now() > e.completedAt+latencyRetention {
		return timeout
	}
	return max(timeout, 2*e.latency)
}

// listOverdue returns the writes whose first attempt was at least timeout ago.
func (e *exporter) listOverdue(timeout time.Duration) (overdue []*pendingExport) {
	return slices.DeleteFunc(slices.Clone(e.pending), func(export *pendingExport) bool { return e.environment.Now() < export.queuedAt+timeout })
}

// relayExportsAgain sends each write whose first attempt has timed out through another voter, once.
// Later exports use that voter too, because the first may be paused.
func (e *exporter) relayExportsAgain() {
	var writes []quorumWrite
	for _, export := range e.listOverdue(e.computeExportTimeout()) {
		if export.secondRelay == 0 {
			e.slowRelay, writes = export.relay, append(writes, export.write)
			export.secondRelay, export.relayedAgainAt = e.selectRelay(), e.environment.Now()
		}
	}
	if len(writes) > 0 {
		e.countEvent("export_relayed_again")
		e.relayWrites(writes)
	}
}

// resendExports floods the writes that two relays have failed to complete.
func (e *exporter) resendExports() {
	e.relayExportsAgain()
	overdue := e.listOverdue(floodTimeoutFactor * e.computeExportTimeout())
	if len(overdue) == 0 {
		e.retry.restartWithin(firstAttemptTimeout / 2)
		return
	}
	if delay := e.network.DrawFloodDelay(); delay > 0 {
		e.retry.Reschedule(delay)
		return
	}
	e.countEvent("export_flooded")
	var writes []quorumWrite
	for _, export := range overdue {
		export.floodedAt, writes = cmp.Or(export.floodedAt, e.environment.Now()), append(writes, export.write)
	}
	for batch := range slices.Chunk(writes, maxWritesPerRequest) {
		e.writer.broadcastWrites(e.replica.Epoch(e.identity.ID.Domain), e.retry, batch...)
	}
	e.retry.recordAttempt()
}

// recordExportAcknowledgement counts a voter's acknowledgement that has arrived from relay.
func (e *exporter) recordExportAcknowledgement(relay hostid.Node, message *writeAcknowledgement, newest *epoch.Epoch) {
	var completed ring.Records
	for _, export := range e.pending {
		if export.recordAcknowledgement(message, newest) {
			e.countEvent("export_acknowledged")
			e.completedAt = e.environment.Now()
			e.latency = e.completedAt - export.getAttemptTime(relay)
			if relay != export.relay {
				e.fastRelay = relay
			}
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
	if len(e.pending) > 0 {
		e.retry.restartWithin(exportRetryDelay)
	}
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
		e.retry.Cancel()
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
