package refill

import (
	"time"

	"ringlet/internal/core/env"
)

// Without a sync, a host orders the reachable free count divided by unsyncedShareDivisor, or minUnsyncedCount.
const (
	unsyncedShareDivisor = 8
	minUnsyncedCount     = 32
)

// syncLimit keeps a host whose disk hangs from ordering space that it can neither use nor return.
// One sync covers the orders of a RequestTimeout, so that a slow disk delays a burst only once.
type syncLimit struct {
	*demand
	// handleSyncEnd runs once a refused order can be tried again.
	handleSyncEnd func()
	// unsyncedCount is what the host has ordered since syncedUntil.
	unsyncedCount int
	syncedUntil   time.Duration
	isSyncing     bool
}

// allowOrder reports whether the host may order count addresses now. If not, it awaits a sync.
func (l *syncLimit) allowOrder(count int) bool {
	if l.isSyncing || l.isExempt() {
		return !l.isSyncing
	}
	reachableFreeCount := max(l.sites.sumInventories().FreeCount/linkCount,
		int(l.estimateMeanFree())*len(l.host.State.Epoch(l.host.Member.Self().Domain).Members))
	if l.unsyncedCount+count <= max(reachableFreeCount/unsyncedShareDivisor, minUnsyncedCount) {
		return true
	}
	l.isSyncing = true
	l.host.AwaitSync(func(err error) {
		if err != nil {
			l.host.AfterFunc(env.StallRetryDelay, l.endSync)
			return
		}
		l.unsyncedCount, l.syncedUntil = 0, l.host.Now()+RequestTimeout
		l.endSync()
	})
	return false
}

func (l *syncLimit) endSync() {
	l.isSyncing = false
	l.handleSyncEnd()
}

// isExempt is also true while grants are so slow that a further sync would refuse the waiting starts.
func (l *syncLimit) isExempt() bool {
	return l.host.Now() < l.syncedUntil || l.budget.excessLatency > exportTimeout/2
}

// hasRecentSync reports whether a sync may have delayed the order for a request that still waits.
func (l *syncLimit) hasRecentSync() bool { return l.isSyncing || l.host.Now() < l.syncedUntil }

func (l *syncLimit) recordOrder(count int) {
	if !l.isExempt() {
		l.unsyncedCount += count
	}
}
