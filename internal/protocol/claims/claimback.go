package claims

import (
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/duplicates"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// maxClaimBackInterval keeps the alarms of both hosts raised while a duplicate lasts.
const maxClaimBackInterval = ownership.RemoteHolderLifetime / 3

// proofTimeout is how long no event repeats an unchanged claim. Only the proof of the latest claim counts.
const proofTimeout = 5 * time.Second

// lostAddress is an allocation without ownership, and the ring's register of its address.
type lostAddress struct {
	offset      block.Offset
	containerID string
	register    ring.Register
}

// claimBack drives the claims for addresses that local containers hold but
// that the host has lost, after false evidence or a conflict.
type claimBack struct {
	host     *transfer.Host
	resolver *duplicates.Resolver
	task     *env.Task
	interval time.Duration
	// claimed holds the addresses of the latest claim, which left at claimedAt.
	claimed   []lostAddress
	claimedAt time.Duration
}

func newClaimBack(host *transfer.Host, resolver *duplicates.Resolver) *claimBack {
	b := &claimBack{host: host, resolver: resolver}
	b.task = env.NewTask(host, b.sendClaims)
	return b
}

// scheduleRetry follows a change of the replica, which may name another owner.
func (b *claimBack) scheduleRetry() {
	if b.task.IsScheduled() && !b.postponeRepetition() {
		b.task.ScheduleWithin(claimRetryInterval)
	}
}

// postponeRepetition reports whether a claim would repeat the latest, and then schedules it for the end of proofTimeout.
func (b *claimBack) postponeRepetition() bool {
	isRepetition := b.task.IsScheduled() && slices.Equal(b.claimed, b.listLost(b.host.Allocator.ListUnowned()))
	if isRepetition {
		b.task.ScheduleWithin(max(0, b.claimedAt+proofTimeout-b.host.Now()))
	}
	return isRepetition
}

func (b *claimBack) listLost(unowned []allocator.Allocation) (lost []lostAddress) {
	for _, allocation := range unowned {
		lost = append(lost, lostAddress{allocation.Offset, allocation.ID, b.host.State.Ring().Lookup(allocation.Offset)})
	}
	return lost
}

func (b *claimBack) scheduleClaim() {
	if (!b.task.IsScheduled() && len(b.host.Allocator.ListUnowned()) == 0) || b.postponeRepetition() {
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
	b.claimed, b.claimedAt = b.listLost(unowned), b.host.Now()
	batches := claimBatches{}
	for _, allocation := range unowned {
		node := b.host.State.Ring().Lookup(allocation.Offset).Owner.Node
		batches[node] = append(batches[node], claimedAddress{addressHolder: addressHolder{Offset: allocation.Offset, ContainerID: allocation.ID}})
	}
	batches.sendRequests(b.host, nil)
	b.task.Reschedule(b.interval)
	b.interval = min(2*b.interval, maxClaimBackInterval)
}
