package daemon

import (
	"errors"
	"time"

	"ringlet/internal/runtime/savedstate"
)

// startStorageTasks starts the goroutines that keep the saved state compact, intact and monitored.
func (i *instance) startStorageTasks() {
	monitorDataDirectory := i.store.MonitorDataDirectory
	if i.config.PollsDataDirectory {
		monitorDataDirectory = i.store.PollDataDirectory
	}
	i.goroutines.Go(func() { monitorDataDirectory(i.lifetime) })
	i.goroutines.Go(func() { i.store.ServeSnapshotRequests(i.lifetime, i.saveSnapshot) })
	i.goroutines.Go(func() { i.store.MonitorHealth(i.lifetime, i.reportStorageHealth) })
	i.goroutines.Go(func() { i.store.RunIdleMaintenance(i.lifetime) })
}

func (i *instance) saveSnapshot() error {
	return i.store.SaveSnapshot(i.loop, i.node, i.environment.Counters)
}

func (i *instance) reportStorageHealth(err error) {
	i.loop.Post(func() { i.node.Membership.GetHealth().SetStorageFailed(err != nil) })
	if err != nil {
		i.logger.Error("storage has failed", "error", err)
	} else {
		i.logger.Warn("storage has recovered")
	}
}

// syncRequest makes the entry of a local request durable.
func (i *instance) syncRequest(sequence uint64, deadline time.Time) error {
	isDiskSlow, err := i.store.SyncRequest(sequence, deadline)
	if isDiskSlow {
		i.metrics.SlowSyncs.Inc()
	}
	if errors.Is(err, savedstate.ErrOverloaded) {
		return err
	}
	return savedstate.ConvertError(err)
}

// syncLog implements changecount.SyncLog.
func (i *instance) syncLog(sequence uint64, done func(error)) {
	var err error
	i.runInBackground(func() { err = i.store.Sync(sequence) }, func() { done(err) })
}

// syncOutput implements node.Config.SyncOutput. No frame leaves before connectToPeers either.
func (i *instance) syncOutput(sequence uint64, done func(error)) {
	var err error
	i.runInBackground(func() {
		i.transport.AwaitStart()
		err = i.store.SyncPromise(sequence)
	}, func() { done(err) })
}
