// Package routes keeps what containers' traffic needs in the kernel: routes that mirror
// the ownership of addresses, forwarding, and the masquerading rules. It repairs
// what another program undoes, and reports what it cannot repair.
package routes

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/platform/netwatch"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/platform/wakeup"
)

const (
	// auditInterval is the minimum time between updates that no event calls for. It is also the longest delay of a retry.
	auditInterval = 30 * time.Second
	// retryDelay is the minimum wait after a failure, and in a state from which no routes follow yet.
	retryDelay = time.Second
	// batchDelay collects the changes between other hosts, and those of the kernel.
	batchDelay = 20 * time.Millisecond
	// A retry waits retryDelayFactor times the duration of its update, and an audit
	// auditDelayFactor times longer still, which bounds their CPU share.
	retryDelayFactor = 50
	auditDelayFactor = 10
)

// Status is the result of the latest update.
type Status struct {
	RouteCount, UnroutedPeerCount int
	Err                           error
	// Problems describes what only the operator can repair, each with its remedy.
	Problems []string
	// HasIPv4Source and HasIPv6Source mean that containers on other hosts can reply to this host's own packets.
	HasIPv4Source, HasIPv6Source bool
}

// Reconciler makes the kernel follow an Ownership. Its zero value is ready for use.
type Reconciler struct{ status atomic.Pointer[Status] }

// GetStatus is safe for concurrent use.
func (r *Reconciler) GetStatus() Status {
	if status := r.status.Load(); status != nil {
		return *status
	}
	return Status{}
}

// Run updates the kernel until ctx ends, and leaves its configuration there.
func (r *Reconciler) Run(ctx context.Context, config Config, logger *slog.Logger, getOwnership func(Query) Ownership) {
	events := make(chan struct{}, 1)
	notify := func() {
		wakeup.SendSignal(events)
	}
	watcher, err := netwatch.Start(routetable.Protocol, notify)
	if err != nil {
		r.publishStatus(logger, Status{Err: err})
		return
	}
	defer watcher.Close()
	table, err := routetable.Open()
	if err != nil {
		r.publishStatus(logger, Status{Err: err})
		return
	}
	defer table.Close()
	table.ListRecentAddresses = config.ListRecentAddresses
	names := newResolver(ctx, notify)
	defer names.stopLookups()
	routing, filtering := installer{config: config, table: table, names: names, getOwnership: getOwnership}, forwarder{config: config, table: table}
	filtering.policies.queries = make(chan policyQuery, 1)
	// Run does not wait for this goroutine, which only reads.
	go filtering.policies.runChecks(ctx, notify)
	var tunnelWatchErr error
	if config.HasTunnel() || table.HasTunnel() {
		tunnelWatchErr = watcher.WatchTunnel(netwatch.Tunnel{AddressWords: routetable.ListTunnelAddressWords(), NamePrefix: routetable.TunnelNamePrefix, Table: routetable.HostTable})
	}
	watchContainerRoutes := sync.OnceValue(watcher.WatchContainerRoutes)
	for {
		// The last update finds out whether the host has left.
		isLast := ctx.Err() != nil
		changes := watcher.TakeChanges()
		ownership := routing.updateRoutes(changes)
		err = tunnelWatchErr
		if config.Mode.RoutesToPeers() {
			err = errors.Join(err, watcher.WatchHostRoutes(routing.blocks))
		}
		err = errors.Join(err, watcher.WatchLocalAddress(routing.tunnel.getMissingAddress()))
		if len(routing.preparedDevices) > 0 {
			err = errors.Join(err, watchContainerRoutes())
			table.AnnounceRoutedContainers(slices.DeleteFunc(changes.ContainerRoutes, func(prefix netip.Prefix) bool { return !slices.ContainsFunc(routing.blocks, prefix.Overlaps) }))
		}
		filtering.updateForwarding(changes, routing.blocks, ownership.Foreign)
		hostAddress := routing.tunnel.hostAddress
		if config.Mode.IsEnabled() && !config.HasTunnel() {
			hostAddress = names.getAddress(config.Endpoint)
		}
		r.publishStatus(logger, Status{
			HasIPv4Source: hostAddress.Is4(), HasIPv6Source: hostAddress.Is6() || config.Mode == Auto || config.Mode == VXLAN,
			RouteCount: table.CountRoutes(), UnroutedPeerCount: routing.unrouted.countPeers(),
			Err: errors.Join(err, routing.err, filtering.err), Problems: slices.Concat(routing.listProblems(), filtering.policies.listProblems()),
		})
		if isLast {
			return
		}
		waitForChange(ctx, ownership, events, min(time.Until(routing.reload.dueTime), time.Until(filtering.schedule.dueTime)))
	}
}

// waitForChange returns when the next update is due, after timeout at the latest.
func waitForChange(ctx context.Context, ownership Ownership, events <-chan struct{}, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for fleetChange := ownership.FleetChange; ; fleetChange, events = nil, nil {
		select {
		case <-fleetChange:
		case <-events:
		case <-ownership.LocalChange:
			return
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
		timer.Reset(batchDelay)
	}
}

func (r *Reconciler) publishStatus(logger *slog.Logger, status Status) {
	previous := r.GetStatus()
	if status.Err != nil && previous.Err == nil {
		logger.Error("cannot configure the kernel's network", "error", status.Err)
	}
	if len(status.Problems) > len(previous.Problems) {
		logger.Warn("some traffic of containers may not flow", "problems", status.Problems)
	}
	r.status.Store(&status)
}

// schedule spaces an expensive update by its duration. Its zero value is due.
type schedule struct{ dueTime, earliestTime time.Time }

func (s *schedule) isDue() bool { return !time.Now().Before(s.dueTime) }

// requestUpdate makes the update due as soon as it may run.
func (s *schedule) requestUpdate() { s.dueTime = s.earliestTime }

// recordUpdate follows an update that began at startTime. A requested update waits spacingFactor times its duration.
func (s *schedule) recordUpdate(startTime time.Time, spacingFactor int, needsRetry bool) {
	now := time.Now()
	duration := now.Sub(startTime)
	delay := min(max(retryDelayFactor*duration, retryDelay), auditInterval)
	if !needsRetry {
		delay = max(auditDelayFactor*delay, auditInterval)
	}
	s.dueTime, s.earliestTime = now.Add(delay), now.Add(min(time.Duration(spacingFactor)*duration, delay))
}
