package main

import (
	"time"

	"ringlet/internal/testing/testbed/trace"
	"ringlet/internal/testing/testbed/workload"
)

const (
	// fillerInterval is the time in which a filler takes a quarter of a host's excess.
	fillerInterval = 250 * time.Millisecond
	// minDeployLifetime is the scale of a deploy's Pareto lifetimes: half of the
	// containers outlive 20 minutes, and 0.7% a day.
	minDeployLifetime = 10 * time.Minute
)

func (r *replay) scheduleBursts(header trace.Header) {
	for _, burst := range header.Bursts {
		for _, name := range burst.Hosts {
			target, until := r.byName[name], r.origin+burst.At.Duration()-fillerInterval
			target.isBursting = true
			r.cluster.AfterFunc(burst.DrainFrom.Duration(), func() { r.fillHost(target, burst.FreeLimit*9/10, until) })
		}
		r.cluster.AfterFunc(burst.At.Duration(), func() { r.measureBurst(burst) })
	}
	if r.deployInterval > 0 {
		r.cluster.AfterFunc(header.MeasureFrom.Duration()+r.deployInterval/2, r.startDeploy)
	}
}

// fillHost starts unmeasured containers that hold target at freeLimit free addresses.
func (r *replay) fillHost(target *host, freeLimit int, until time.Duration) {
	if r.cluster.Now() >= until {
		return
	}
	stepCount := (target.Node.Allocator.Counts().Free - freeLimit + 3) / 4
	if stepCount > 0 {
		r.startContainer(target, false)
	}
	r.cluster.AfterFunc(fillerInterval/time.Duration(max(stepCount, 1)), func() { r.fillHost(target, freeLimit, until) })
}

// startDeploy starts a burst within one second on random hosts, and schedules the next.
func (r *replay) startDeploy() {
	p, random := r.parameters, r.cluster.Random
	for _, index := range random.Perm(len(r.hosts))[:len(r.hosts)*p.BurstHostCount/workload.FleetHostCount] {
		target := r.hosts[index]
		for range p.BurstContainerCount {
			lifetime := time.Duration(min(float64(minDeployLifetime)/(1-random.Float64()), float64(p.Duration)))
			r.cluster.AfterFunc(time.Duration(random.Int64N(int64(time.Second))), func() {
				started := r.startContainer(target, true)
				r.cluster.AfterFunc(lifetime, func() { r.releaseAddress(started) })
			})
		}
	}
	r.cluster.AfterFunc(r.deployInterval, r.startDeploy)
}
