package storage

import (
	"context"
	"sync"
	"time"

	"ringlet/internal/platform/storage/watch"
	"ringlet/internal/platform/wakeup"
)

// monitorPollInterval is the time between checks for the changes that inotify does not report.
const monitorPollInterval = 2 * time.Second

// MonitorDataDirectory restores the data directory from the mirror soon after
// another process deletes or rolls it back, until ctx ends. Without it, only the
// next commit does, and a reboot before that commit loses the state.
func (s *Store) MonitorDataDirectory(ctx context.Context) {
	// inotify reports no mount, lazy unmount or change of a symbolic link.
	var polling sync.WaitGroup
	defer polling.Wait()
	polling.Go(func() { s.PollDataDirectory(ctx) })
	watcher, err := watch.New(s.writer.StatePath)
	if err == nil {
		err = watcher.Run(ctx, func() { s.checkDataDirectory(true) })
	}
	if err != nil {
		s.writer.Logger.Info("cannot watch the data directory; polling it", "interval", monitorPollInterval, "error", err)
	}
}

// PollDataDirectory is MonitorDataDirectory without inotify.
func (s *Store) PollDataDirectory(ctx context.Context) {
	for wakeup.AwaitTick(ctx, monitorPollInterval) {
		s.checkDataDirectory(false)
	}
}

// checkDataDirectory writes to the disk only to repair it. readsContents makes it
// check the state file even if its change time is as expected.
func (s *Store) checkDataDirectory(readsContents bool) {
	haveDisksChanged := s.writer.HaveMemberDisksChanged() // No commit waits for this read.
	s.acquireWriter()
	defer s.releaseWriter()
	if s.getFailure() != nil {
		return
	}
	w := s.writer
	if readsContents {
		w.log.changes.isSuspect = true
	}
	repair := w.ensureIntact
	if haveDisksChanged {
		repair = w.repairDataDirectory // A removed disk keeps a copy, which the location record must not name.
	}
	if err := repair(); err != nil {
		w.Logger.Error("cannot restore the data directory", "error", s.recordFailure(err))
	}
}
