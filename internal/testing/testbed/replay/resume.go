package replay

import (
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const (
	heartbeatInterval = 100 * history.Millisecond
	// outageThreshold is the gap between heartbeats that shows a frozen machine.
	outageThreshold  = history.Second
	progressInterval = 5 * history.Second
)

// recordProgress lets the checker use a shard that ends abruptly, and records
// the periods in which this whole machine was frozen.
func (d *Driver) recordProgress() {
	previous := d.clock.getElapsed()
	nextProgress := previous
	for sleepFor(d.ctx, heartbeatInterval.Duration()) {
		now := d.clock.getElapsed()
		if now-previous > outageThreshold {
			d.writer.Append(history.Record{Op: history.Outage, At: previous, Duration: now - previous})
		}
		previous = now
		if now < nextProgress {
			continue
		}
		nextProgress = now + progressInterval
		for _, host := range d.listHosts() {
			if scheduled, exists := host.sender.findOldestRequest(); exists {
				now = min(now, scheduled)
			}
		}
		d.writer.Append(history.Record{Op: history.Progress, At: now})
	}
}

// eventKey matches an event of the trace with its record.
type eventKey struct {
	op              trace.Op
	host, container string
	scheduled       history.Microseconds
}

// resumeRun continues after a power loss killed the driver and its daemons. It
// rewrites the history from records, skips the events of the past, and reboots
// the daemons, whose listings then show whether an allocation was lost.
func (d *Driver) resumeRun(records []history.Record, events *eventStream) (err error) {
	if d.clock, err = restoreClock(records[0].Run); err != nil {
		return err
	}
	recordCounts := map[eventKey]int{}
	outage := history.Record{Op: history.Outage, At: records[0].At}
	for _, record := range records {
		outage.At = max(outage.At, record.CompletedAt())
		if record.Op == history.Settle {
			continue // this driver settles again
		}
		d.writer.Append(record)
		d.restoreUptimes(record)
		if record.Op.IsRequest() && !record.Op.IsFloor() {
			d.getOrAddHost(record.Host).sender.trackRequest(record)
		}
		if record.Op != trace.Leave || record.Message == "" {
			recordCounts[eventKey{record.Op, record.Host, record.Container, record.At}]++
		}
	}
	resumeTime := d.clock.getElapsed()
	outage.Duration = resumeTime - outage.At
	d.writer.Append(outage)
	d.restoreUptimes(outage)
	d.config.Logf("resuming at %.1f s, after an outage of %.1f s", resumeTime.Seconds(), outage.Duration.Seconds())

	for ; events.hasEvent && events.current.scheduled < resumeTime; events.advanceStream() {
		event := events.current
		key := eventKey{event.Op, event.Host, event.Container, event.scheduled}
		recordCounts[key]--
		d.applyPastEvent(event, recordCounts[key] >= 0)
	}
	for _, host := range d.listHosts() {
		host.faults.addTask(func() {
			if host.getState() == stopped {
				host.injectFault(trace.Reboot)
			}
		})
	}
	return nil
}

// restoreUptimes applies a record of an earlier driver to the hosts' uptimes.
func (d *Driver) restoreUptimes(record history.Record) {
	hosts, state := d.findHosts([]string{record.Host}), stopped
	switch record.Op {
	case history.Serving:
		state = running
	case history.Outage:
		hosts = d.listHosts()
	case trace.Pause, trace.Kill, trace.Restart, trace.Reboot, trace.Upgrade, trace.Leave, trace.Destroy, history.Crash:
	default:
		return
	}
	for _, host := range hosts {
		host.mutex.Lock()
		host.changeState(state, record.At)
		host.mutex.Unlock()
	}
}

// applyPastEvent restores the lasting effect of an event that was scheduled
// before the driver resumed.
func (d *Driver) applyPastEvent(event scheduledEvent, isRecorded bool) {
	isMembershipChange := event.Op == trace.Join || event.Op == trace.Leave || event.Op == trace.Destroy
	switch {
	case event.Op.IsFloor():
	case event.Op == trace.Upgrade && event.isLocal:
		d.cluster.FindHost(event.Host).Upgrade()
	case event.Op.IsRequest() && !isRecorded:
		// The request may have been sent just before the power loss.
		host, request := d.getOrAddHost(event.Host), event.toRequest()
		request.Outcome, request.Duration = localapi.ConnectionLost, d.clock.getElapsed()-request.At
		host.faults.addTask(func() {
			host.sender.trackRequest(request)
			d.writer.Append(request)
		})
	case !event.isLocal || ((isMembershipChange || event.Op == trace.Command) && !isRecorded):
		task := d.prepareTask(event)
		if <-task.barrier; task.host != nil {
			task.startTask()
		}
	case isMembershipChange:
		if err := d.restoreMembership(event); err != nil {
			d.abort(err)
		}
	}
}

// restoreMembership repeats the bookkeeping of a local join, leave or destroy
// that the previous driver completed.
func (d *Driver) restoreMembership(event scheduledEvent) error {
	host := d.getOrAddHost(event.Host)
	if event.Op != trace.Join {
		host.setState(departed)
		event.isLocal = false
		return d.applyClusterChange(event)
	}
	host.setState(stopped)
	err := d.cluster.AddHost(event.Host, event.Site)
	host.daemon.Store(d.cluster.FindHost(event.Host))
	return err
}
