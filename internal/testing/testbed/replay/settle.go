package replay

import (
	"context"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/trace"
)

// settleCluster undoes the faults that are in force when the trace ends at end,
// waits for the cluster to reach a steady state, and records it.
func (d *Driver) settleCluster(end history.Microseconds) {
	d.config.Logf("the trace has ended; waiting for convergence")
	d.forEachHost((*hostDriver).recordResources)
	d.undoFaults()
	d.commands.Wait()
	d.forEachHost((*hostDriver).recordSample)

	timeout := history.ToMicroseconds(d.config.SettleTimeout)
	reclaimDeadline := d.clock.getElapsed() + timeout
	d.writer.Append(history.Record{Op: history.Settle, At: d.clock.getElapsed()})
	poller := d.newDigestPoller()
	if d.config.Cluster.IsMultiMachine() {
		poller.pollUntilAgreed(d.ctx, end+timeout)
	} else {
		poller.pollUntilAgreed(d.ctx, d.clock.getElapsed()+history.ConvergenceDeadline)
		if len(d.listUnreclaimed()) > 0 {
			d.waitForReclaims(reclaimDeadline)
			poller.pollUntilAgreed(d.ctx, d.clock.getElapsed()+history.ConvergenceDeadline)
		}
	}
	d.forEachHost((*hostDriver).recordListing)
	d.recordRings(poller.rangeCount, d.selectRangeBudget())
	if d.config.TimesRecords {
		d.recordArrivals(end)
	}
	if d.ctx.Err() == nil {
		d.writer.Append(history.Record{Op: history.End, At: d.clock.getElapsed()})
	}
}

func (d *Driver) undoFaults() {
	d.control.waitUntilIdle()
	if d.isPartitioned {
		<-d.scheduleClusterChange(scheduledEvent{Event: trace.Event{Op: trace.Heal}, scheduled: d.clock.getElapsed()})
	}
	for _, host := range d.listHosts() {
		host.faults.addTask(host.ensureRunning)
		host.retryLeave()
	}
	d.forEachHost(func(host *hostDriver) { host.faults.waitUntilIdle() })
	ctx, cancel := context.WithTimeout(d.ctx, history.ConvergenceDeadline.Duration())
	defer cancel()
	d.forEachHost(func(host *hostDriver) {
		host.sender.waitUntilIdle(d.ctx)
		if host.getState() == running && host.recordServing(ctx) {
			host.sender.releaseContainers(false)
			host.sender.waitUntilIdle(d.ctx)
		}
	})
}

func (d *Driver) waitForReclaims(deadline history.Microseconds) {
	for len(d.listUnreclaimed()) > 0 && d.clock.getElapsed() < deadline {
		if !sleepFor(d.ctx, reclaimPollInterval/5) {
			return
		}
	}
}

// selectRangeBudget keeps shards small: only the first machine of each site
// records a ring, and the others record hashes.
func (d *Driver) selectRangeBudget() int {
	if !d.config.Cluster.IsMultiMachine() {
		return maxRecordedRangeCount
	}
	if d.getMachineIndexInSite() == 0 {
		return 1
	}
	return 0
}

// getMachineIndexInSite requires a multi-machine run.
func (d *Driver) getMachineIndexInSite() (index int) {
	config := d.config.Cluster
	for _, machine := range config.Machines[:config.MachineIndex] {
		if machine.Site == config.Machines[config.MachineIndex].Site {
			index++
		}
	}
	return index
}
