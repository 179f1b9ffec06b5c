package transfer

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

const (
	// quorumLifetime is how long a completed export shows that the site has a quorum. Slow
	// exports extend it, and stallTimeout.
	quorumLifetime = 3 * time.Second
	// Without that evidence, one batch takes at most the free count divided by
	// trialDivisor, or one address.
	trialDivisor = 16
	// stallTimeout is how long a batch may be pending before the host drops the queued
	// exports, whose addresses it withholds from its own site, and accepts no more.
	stallTimeout = 500 * time.Millisecond
	// poolDelay is how long an export waits for others to share its batch.
	poolDelay = 10 * time.Millisecond
	// maxLatency limits what one slow export adds to these.
	maxLatency = time.Second
	// quorumWriteStepCount counts the messages in a row: to the relay, to the voters, and back.
	quorumWriteStepCount = 4
)

// exportQueue writes exports in batches. A batch waits for the pending ones, unless it is at least as large as
// they are. An export cannot be cancelled, so a host whose site has lost its quorum loses the use of about two batches.
type exportQueue struct {
	host     *Host
	transfer func(*block.Set, ownership.Recipient, func(Grant))
	task     *env.Task
	// isSiteCovered is that of Sender.SetCoverageCheck.
	isSiteCovered func() bool
	queued        []*queuedExport
	// startedAt is when the pending batches began, or one of them completed, and latency how long the last completed one took.
	startedAt, latency time.Duration
	hasQuorumUntil     time.Duration
}

type queuedExport struct {
	offsets   *block.Set
	recipient ownership.Recipient
	done      func(Grant, bool)
}

func newExportQueue(host *Host, transfer func(*block.Set, ownership.Recipient, func(Grant))) *exportQueue {
	q := &exportQueue{host: host, transfer: transfer, isSiteCovered: func() bool { return false }}
	q.task = env.NewTask(host, q.writeBatch)
	host.State.Subscribe(q.handleChange)
	return q
}

// handleChange takes the exports of the site's other hosts as evidence of a quorum too.
func (q *exportQueue) handleChange(change replica.Change) {
	domain := q.host.Member.Self().Domain
	isOwnExport := func(record ring.Record) bool { return record.Author.Domain == domain && record.Kind() == ring.Export }
	if slices.ContainsFunc(change.Changed, isOwnExport) {
		q.hasQuorumUntil = max(q.hasQuorumUntil, q.host.Now()+quorumLifetime)
	}
}

func (q *exportQueue) computeStallTime() time.Duration {
	return q.startedAt + stallTimeout + 2*q.latency
}

func (q *exportQueue) isStalled() bool {
	return q.host.Now() >= q.computeStallTime() && len(q.host.Member.PendingExports()) > 0
}

func (q *exportQueue) collectOffsets() *block.Set {
	var offsets block.Set
	for _, export := range q.queued {
		offsets.Or(&export.offsets.Bitmap)
	}
	return &offsets
}

func (q *exportQueue) enqueueExport(offsets *block.Set, recipient ownership.Recipient, done func(Grant, bool)) {
	q.queued = append(q.queued, &queuedExport{offsets.Copy(), recipient, done})
	q.task.ScheduleWithin(poolDelay)
}

// SetCoverageCheck sets a function that reports whether most hosts of the site are known to be in reach.
// That counts as evidence of a quorum only for exports to the own site's suspended hosts, because it outlasts a cut.
func (s *Sender) SetCoverageCheck(isSiteCovered func() bool) { s.exports.isSiteCovered = isSiteCovered }

// computeBatchLimit returns the number of addresses that may start their export now.
func (q *exportQueue) computeBatchLimit() int {
	pending := Grant{Records: q.host.Member.PendingExports()}
	isForOtherSite := func(export *queuedExport) bool { return export.recipient.ID.Domain != q.host.Member.Self().Domain }
	hasQuorum := q.host.Now() < q.hasQuorumUntil || (q.isSiteCovered() && !slices.ContainsFunc(q.queued, isForOtherSite))
	switch {
	case hasQuorum && !q.isStalled() && q.collectOffsets().Count() >= pending.CountAddresses():
		return int(q.host.State.Plan().Size())
	case pending.IsEmpty():
		return max(1, q.host.Allocator.Counts().Free/trialDivisor)
	default:
		return 0
	}
}

// writeBatch starts its exports in one event, so they share one quorum write.
func (q *exportQueue) writeBatch() {
	// On a saturated machine each step of a quorum write is about as late as this timer.
	q.latency = max(q.latency, min(quorumWriteStepCount*q.task.MeasureLateness(), maxLatency))
	now, limit, isStalled := q.host.Now(), q.computeBatchLimit(), q.isStalled()
	if len(q.host.Member.PendingExports()) == 0 {
		q.startedAt = now
	}
	for len(q.queued) > 0 && (limit > 0 || isStalled) {
		export := q.queued[0]
		if isStalled {
			q.host.Counters.Increment("refill.exports_dropped")
			export.offsets.Clear()
		}
		part := takeHighest(export.offsets, limit)
		limit -= part.Count()
		isLast := export.offsets.IsEmpty()
		if isLast {
			q.queued = q.queued[1:]
		}
		q.transfer(part, export.recipient, func(grant Grant) {
			if !grant.IsEmpty() {
				q.host.Counters.Increment("refill.exports_sent")
				q.startedAt, q.latency = q.host.Now(), min(q.host.Now()-now, maxLatency)
				q.hasQuorumUntil = q.host.Now() + quorumLifetime + q.latency
			}
			if len(q.queued) > 0 {
				q.task.ScheduleWithin(0)
			}
			if isLast || !grant.IsEmpty() {
				export.done(grant, isLast)
			}
		})
	}
	if len(q.queued) > 0 {
		q.task.ScheduleWithin(q.computeStallTime() - now)
	}
}

// takeHighest removes up to count offsets from the upper end of offsets, and returns them.
func takeHighest(offsets *block.Set, count int) *block.Set {
	taken := offsets.Copy()
	if keptCount := offsets.Count() - count; keptCount > 0 {
		lastKept, _ := offsets.Select(uint32(keptCount - 1))
		taken.RemoveSpan(block.NewSpan(0, lastKept+1))
	}
	offsets.AndNot(&taken.Bitmap)
	return taken
}
