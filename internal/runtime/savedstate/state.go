// Package savedstate connects the protocol to its saved state. It knows what the log's entries mean, which
// package storage does not: it checks adoptions, keeps the progress of the verification after a reboot, takes
// snapshots, and passes the allocations of a stale state to the next identity.
package savedstate

import (
	"fmt"
	"log/slog"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/env"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/changecount"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/membership"
)

// State is an open store, with the files that the daemon keeps beside it.
type State struct {
	*storage.Store
	// Abandoned lists the allocations that earlier identities of this boot held.
	Abandoned *AbandonedList

	dataDirectory string
	logger        *slog.Logger
	recovery      storage.Recovery
	slowSyncs     slowSyncs
}

// Open opens the state that provenance.Decide chooses.
func Open(options storage.Options, logger *slog.Logger) (*State, error) {
	options.Logger = logger
	options.IsReplicatedEntry, options.IsPreservedEntry = isReplicatedEntry, allocator.IsReleaseEntry
	store, recovery, err := storage.Open(options)
	if err != nil {
		return nil, err
	}
	logger.Info("opened the data directory", "path", options.DataDirectory, "outcome", recovery.Outcome)
	return &State{
		Store: store, Abandoned: loadAbandonedList(options.RuntimeDirectory, logger),
		dataDirectory: options.DataDirectory, logger: logger, recovery: recovery,
	}, nil
}

// isReplicatedEntry implements storage.Options.IsReplicatedEntry. Every other kind records
// the host's own state or a promise to a peer, such as a vote, and so must not be forgotten.
// A scan supplies a lost allocator.EntryPass again.
func isReplicatedEntry(kind env.EntryKind) bool {
	return kind&env.ComponentMask == env.ReplicaEntries ||
		kind == changecount.EntryPeerCounts || kind == joiners.EntryJoiner || kind == membership.EntryFormerMachines ||
		kind == allocator.EntryPass
}

// AddNotices adds to overview what the operator should know about the data directory and its disk.
func (s *State) AddNotices(overview *api.Overview) {
	switch outcome := s.recovery.Outcome; {
	case outcome == storage.RestoredFromMirror && !s.recovery.IsSuspended:
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"the data directory was restored from the runtime mirror at start (%s); nothing was lost",
			s.recovery.Reason))
	case outcome == storage.StateArchived:
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"the saved state was moved to %s (%s), and this host has a new identity; reclaim the old one once its "+
				"containers are gone, or, after a deliberate move, stop the daemon and run `ringlet adopt-state`",
			s.recovery.Path, s.recovery.Reason))
	}
	s.slowSyncs.addNotice(overview, s.dataDirectory)
}
