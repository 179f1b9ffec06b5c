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
	quiescenceTimeout  = 30 * time.Minute
)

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
	switch {
	case r.hasSlowHosts:
		r.requireSlowHostSurvives()
	case r.hasDrains:
		r.requireQuorumAfterDrains()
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
	visitCount := 0
	for deadline := r.Now() + quiescenceTimeout; r.Now() < deadline; {
		switch {
		case r.isHealthy():
			r.removeSharedGateways()
			if r.WaitForQuiescence(operatorInterval) && r.isHealthy() {
				return
			}
		case visitCount == operatorVisitCount:
			r.ReportViolation(simulator.Liveness, "the healed cluster does not recover: %s", cmp.Or(r.ExplainStrandedSpace(), "a domain has no quorum"))
		default:
			visitCount++
			r.runOperatorCommands()
			r.PollUntil(operatorInterval, r.isHealthy)
		}
	}
	r.ReportViolation(simulator.Liveness, "an idle cluster still sends frames after %v", quiescenceTimeout)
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
