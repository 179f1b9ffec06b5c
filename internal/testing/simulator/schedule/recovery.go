package schedule

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/testing/simulator"
)

const (
	// convergenceTimeout is the product's promise.
	convergenceTimeout = 30 * time.Second
	// The operator looks at the cluster operatorVisitCount times, operatorInterval apart.
	operatorInterval   = 10 * time.Second
	operatorVisitCount = 12
	quiescenceTimeout  = simulator.RestTimeout
)

// GapStallCounter counts the schedules that have stalled through all visits at the known bug N218.
// Only then does the operator run recover beside a quorum, so that the remaining checks apply to them too.
const GapStallCounter = "schedule.stalled_at_gap"

func (r *run) healFaults() {
	r.Tracef("end of the faults")
	r.isHealed, r.InterceptMessage, r.focus = true, nil, nil
	r.Heal()
	r.restoreLatencies()
	for _, host := range r.Hosts {
		host.Machine.ExtraDelay = 0
		host.RepairDisk()
		if host.ClockRate < 0.9 || host.ClockRate > 1.1 {
			host.ClockRate = 1
			host.Crash()
		}
		host.Start()
		host.Resume()
	}
}

// requireRecovery is the liveness phase.
func (r *run) requireRecovery() {
	r.RequireWithin(convergenceTimeout, r.ExplainReplicaDifference)
	r.requireIdleCluster()
	if r.hasDrains {
		r.requireQuorumAfterDrains()
	}
	switch {
	case r.hasSlowHosts:
		r.requireSlowHostSurvives()
	case r.injectIdentityFault():
		r.requireIdleCluster()
	}
	for _, host := range r.FilterHosts((*simulator.Host).IsRunning) {
		releaseUnacknowledged(host)
	}
	r.requireCleanCheck()
	r.requireFullPools(r.FilterHosts((*simulator.Host).IsServing))
	r.RequireFullAllocation(r.drawHost())
	for _, host := range r.Hosts {
		if count := host.Counters["overlay.frames_rejected"]; count > 0 {
			r.ReportViolation(simulator.Liveness, "%s rejected %d frames of its own cluster as invalid", host, count)
		}
	}
}

func (r *run) requireIdleCluster() {
	var period *simulator.IdlePeriod
	for visitCount := 0; ; {
		switch {
		case r.isHealthy():
			if r.removeSharedGateways(); period == nil {
				period = r.BeginIdlePeriod()
			}
			if period.WaitForRest(operatorInterval) && r.isHealthy() {
				r.hasStalledAtGap = false
				return
			}
		case visitCount < operatorVisitCount:
			visitCount, period = visitCount+1, nil
			r.runOperatorCommands()
			r.PollUntil(operatorInterval, r.isHealthy)
		case !r.hasStalledAtGap && r.hasLostHosts && slices.ContainsFunc(r.FilterHosts((*simulator.Host).IsRunning), r.isStalledByGap):
			r.survivor.Counters.Increment(GapStallCounter)
			r.hasStalledAtGap, visitCount = true, 0
		default:
			r.ReportViolation(simulator.Liveness, "the healed cluster does not recover: %s", cmp.Or(r.ExplainStrandedSpace(), "a domain has no quorum"))
		}
	}
}

func (r *run) isHealthy() bool {
	return r.ExplainStrandedSpace() == "" && !r.hasLostQuorum(r.survivor)
}

// releaseUnacknowledged does the work of garbage collection: it releases the
// allocations whose reply or whose release a fault has lost.
func releaseUnacknowledged(host *simulator.Host) {
	containers := host.ListContainers()
	allocations, _ := host.Node.Allocator.ListAllocations()
	for _, allocation := range allocations {
		if _, isLive := slices.BinarySearch(containers, allocation.ID); !isLive {
			host.Release(allocation.ID).Wait()
		}
	}
}
