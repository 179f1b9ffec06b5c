package history

import (
	"context"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/timeline"
)

// copyTimeout limits how long a stopping daemon waits for the copy of its last events.
const copyTimeout = 300 * time.Millisecond

// Service connects one host's Recorder and Store to package timeline.
type Service struct {
	Searcher  *timeline.Searcher
	Diagnoser *Diagnoser

	loop env.Loop
	// recorder is nil if the history is off.
	recorder   *Recorder
	replicator *timeline.Replicator
}

// StartService runs on the event loop, after the start of host and before the first request.
func StartService(
	environment *env.Environment, host *node.Node, store *Store, runInBackground func(work, done func()),
) *Service {
	peer := host.Peer()
	s := &Service{loop: environment.Loop}
	local := timeline.Host{
		Environment: environment, Network: host.Network, State: host.Replica, Store: store, RunInBackground: runInBackground,
		Self:        timeline.Source{Node: peer.Node, SiteHash: timeline.HashSite(peer.Site)},
		FlushEvents: func() timeline.SegmentID { return timeline.SegmentID{} },
	}
	s.replicator = timeline.NewReplicator(local)
	if store.limits.Retention > 0 {
		s.recorder = StartRecorder(RecorderConfig{
			Store: store, Source: local.Self, HostName: peer.Name, Site: peer.Site, Allocator: host.Allocator,
			Replica: host.Replica, Loop: environment.Loop, Logger: environment.Logger, HandleGrowth: s.replicator.NotifyGrowth,
		})
		local.FlushEvents = s.recorder.FlushEvents
	} else {
		runInBackground(func() { _ = store.Load() }, func() {}) // It deletes the earlier history.
	}
	s.Searcher, s.Diagnoser = timeline.NewSearcher(local), NewDiagnoser(environment.Logger, s.recorder)
	return s
}

// CopyLastEvents gives the next holder the events so far, because a host that stops may never return.
func (s *Service) CopyLastEvents(ctx context.Context) {
	if s.recorder == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	go func() {
		s.recorder.FlushNow()
		s.loop.Post(func() { s.replicator.Flush(cancel) })
	}()
	<-ctx.Done()
}

// Close must follow the last request.
func (s *Service) Close() {
	if s.recorder != nil {
		s.recorder.Close()
	}
}
