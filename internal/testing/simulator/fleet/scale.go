package fleet

import (
	"time"

	"ringlet/internal/testing/simulator"
)

// Phase is the traffic of one part of a scale simulation, in bytes per second.
type Phase struct {
	Name                      string
	MeanHostRate, MaxHostRate float64
	MaxSitePairRate           float64
	MeanDialsPerSecond        float64
}

// ScaleResult is the outcome of RunScale.
type ScaleResult struct {
	// ColdStart lasts from the start of the daemons until all serve and agree.
	ColdStart time.Duration
	// Convergence lasts from the healing of the split until the last host agrees.
	Convergence                         time.Duration
	Phases                              []Phase
	StartCount, LateCount, RefusalCount int
	RangeCount                          int
}

// RunScale runs hostCount complete nodes through a cold start, then for
// phaseDuration each: idle, under the fleet workload, and under that workload
// with the largest site cut off. It panics with a *simulator.Violation if a check fails.
func RunScale(seed uint64, hostCount int, phaseDuration time.Duration) ScaleResult {
	cluster := simulator.New(simulator.Options{Seed: seed, CIDR: cidr, IsLarge: true, HasFenceHook: true})
	for index := range hostCount {
		cluster.AddHost(selectSite(index)).Disk.DiscardsEntries = true
	}
	cluster.Bootstrap()
	result := ScaleResult{ColdStart: cluster.Now()}
	cluster.RunFor(phaseDuration)
	result.Phases = append(result.Phases, measurePhase(cluster, "idle", phaseDuration))
	workload := startLoad(cluster)
	result.Phases = append(result.Phases, measurePhase(cluster, "load", phaseDuration))
	cluster.IsolateSite(sites[0].name)
	result.Phases = append(result.Phases, measurePhase(cluster, "split", phaseDuration))
	workload.isStopped = true
	cluster.Heal()
	result.Convergence = cluster.RequireConvergence(30 * time.Second)
	result.StartCount, result.LateCount, result.RefusalCount = workload.startCount, workload.lateCount, workload.refusalCount
	result.RangeCount = cluster.Hosts[0].Node.Replica.Ring().CountRanges()
	return result
}

func measurePhase(cluster *simulator.Cluster, name string, duration time.Duration) Phase {
	cluster.Network.ResetTraffic()
	cluster.RunFor(duration)
	computeRate := func(count uint64) float64 { return float64(count) / duration.Seconds() }
	hostCount := float64(len(cluster.FilterHosts((*simulator.Host).IsRunning)))
	phase := Phase{
		Name:               name,
		MeanHostRate:       computeRate(cluster.Network.Sent.Bytes) / hostCount,
		MeanDialsPerSecond: computeRate(cluster.Network.Sent.Dials) / hostCount,
	}
	for _, host := range cluster.Hosts {
		phase.MaxHostRate = max(phase.MaxHostRate, computeRate(host.Machine.Sent.Bytes))
	}
	for index, first := range sites {
		for _, second := range sites[:index] {
			byteCount := cluster.Network.Path(first.name, second.name).Sent.Bytes + cluster.Network.Path(second.name, first.name).Sent.Bytes
			phase.MaxSitePairRate = max(phase.MaxSitePairRate, computeRate(byteCount))
		}
	}
	return phase
}
