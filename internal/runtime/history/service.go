package history

import (
	"context"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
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

	local timeline.Host
	// recorder is nil if the history is off.
	recorder   *Recorder
	replicator *timeline.Replicator
}

// StartService runs on the event loop, after the start of host and before the first request.
func StartService(
	environment *env.Environment, host *node.Node, store *Store, runInBackground func(work, done func()),
) *Service {
	peer := host.Peer()
	s := &Service{local: timeline.Host{
		Environment: environment, Network: host.Network, State: host.Replica, Store: store, RunInBackground: runInBackground,
		Self:        timeline.Source{Node: peer.Node, SiteHash: timeline.HashSite(peer.Site)},
		FlushEvents: func() timeline.Segment { return timeline.Segment{} },
		Yield:       store.clock.paceSearch, Retention: store.limits.Retention,
	}}
	s.replicator = timeline.NewReplicator(s.local)
	if store.limits.Retention > 0 {
		// The first frame to a peer makes the identities of earlier allocations durable.
		if sequence := host.Allocator.EnableIdentities(1 + environment.Random.Uint64()>>1); sequence > 0 {
			environment.Log.RaiseBarrierTo(sequence)
		}
		s.recorder = StartRecorder(RecorderConfig{
			Store: store, Source: s.local.Self, HostName: peer.Name, Site: peer.Site, WasMember: host.Replica.Genesis() != nil,
			Allocator: host.Allocator, Loop: environment.Loop, Logger: environment.Logger, HandleGrowth: s.replicator.NotifyGrowth,
		})
		startAccountant(host, s.recorder)
		s.local.FlushEvents = s.recorder.FlushEvents
	} else {
		runInBackground(func() { _ = store.Load() }, func() {}) // It deletes the earlier history.
	}
	s.Searcher, s.Diagnoser = timeline.NewSearcher(s.local), NewDiagnoser(environment.Logger, s.recorder)
	return s
}

// HandOver runs on the event loop of a host that has left. It succeeds once other hosts have all its
// segments, or refuse them. After an error, the caller must repeat it.
func (s *Service) HandOver(done func(error)) {
	s.local.RunInBackground(s.Close, func() {
		s.replicator.HandOver(func(result timeline.HandoverResult) {
			if result.UnreachedCount > 0 {
				done(api.NewRefusal(api.OperationFailed, advice.CauseLeaveUnconfirmed,
					"the host has left, but reaches no host that could store %d segments of its address history", result.UnreachedCount))
				return
			}
			if result.RefusedCount > 0 {
				s.local.Environment.Logger.Warn("no host has accepted a part of the address history", "segment_count", result.RefusedCount)
			}
			done(nil)
		})
	})
}

// CopyLastEvents gives the next holder the events so far, because a host that stops may never return.
func (s *Service) CopyLastEvents(ctx context.Context) {
	if s.recorder == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	go func() {
		s.recorder.FlushEvents()
		s.local.Environment.Post(func() { s.replicator.Flush(cancel) })
	}()
	<-ctx.Done()
}

// Close must follow the last allocation.
func (s *Service) Close() {
	if s.recorder != nil {
		s.recorder.Close()
	}
}
