package daemon

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/runtime/docker"
)

// BlockLoop occupies the event loop until the returned function is called.
func (d *Daemon) BlockLoop() (unblock func()) { return d.blockLoopAfter(func() {}) }

func (d *Daemon) blockLoopAfter(action func()) (unblock func()) {
	blocked, unblocked := make(chan struct{}), make(chan struct{})
	d.current.Load().loop.Post(func() {
		action()
		close(blocked)
		<-unblocked
	})
	<-blocked
	return func() { close(unblocked) }
}

// SaveSnapshot replaces the log with a snapshot.
func (d *Daemon) SaveSnapshot() error { return d.current.Load().saveSnapshot() }

// AllocateWithoutSync only appends an allocation to the log.
func (d *Daemon) AllocateWithoutSync(id string) error {
	_, err := d.current.Load().node.Allocator.Allocate(allocator.Request{ID: id})
	return err
}

// SyncAfterDeadline allocates for id, and syncs as a request that has already used up its time.
func (d *Daemon) SyncAfterDeadline(id string) error {
	i := d.current.Load()
	allocation, err := i.node.Allocator.Allocate(allocator.Request{ID: id})
	if err != nil {
		return err
	}
	return i.syncRequest(allocation.Sequence, time.Now().Add(-time.Second))
}

// IsStale reports whether a peer has proved the current instance's state stale.
func (d *Daemon) IsStale() bool { return wakeup.IsClosed(d.current.Load().stale) }

// AppendInOperation runs an operation that appends an entry and raises the barrier. The entry cannot be replayed.
func (d *Daemon) AppendInOperation() error {
	i := d.current.Load()
	_, err := runOperation(i, func(done func(struct{}, error)) {
		i.environment.Log.AppendDurable(0, nil)
		done(struct{}{}, nil)
	})
	return err
}

// RunFenceHook returns once the hook has answered an empty query.
func (d *Daemon) RunFenceHook() {
	i, finished := d.current.Load(), make(chan struct{})
	i.loop.Post(func() { i.fenceHook.RunHook(membership.HookQuery{}, func(membership.HookResult) { close(finished) }) })
	<-finished
}

// ReserveAuxiliaryAddress is the part of an --aux-address request that follows its lookup.
func (d *Daemon) ReserveAuxiliaryAddress(address netip.Addr) error {
	return d.current.Load().runtimes.dockerHost.ReserveUnlessHeld(netip.PrefixFrom(address, address.BitLen()), address)
}

// IsReserved reports whether the host's plan has a reservation of address that is not static.
func (d *Daemon) IsReserved(address netip.Addr) bool {
	plan := d.current.Load().node.Allocator.Plan()
	offset, _ := plan.ToOffset(address)
	return plan.IsReserved(offset)
}

// RequestAuxiliaryAddress is the daemon's whole part of an --aux-address request.
func (d *Daemon) RequestAuxiliaryAddress(address netip.Addr) error {
	return d.current.Load().runtimes.dockerHost.ReserveAddress(address, true)
}

// GetDockerHost returns the host of the Docker driver, whose functions a test may replace before the first request.
func (d *Daemon) GetDockerHost() *docker.LocalHost { return d.current.Load().runtimes.dockerHost }

// InterruptUnreserve sends one proposal to unreserve prefix, and cancels the request as a disconnected caller does.
// The event loop cannot decide the proposal until the returned function is called.
func (d *Daemon) InterruptUnreserve(prefix netip.Prefix) (unblock func()) {
	return d.blockLoopAfter(func() {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		options := planning.Options{NeedsRevision: true, CheckCanceled: ctx.Err}
		d.current.Load().node.Planner.RequestChange(block.Change{Unreserved: prefix}, options, func(error) {})
	})
}

// GetPlanRevision returns the revision of the plan that IsReserved reads.
func (d *Daemon) GetPlanRevision() uint32 { return d.current.Load().node.Allocator.Plan().Revision }

// ReserveStaticPrefix is `ringlet reserve --static`.
func (d *Daemon) ReserveStaticPrefix(prefix netip.Prefix) error {
	_, err := d.current.Load().changePlan(api.PlanChange{Reserved: &api.Reservation{CIDR: prefix, IsStatic: true}})
	return err
}

// ReservePrefix is `ringlet reserve`.
func (d *Daemon) ReservePrefix(prefix netip.Prefix) error {
	_, err := d.current.Load().changePlan(api.PlanChange{Reserved: &api.Reservation{CIDR: prefix}})
	return err
}

// WatchReservationEnd returns a flag that is set once a plan has no reservation of address.
func (d *Daemon) WatchReservationEnd(address netip.Addr) *atomic.Bool {
	hasEnded, current := new(atomic.Bool), d.current.Load()
	current.loop.Post(func() {
		current.node.Replica.Subscribe(func(replica.Change) {
			plan := current.node.Replica.Plan()
			if offset, _ := plan.ToOffset(address); !plan.IsReserved(offset) {
				hasEnded.Store(true)
			}
		})
	})
	return hasEnded
}
