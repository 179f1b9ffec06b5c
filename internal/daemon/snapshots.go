package daemon

import (
	"golang.org/x/time/rate"

	"ringlet/internal/platform/storage"
)

// serveSnapshotRequests shortens the log, and recovers from a failed disk: the
// store repeats its request, with a back-off, until a snapshot commits.
func (i *instance) serveSnapshotRequests() {
	failureLog := rate.Sometimes{Interval: repeatedLogInterval}
	for {
		select {
		case <-i.lifetime.Done():
			return
		case <-i.store.SnapshotRequests():
		}
		if err := i.saveSnapshot(); err != nil && i.lifetime.Err() == nil {
			failureLog.Do(func() { i.logger.Error("cannot save a snapshot; retrying", "error", err) })
		}
	}
}

// saveSnapshot copies the state on the event loop and writes it outside. It has
// no timeout, because the store makes no new request while a snapshot is open.
func (i *instance) saveSnapshot() error {
	captured := make(chan *storage.Snapshot, 1)
	i.loop.PostBulk(func() {
		var snapshot *storage.Snapshot
		i.node.EmitSnapshot(
			func() { snapshot = i.store.BeginSnapshot() },
			func(kind uint8, payload []byte) { snapshot.Add(kind, payload) })
		i.environment.Counters.Increment("daemon.snapshots_captured")
		captured <- snapshot
	})
	select {
	case snapshot := <-captured:
		return snapshot.Commit()
	case <-i.loop.Stopped():
		return errInstanceStopped
	}
}
