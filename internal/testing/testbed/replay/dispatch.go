package replay

import (
	"context"
	"errors"
	"io"
	"sync"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/topology"
	"ringlet/internal/testing/testbed/trace"
)

// readAheadEventCount holds a whole 200 x 500 burst and its releases, so that
// decoding never delays a request.
const readAheadEventCount = 1 << 18

// dispatchLead is how long before it is due an event reaches its event loop.
const dispatchLead = 100 * history.Millisecond

// scheduledEvent is an event that concerns this machine. The last one has no Op
// and marks the end of the whole trace.
type scheduledEvent struct {
	trace.Event
	scheduled history.Microseconds
	isLocal   bool
}

// eventStream is a cursor over the events that were read ahead.
type eventStream struct {
	events   <-chan scheduledEvent
	hasEvent bool
	current  scheduledEvent // the last event, once hasEvent is false
}

func (s *eventStream) advanceStream() {
	var next scheduledEvent
	if next, s.hasEvent = <-s.events; s.hasEvent {
		s.current = next
	}
}

// startReadAhead reads the trace in the background. It returns once its buffer
// is full, so that an invalid event in it aborts the run before any daemon starts.
func (d *Driver) startReadAhead() *eventStream {
	events := make(chan scheduledEvent, readAheadEventCount)
	filled := make(chan struct{})
	markFilled := sync.OnceFunc(func() { close(filled) })
	go func() {
		defer markFilled()
		defer close(events)
		err := d.readEvents(func(event scheduledEvent) {
			if len(events) == cap(events) {
				markFilled()
			}
			select {
			case events <- event:
			case <-d.ctx.Done():
			}
		})
		if err != nil {
			d.abort(err)
		}
	}()
	<-filled
	stream := &eventStream{events: events}
	stream.advanceStream()
	return stream
}

// readEvents calls emit with every fault, and with the requests to local hosts.
func (d *Driver) readEvents(emit func(scheduledEvent)) error {
	// This topology runs ahead of the cluster's, and makes the same assignments.
	future := topology.New(topology.Layout{Machines: d.config.Cluster.Machines, DedicatedHosts: d.config.Cluster.DedicatedHosts})
	isLocal := map[string]bool{}
	addHost := func(name, site string) error {
		host, err := future.AddHost(name, site)
		isLocal[name] = host.Machine == d.config.Cluster.MachineIndex
		return err
	}
	for _, host := range d.header.Hosts {
		if err := addHost(host.Name, host.Site); err != nil {
			return err
		}
	}
	var scheduled history.Microseconds
	for d.ctx.Err() == nil {
		event, err := d.source.ReadEvent()
		if errors.Is(err, io.EOF) {
			emit(scheduledEvent{scheduled: scheduled})
			break
		}
		if err == nil && event.Op == trace.Join {
			err = addHost(event.Host, event.Site)
		}
		if err != nil {
			return err
		}
		if event.Op == trace.Destroy {
			future.MarkDestroyed(event.Host)
		}
		scheduled = history.FromTraceTime(event.At)
		if isLocal[event.Host] || !event.Op.IsRequest() {
			emit(scheduledEvent{event, scheduled, isLocal[event.Host]})
		}
	}
	return nil
}

func (e scheduledEvent) toRequest() history.Record {
	return history.Record{Op: e.Op, Host: e.Host, Container: e.Container, Pool: e.Pool, Claimed: e.Address, IsConfigured: e.IsConfigured, At: e.scheduled}
}

// dispatchEvents hands each event to its host's event loop ahead of time, and
// returns when the last one has been started.
func (d *Driver) dispatchEvents(events *eventStream) {
	for ; events.hasEvent; events.advanceStream() {
		event := events.current
		// Waking only once per batch keeps the dispatcher's own cost negligible.
		if event.scheduled-d.clock.getElapsed() > 2*dispatchLead {
			d.clock.sleepUntil(d.ctx, event.scheduled-dispatchLead)
		}
		if d.ctx.Err() != nil {
			return
		}
		if task := d.prepareTask(event); task.host != nil {
			task.host.sender.loop.scheduleTask(task)
		}
	}
	for _, loop := range d.loops {
		loop.waitUntilIdle(d.ctx)
	}
}

// hostTask is the part of an event that concerns one local host.
type hostTask struct {
	scheduledEvent
	host *hostDriver
	// barrier is closed once the cluster-wide part of a fault has been applied.
	barrier <-chan struct{}
}

// prepareTask schedules the cluster-wide part of event, and returns the rest.
func (d *Driver) prepareTask(event scheduledEvent) hostTask {
	task := hostTask{scheduledEvent: event}
	if event.isLocal {
		task.host = d.getOrAddHost(event.Host)
	}
	if !event.Op.IsRequest() {
		task.barrier = d.scheduleClusterChange(event)
	}
	return task
}

func (d *Driver) scheduleClusterChange(event scheduledEvent) (applied <-chan struct{}) {
	d.control.addTask(func() {
		if !d.clock.sleepUntil(d.ctx, event.scheduled) {
			return
		}
		if err := d.applyClusterChange(event); err != nil {
			d.abort(err)
		}
	})
	return d.control.addBarrier()
}

// startTask does not wait for the result.
func (t *hostTask) startTask() {
	switch {
	case t.Op.IsFloor():
		t.host.floors[t.Op].submitRequest(t.toRequest())
	case t.Op.IsRequest():
		t.host.submitRequest(t.toRequest())
	case t.Op == trace.Command:
		command := *t
		t.host.driver.commands.Go(func() { command.host.runCommand(command.scheduledEvent) })
	default:
		fault := *t
		t.host.faults.addTask(func() {
			<-fault.barrier
			fault.host.applyFault(fault.scheduledEvent)
		})
	}
}

// applyClusterChange applies the part of event that every machine performs.
func (d *Driver) applyClusterChange(event scheduledEvent) error {
	if event.Op == trace.Destroy {
		d.cluster.Topology().MarkDestroyed(event.Host)
	}
	switch {
	case event.Op.IsNetworkFault():
		return d.applyNetworkFault(event)
	case event.Op == trace.Join && d.cluster.FindHost(event.Host) == nil:
		return d.cluster.AddHost(event.Host, event.Site)
	case event.Op == trace.Destroy && !event.isLocal:
		d.awaitRemoteReclaim(event.Host)
		return d.cluster.MarkDestroyedAt(event.Host, d.clock.origin.Add(event.scheduled.Duration()))
	case event.Op == trace.Destroy || event.Op == trace.Leave:
		return d.cluster.MarkDeparted(event.Host)
	}
	return nil
}

func (d *Driver) applyNetworkFault(event scheduledEvent) error {
	d.stopDigestPolling()
	d.isPartitioned = event.Op == trace.Partition
	record := history.Record{Op: event.Op, At: event.scheduled, Detail: &history.Detail{}}
	if d.isPartitioned {
		record.Groups, record.OneWay = d.cluster.Topology().AlignGroups(event.Groups), event.OneWay
	}
	sent := d.clock.getElapsed()
	if err := d.cluster.Partition(record.Groups, record.OneWay); err != nil {
		return err
	}
	d.recordFault(record, sent)
	if !d.isPartitioned {
		ctx, cancel := context.WithCancel(d.ctx)
		d.stopDigestPolling = cancel
		d.observers.Go(func() { d.observeConvergence(ctx) })
		for _, host := range d.listHosts() {
			host.retryLeave()
		}
	}
	return nil
}

func (d *Driver) recordFault(record history.Record, sent history.Microseconds) {
	record.SetTimes(sent, d.clock.getElapsed())
	d.writer.Append(record)
	d.config.LogFault(record)
}
