package savedstate

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/node"
)

// failureLogInterval is the minimum time between logs of failed snapshots.
const failureLogInterval = 10 * time.Second

// ServeSnapshotRequests shortens the log, and recovers from a failed disk, until ctx ends:
// the store repeats its request, with a back-off, until a snapshot commits.
func (s *State) ServeSnapshotRequests(ctx context.Context, saveSnapshot func() error) {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.SnapshotRequests():
		}
		err := saveSnapshot()
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { s.logger.Error("cannot save a snapshot; retrying", "error", err) })
		}
	}
}

// SaveSnapshot copies the state of host on loop, and encodes and writes it outside. It has
// no timeout, because the store makes no new request while a snapshot is open.
func (s *State) SaveSnapshot(loop *eventloop.Loop, host *node.Node, counters env.Counters) error {
	var snapshot *storage.Snapshot
	captured := make(chan func(env.Emit), 1)
	loop.PostBulk(func() {
		counters.Increment("daemon.snapshots_captured")
		captured <- host.CaptureState(func() { snapshot = s.BeginSnapshot() })
	})
	select {
	case emitEntries := <-captured:
		snapshot.ReserveCapacity()
		emitEntries(snapshot.Add)
		return snapshot.Commit()
	case <-loop.Stopped():
		return storage.ErrClosed
	}
}
