package replay

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/history"
)

// A throttled daemon resembles one on a virtual machine with 80% steal time.
const (
	throttleRunTime  = 10 * time.Millisecond
	throttleStopTime = 40 * time.Millisecond
)

// startThrottling applies Config.ThrottledHostStride.
func (d *Driver) startThrottling() {
	if d.config.ThrottledHostStride == 0 {
		return
	}
	candidates := slices.DeleteFunc(d.cluster.Hosts(), func(host *cluster.Host) bool {
		return slices.Contains(d.config.Cluster.DedicatedHosts, host.Name)
	})
	for group := range slices.Chunk(candidates, int(d.config.ThrottledHostStride)) {
		d.observers.Go(func() { d.throttleHost(group[len(group)-1]) })
	}
}

// throttleHost returns when the run ends. Each host has a random phase.
func (d *Driver) throttleHost(host *cluster.Host) {
	d.clock.sleepUntil(d.ctx, history.FromTraceTime(d.header.MeasureFrom)+history.ToMicroseconds(rand.N(throttleRunTime+throttleStopTime)))
	for sleepFor(d.ctx, throttleRunTime) {
		host.SetThrottled(true)
		time.Sleep(throttleStopTime)
		host.SetThrottled(false)
	}
}
