package storage

import (
	"context"
	"time"

	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/watch"
)

// monitorPollInterval is the time between checks if inotify is unavailable.
const monitorPollInterval = 2 * time.Second

// MonitorDataDirectory restores the data directory from the mirror soon after
// another process deletes or rolls it back, until ctx ends. Without it, only the
// next commit does, and a reboot before that commit loses the state.
func (s *Store) MonitorDataDirectory(ctx context.Context) {
	watcher, err := watch.New(s.writer.statePath)
	if err == nil {
		err = watcher.Run(ctx, s.checkDataDirectory)
	}
	if err != nil {
		s.writer.logger.Info("cannot watch the data directory; polling it", "interval", monitorPollInterval, "error", err)
		s.PollDataDirectory(ctx)
	}
}

// PollDataDirectory is MonitorDataDirectory without inotify.
func (s *Store) PollDataDirectory(ctx context.Context) {
	ticker := time.NewTicker(monitorPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.checkDataDirectory()
		}
	}
}

// checkDataDirectory commits an empty frame, which writes to the disk only to repair it.
func (s *Store) checkDataDirectory() {
	s.acquireWriter()
	defer s.releaseWriter()
	if s.getFailure() != nil {
		return
	}
	if err := s.writer.commitFrame(logformat.Frame{Sequence: s.durableSequence.Load()}); err != nil {
		s.writer.logger.Error("cannot restore the data directory", "error", s.recordFailure(err))
	}
}
