package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
)

// exportTracker holds a matchmaker's orders to other sites, apart from last resorts, while no count has their
// addresses: until the order is settled, and its recipient has had the time to report them.
type exportTracker struct {
	host   *transfer.Host
	task   *env.Task
	orders []*trackedOrder
	// isPublished is the AwaitsExport of the group's latest sum.
	isPublished bool
}

type trackedOrder struct {
	unsettledCount int
	// reportedAt is when the sums include the order's last grant.
	expiresAt, reportedAt time.Duration
}

// newExportTracker calls handleEmpty after the last order has expired.
func newExportTracker(host *transfer.Host, handleEmpty func()) *exportTracker {
	t := &exportTracker{host: host}
	t.task = env.NewTask(host, func() {
		if t.isEmpty() {
			handleEmpty()
		}
		for _, tracked := range t.orders {
			t.task.ScheduleWithin(tracked.expiresAt - host.Now())
		}
	})
	return t
}

// trackOrder adds an order for count addresses, and returns the function that takes its results.
func (t *exportTracker) trackOrder(count int) func(result) {
	tracked := &trackedOrder{unsettledCount: count, expiresAt: t.host.Now() + maxAnswerDelay}
	t.orders = append(t.orders, tracked)
	t.task.ScheduleWithin(maxAnswerDelay)
	return func(answer result) {
		now := t.host.Now()
		if !answer.Grant.IsEmpty() {
			tracked.reportedAt = now + hostTiming.interval + groupTiming.interval
		}
		if tracked.unsettledCount -= answer.SettledCount; tracked.unsettledCount <= 0 && now < tracked.expiresAt {
			tracked.expiresAt = max(tracked.reportedAt, now)
			t.task.ScheduleWithin(tracked.expiresAt - now)
		}
	}
}

func (t *exportTracker) isEmpty() bool {
	t.orders = slices.DeleteFunc(t.orders, func(tracked *trackedOrder) bool { return t.host.Now() >= tracked.expiresAt })
	return len(t.orders) == 0
}

// awaitsAddresses reports whether addresses may be on their way to this root or another, from another
// site or from a slow donor. The lack of a source then proves nothing.
func (m *matchmaker) awaitsAddresses() bool {
	groups := &m.sources.groups
	_, isOverdue := m.checkPendingOrders(&m.sources.hosts, &m.sources.leaves, groups)
	return isOverdue || !m.exports.isEmpty() || slices.ContainsFunc(groups.sources, func(known *source) bool {
		return known.AwaitsExport && !groups.isSilent(known, m.host.Now())
	})
}

// checkPendingOrders reports whether a source in tables that has reported unpinned addresses owes an answer, for
// under maxAnswerDelay, and whether such an answer is late. That source is debited or silent, so no order finds its addresses.
// No answer is late while no other peer has been heard from either, because a host that is cut off may use its own pins.
func (m *matchmaker) checkPendingOrders(tables ...*sourceTable) (isPending, isOverdue bool) {
	now := m.host.Now()
	for _, table := range tables {
		for _, known := range table.sources {
			orderedAt := known.orderedAt
			if orderedAt == env.DistantPast {
				orderedAt = m.search.checkedAt
			}
			if orderedAt <= now && now-orderedAt < maxAnswerDelay && (known.FreeCount > known.PinnedCount || known.AvailableCount > 0) {
				isLate := now-orderedAt >= minOrderTimeout || table.isSilent(known, now)
				isPending, isOverdue = true, isOverdue || (isLate && m.timeouts.contactAt > orderedAt)
			}
		}
	}
	return isPending, isOverdue
}
