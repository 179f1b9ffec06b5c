package refill

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/ownership"
)

// maxClaimBackInterval keeps the alarms of both hosts raised while a duplicate lasts.
const maxClaimBackInterval = ownership.RemoteHolderLifetime / 3

// claimBackState drives the claims for addresses that local containers hold but
// that the host has lost, after false evidence or a conflict.
type claimBackState struct {
	task     *env.Task
	interval time.Duration
}

func (s *Supply) scheduleClaimBack() {
	if !s.claimBack.task.IsScheduled() && len(s.local.ListUnowned()) == 0 {
		return
	}
	s.claimBack.interval = claimRetryInterval
	s.claimBack.task.ScheduleWithin(claimRetryInterval / 8)
}

func (s *Supply) sendClaimBacks() {
	unowned := s.local.ListUnowned()
	if _, isEligible := s.owner.DescribeSelf(); !isEligible || len(unowned) == 0 {
		return
	}
	s.countEvent("supply.claim_backs_attempted")
	batches := claimBatches{}
	for _, allocation := range unowned {
		node := s.state.Ring().Lookup(allocation.Offset).Owner.Node
		batches[node] = append(batches[node], addressHolder{Offset: allocation.Offset, ContainerID: allocation.ID})
	}
	s.sendClaimBatches(batches)
	s.claimBack.task.Reschedule(s.claimBack.interval)
	s.claimBack.interval = min(2*s.claimBack.interval, maxClaimBackInterval)
}
