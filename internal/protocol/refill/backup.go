package refill

import (
	"slices"

	"ringlet/internal/core/hostid"
)

// sendBackupOrder orders for the waiting requests from a second matchmaker, so that no single host or disk
// decides their latency. It sends one such order until the queue is empty again, and none while grants are slow.
func (r *requester) sendBackupOrder(waiterCount int) {
	if r.hasBackupOrder = r.hasBackupOrder && waiterCount > 0; r.hasBackupOrder || waiterCount == 0 || waiterCount > minRepeatCount {
		return
	}
	if r.pool != nil || len(r.spans) > 0 || !r.mayRepeatInSite() || r.demand.estimateMeanFree() < minBackupMean {
		return
	}
	healthy := r.topology.matchmakerLinks.listHealthy()
	unused := slices.DeleteFunc(slices.Clone(healthy), func(node hostid.Node) bool { return r.countPending(node) > 0 })
	backup := order{Count: waiterCount, RequiredCount: waiterCount, UrgentCount: waiterCount, HasWaiters: true, IsLocal: true}
	if len(healthy)-len(unused) != 1 || len(unused) == 0 || !r.allowOrder(backup) {
		return
	}
	r.hasBackupOrder = true
	r.host.Counters.Increment("refill.backup_orders_sent")
	backup.Recipient, _ = r.host.Owner.DescribeSelf()
	r.sendOrder(unused[0], backup)
}
