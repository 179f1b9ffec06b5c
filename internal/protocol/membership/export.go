package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// maxWritesPerRequest limits the export batches in one message.
const maxWritesPerRequest = 256

// firstAttemptTimeout is how long an export waits for its quorum before it is flooded.
const firstAttemptTimeout = 150 * time.Millisecond

// latencyRetention is how long a slow export lengthens firstAttemptTimeout.
const latencyRetention = 5 * time.Second

// exportRetryDelay separates the first two floods of an export.
const exportRetryDelay = 500 * time.Millisecond

// exportState holds the host's own exports that are not yet in the ring. They
// are never cancelled while the identity lasts.
type exportState struct {
	retry   *retry
	pending []*pendingExport
	// unsent holds the exports of the current event, which share one message.
	unsent []quorumWrite
	// latency is how long the export that completed at completedAt took.
	latency, completedAt time.Duration
}

type pendingExport struct {
	pendingWrite
	done func()
	// queuedAt is the time of the first attempt under the newest epoch.
	queuedAt time.Duration
}

// Export durably logs export records whose spans the caller has relinquished,
// and retries their quorum write, across restarts, until it completes or a
// decided epoch includes them. It then merges them into the replica and calls
// done, which may be nil. done is not called if the identity is fenced first.
func (m *Membership) Export(records ring.Records, done func()) {
	write := quorumWrite{Token: m.environment.Random.Uint64(), Exports: slices.Clone(records)}
	export := &pendingExport{pendingWrite: pendingWrite{write: write}, done: done}
	m.exports.pending = append(m.exports.pending, export)
	m.appendDurable(entryExport, storedWrite{Write: write})
	m.queueExport(export)
}

func (m *Membership) queueExport(export *pendingExport) {
	export.queuedAt = m.environment.Now()
	if m.exports.unsent = append(m.exports.unsent, export.write); len(m.exports.unsent) == 1 {
		m.environment.Post(m.sendNewExports)
	}
}

// PendingExports returns the logged exports that are not yet in the ring.
func (m *Membership) PendingExports() ring.Records {
	var records ring.Records
	for _, export := range m.exports.pending {
		records = append(records, export.write.Exports...)
	}
	return records
}

func (m *Membership) isPendingExport(record ring.Record) bool {
	return slices.ContainsFunc(m.exports.pending, func(export *pendingExport) bool {
		return slices.ContainsFunc(export.write.Exports, func(pending ring.Record) bool {
			return pending.Register == record.Register && pending.Contains(record.First)
		})
	})
}

func (m *Membership) sendNewExports() {
	writes := m.exports.unsent
	m.exports.unsent = nil
	if !m.isRunning() || len(m.exports.pending) == 0 {
		return
	}
	for batch := range slices.Chunk(writes, maxWritesPerRequest) {
		m.sendWrites(m.replica.Epoch(m.identity.ID.Domain), batch)
	}
	if !m.exports.retry.IsScheduled() {
		m.exports.retry.restartWithin(firstAttemptTimeout)
	}
}

// restartExports repeats the pending writes under a new epoch.
func (m *Membership) restartExports() {
	m.exports.retry.Cancel()
	for _, export := range m.exports.pending {
		m.countEvent("export_restarted")
		m.queueExport(export)
	}
}

// computeExportTimeout grows while exports are slow, because floods would make them slower.
func (m *Membership) computeExportTimeout() time.Duration {
	timeout := m.getDomain(m.identity.ID.Domain).scaleTimeout(firstAttemptTimeout)
	if m.environment.Now() > m.exports.completedAt+latencyRetention {
		return timeout
	}
	return max(timeout, 2*m.exports.latency)
}

// resendExports floods the writes whose first attempt has timed out.
func (m *Membership) resendExports() {
	var writes []quorumWrite
	for _, export := range m.exports.pending {
		if export.queuedAt+m.computeExportTimeout() <= m.environment.Now() {
			writes = append(writes, export.write)
		}
	}
	if len(writes) == 0 {
		m.exports.retry.restartWithin(firstAttemptTimeout / 2)
		return
	}
	if delay := m.network.DrawFloodDelay(); delay > 0 {
		m.exports.retry.Reschedule(delay)
		return
	}
	m.countEvent("export_flooded")
	for batch := range slices.Chunk(writes, maxWritesPerRequest) {
		m.broadcastWrites(m.replica.Epoch(m.identity.ID.Domain), m.exports.retry, batch...)
	}
	m.exports.retry.recordAttempt()
}

func (m *Membership) recordExportAcknowledgement(from hostid.Node, tokens []uint64, newest *epoch.Epoch) {
	var completed ring.Records
	for _, export := range m.exports.pending {
		if export.recordAcknowledgement(from, tokens, newest) {
			m.countEvent("export_acknowledged")
			m.exports.completedAt = m.environment.Now()
			m.exports.latency = m.exports.completedAt - export.queuedAt
			completed = append(completed, export.write.Exports...)
		}
	}
	if len(completed) == 0 {
		return
	}
	if err := m.replica.MergeRecords(completed, replica.Local); err != nil {
		m.environment.Logger.Error("cannot merge a completed export", "error", err)
	}
	m.completeExports()
	if len(m.exports.pending) > 0 {
		m.exports.retry.restartWithin(exportRetryDelay)
	}
}

// completeExports ends the exports that the ring includes, whether this host
// merged them or a decided epoch did.
func (m *Membership) completeExports() {
	for _, export := range slices.Clone(m.exports.pending) {
		if !includesRecords(m.replica.Ring(), export.write.Exports) {
			continue
		}
		m.countEvent("export_completed")
		m.endExport(export)
		if export.done != nil {
			m.environment.Post(export.done)
		}
	}
}

// dropExports ends the exports of a fenced identity, which no voter accepts. A
// round either includes them or takes their ranges over.
func (m *Membership) dropExports() {
	for len(m.exports.pending) > 0 {
		m.countEvent("export_dropped")
		m.endExport(m.exports.pending[0])
	}
}

func (m *Membership) endExport(export *pendingExport) {
	m.environment.Log.Append(entryExportEnd, codec.Encode(export.write.Token))
	m.removeExport(export.write.Token)
	if len(m.exports.pending) == 0 {
		m.exports.retry.Cancel()
		m.scheduleWaiters()
	}
}

func (m *Membership) removeExport(token uint64) {
	m.exports.pending = slices.DeleteFunc(m.exports.pending, func(export *pendingExport) bool { return export.write.Token == token })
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
