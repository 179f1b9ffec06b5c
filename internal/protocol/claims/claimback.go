package claims

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/duplicates"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// maxClaimBackInterval keeps the alarms of both hosts raised while a duplicate lasts.
const maxClaimBackInterval = ownership.RemoteHolderLifetime / 3

// claimBack drives the claims for addresses that local containers hold but
// that the host has lost, after false evidence or a conflict.
type claimBack struct {
	host     *transfer.Host
	resolver *duplicates.Resolver
	task     *env.Task
	interval time.Duration
}

func newClaimBack(host *transfer.Host, resolver *duplicates.Resolver) *claimBack {
	b := &claimBack{host: host, resolver: resolver}
	b.task = env.NewTask(host, b.sendClaims)
	return b
}

// scheduleRetry follows a change of the replica, which may name another owner.
func (b *claimBack) scheduleRetry() {
	if b.task.IsScheduled() {
		b.task.ScheduleWithin(claimRetryInterval)
	}
}

func (b *claimBack) scheduleClaim() {
	if !b.task.IsScheduled() && len(b.host.Allocator.ListUnowned()) == 0 {
		return
	}
	b.interval = claimRetryInterval
	b.task.ScheduleWithin(claimRetryInterval / 8)
}

func (b *claimBack) sendClaims() {
	unowned := b.host.Allocator.ListUnowned()
	if !b.host.IsEligible() || len(unowned) == 0 {
		return
	}
	b.host.Counters.Increment("claims.claim_backs_attempted")
	b.resolver.RecordClaim(unowned)
	batches := claimBatches{}
	for _, allocation := range unowned {
		node := b.host.State.Ring().Lookup(allocation.Offset).Owner.Node
		batches[node] = append(batches[node], claimedAddress{addressHolder: addressHolder{Offset: allocation.Offset, ContainerID: allocation.ID}})
	}
	batches.sendRequests(b.host, nil)
	b.task.Reschedule(b.interval)
	b.interval = min(2*b.interval, maxClaimBackInterval)
}
