package replay

import (
	"context"
	"fmt"
	"time"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/trace"
)

// faultTimeout limits a daemon's start, its admission and one `ringlet leave`.
const faultTimeout = 40 * time.Second

const commandRetryDelay = 500 * time.Millisecond

// applyFault performs and records event. It runs as a task of h.faults.
func (h *hostDriver) applyFault(event scheduledEvent) {
	d := h.driver
	if d.ctx.Err() != nil || !h.prepareFault(event.Op) {
		return
	}
	ctx, cancel := context.WithTimeout(d.ctx, faultTimeout)
	defer cancel()
	record := history.Record{Op: event.Op, Host: h.name, Container: event.Container, At: event.scheduled}
	record.Detail = &history.Detail{Site: event.Site}
	sent := d.clock.getElapsed()
	err := h.performFault(ctx, event)
	isStart := event.Op == trace.Restart || event.Op == trace.Reboot || event.Op == trace.Join || event.Op == trace.Upgrade
	if err != nil {
		// A failed start or leave is the daemon's, and the checker judges it.
		if !isStart && event.Op != trace.Leave {
			d.abort(fmt.Errorf("%s of host %q: %w", event.Op, h.name, err))
			return
		}
		record.Message = err.Error()
	}
	d.recordFault(record, sent)
	if isStart && err == nil {
		h.setState(running)
		d.observers.Go(func() { h.verifyAfterStart(event.Container) })
	}
}

// runCommand repeats the client command of event until it succeeds, and records it.
func (h *hostDriver) runCommand(event scheduledEvent) {
	d := h.driver
	ctx, cancel := context.WithTimeout(d.ctx, faultTimeout)
	defer cancel()
	record := history.Record{Op: event.Op, Host: h.name, At: event.scheduled, Detail: &history.Detail{Arguments: event.Arguments}}
	sent := d.clock.getElapsed()
	_, err := h.daemon.Load().RunCommand(ctx, event.Arguments...)
	for err != nil && sleepFor(ctx, commandRetryDelay) {
		_, err = h.daemon.Load().RunCommand(ctx, event.Arguments...)
	}
	if err != nil {
		record.Message = err.Error()
	}
	d.recordFault(record, sent)
}

// injectFault applies a fault that is not in the trace.
func (h *hostDriver) injectFault(op trace.Op) {
	h.applyFault(scheduledEvent{Event: trace.Event{Op: op}, scheduled: h.driver.clock.getElapsed()})
}

// prepareFault establishes the precondition of op, and returns false if op has
// no effect in the host's state.
func (h *hostDriver) prepareFault(op trace.Op) bool {
	h.detectCrash()
	state := h.getState()
	switch op {
	case trace.Join:
		if state == leaving {
			h.injectFault(trace.Destroy)
		}
		return true
	case trace.Leave:
		if state != departed {
			h.ensureRunning()
			h.releaseAllContainers()
		}
	case trace.Pause:
		return state == running
	case trace.Resume:
		return state == paused
	}
	return state != departed
}

func (h *hostDriver) performFault(ctx context.Context, event scheduledEvent) error {
	daemon := h.daemon.Load()
	switch event.Op {
	case trace.Pause:
		h.setState(paused)
		return daemon.Pause()
	case trace.Resume:
		defer h.setState(running)
		return daemon.Resume()
	case trace.Kill:
		h.setState(stopped)
		return daemon.Kill()
	case trace.Restart:
		h.setState(stopped)
		return daemon.Start(ctx)
	case trace.Upgrade:
		h.setState(stopped)
		daemon.Upgrade()
		return daemon.Start(ctx)
	case trace.Reboot:
		h.setState(stopped)
		return daemon.Reboot(ctx)
	case trace.SnapshotDisk:
		return daemon.SnapshotDisk()
	case trace.RestoreDisk:
		return daemon.RestoreDisk()
	case trace.WipeDisk:
		return daemon.WipeDisk()
	case trace.Join:
		return h.joinCluster(ctx, event.Site)
	case trace.Leave:
		h.setState(leaving)
		err := daemon.Leave(ctx)
		if err == nil {
			h.setState(departed)
		}
		return err
	case trace.Destroy:
		h.setState(departed)
		defer h.driver.awaitReclaim(daemon.Host, daemon.Identities())
		return daemon.Destroy()
	}
	return fmt.Errorf("op %q is not a host fault", event.Op)
}

// joinCluster starts a new host, or replaces a departed one of the same name.
func (h *hostDriver) joinCluster(ctx context.Context, site string) error {
	h.setState(stopped)
	if previous := h.daemon.Load(); previous != nil {
		h.sender.waitUntilIdle(ctx)
		if err := previous.EraseState(); err != nil {
			return err
		}
		if err := h.driver.cluster.AddHost(h.name, site); err != nil {
			return err
		}
	}
	daemon := h.driver.cluster.FindHost(h.name)
	h.daemon.Store(daemon)
	return daemon.Start(ctx)
}

// ensureRunning undoes a pause or a kill.
func (h *hostDriver) ensureRunning() {
	h.detectCrash()
	switch h.getState() {
	case paused:
		h.injectFault(trace.Resume)
	case stopped:
		h.injectFault(trace.Restart)
	}
}

// releaseAllContainers ends the containers that the trace left running on a
// host that is about to leave.
func (h *hostDriver) releaseAllContainers() {
	ctx, cancel := context.WithTimeout(h.driver.ctx, faultTimeout)
	defer cancel()
	if h.getState() == running {
		h.recordServing(ctx)
	}
	h.sender.waitUntilIdle(ctx)
	h.sender.releaseContainers(true)
	h.sender.waitUntilIdle(ctx)
}

// retryLeave repeats a leave that failed, for example because of a partition.
func (h *hostDriver) retryLeave() {
	if h.getState() == leaving {
		h.faults.addTask(func() {
			if h.getState() == leaving {
				h.injectFault(trace.Leave)
			}
		})
	}
}

// verifyAfterStart records what a started daemon holds, once it serves, and
// repeats the releases that it missed.
func (h *hostDriver) verifyAfterStart(firstContainer string) {
	if h.recordServing(h.driver.ctx) {
		if firstContainer != "" {
			h.submitRequest(history.Record{Op: trace.Allocate, Host: h.name, Container: firstContainer, At: h.driver.clock.getElapsed()})
		}
		h.recordListing()
		h.sender.releaseContainers(false)
	}
}
