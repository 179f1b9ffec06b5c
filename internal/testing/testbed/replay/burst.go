package replay

import (
	"context"
	"fmt"
	"time"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/trace"
)

const (
	burstConnectionsPerHost = 64
	// The driver opens connections and samples the fleet burstPreparationLead
	// before a burst, and samples the bursting hosts again burstSampleLead before.
	burstPreparationLead = 2 * history.Second
	burstSampleLead      = 200 * history.Millisecond
	// burstSampleDelay lets the last request of a burst reach its deadline.
	burstSampleDelay = 2 * history.Second
	// floorStartLead keeps the floor servers' own start out of the burst.
	floorStartLead = 4 * history.Second
	drainInterval  = 250 * time.Millisecond
)

// prepareBurst establishes and records the conditions of burst.
func (d *Driver) prepareBurst(burst trace.Burst) {
	hosts, start := d.findHosts(burst.Hosts), history.FromTraceTime(burst.At)
	if burst.FreeLimit > 0 {
		for _, host := range hosts {
			d.observers.Go(func() { host.drainFreeSpace(burst) })
		}
	}
	if burst.HasFloors {
		for _, host := range hosts {
			d.observers.Go(func() { host.runFloorServers(start - floorStartLead) })
		}
	}
	if !d.clock.sleepUntil(d.ctx, start-burstPreparationLead) {
		return
	}
	d.forEachHost((*hostDriver).recordSample)
	connectionCount := min(burstConnectionsPerHost, int(d.budget.available.Load())*3/4/max(1, len(hosts)))
	for _, host := range hosts {
		host.sender.isInBurst.Store(true)
		defer host.sender.isInBurst.Store(false)
		host.sender.openConnections(connectionCount)
		// Spreading the connects keeps them from delaying the background load.
		sleepFor(d.ctx, burstPreparationLead.Duration()/2/time.Duration(len(hosts)))
	}
	if d.clock.sleepUntil(d.ctx, start-burstSampleLead) {
		runConcurrently(hosts, (*hostDriver).recordSample)
	}
	if d.clock.sleepUntil(d.ctx, start+history.FromTraceTime(burst.Duration)+burstSampleDelay) {
		d.forEachHost((*hostDriver).recordSample)
	}
}

// drainFreeSpace starts filler containers until the host has fewer free
// addresses than burst.FreeLimit. Each step takes a quarter of the excess, so
// the rate decays before the limit is reached, and does not trigger a refill.
func (h *hostDriver) drainFreeSpace(burst trace.Burst) {
	d := h.driver
	deadline := history.FromTraceTime(burst.At) - 2*burstSampleLead
	fillerCount := 0
	d.clock.sleepUntil(d.ctx, history.FromTraceTime(burst.DrainFrom))
	for d.clock.getElapsed() < deadline && d.ctx.Err() == nil {
		stepCount := 0
		if h.getState() == running {
			if status, err := h.daemon.Load().GetStatus(); err == nil {
				stepCount = (status.FreeCount - burst.FreeLimit*97/100 + 3) / 4
			}
		}
		if stepCount <= 0 {
			sleepFor(d.ctx, drainInterval)
		}
		for range stepCount {
			fillerCount++
			container := fmt.Sprintf("filler-%.0f-%d", burst.At, fillerCount)
			h.submitRequest(history.Record{Op: trace.Allocate, Host: h.name, Container: container, At: d.clock.getElapsed(), IsSynthetic: true})
			sleepFor(d.ctx, drainInterval/time.Duration(stepCount))
		}
	}
}

// runFloorServers runs the host's floor servers from startTime until the run ends.
func (h *hostDriver) runFloorServers(startTime history.Microseconds) {
	d := h.driver
	if !d.clock.sleepUntil(d.ctx, startTime) {
		return
	}
	for op, floorSender := range h.floors {
		stopServer, err := h.daemon.Load().StartFloorServer(d.ctx, op)
		if err != nil {
			d.abort(err)
			return
		}
		defer floorSender.closeIdleConnections(0)
		defer floorSender.waitUntilIdle(context.Background())
		defer stopServer()
		floorSender.openConnections(burstConnectionsPerHost)
	}
	<-d.ctx.Done()
}
