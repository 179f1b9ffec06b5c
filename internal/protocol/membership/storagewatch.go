package membership

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	// A host with a failed disk tells announcementTargetCount voters every announcementInterval.
	announcementInterval    = 2 * time.Second
	announcementTargetCount = 3
	// storageFailureRetention is how long an announcement counts.
	storageFailureRetention = 4 * announcementInterval
)

// storageWatch keeps a failed disk from looking like a dead host. Every ordinary
// frame waits for the sender's log, so that host announces the failure with
// SendUnsynced, and the voters that hear it tell the fleet.
type storageWatch struct {
	*process

	// hasFailed is the state of this host's disk.
	hasFailed    bool
	announceTask *env.Task
	// expiries holds, for other hosts, when the last announcement stops counting.
	expiries map[hostid.Node]time.Duration
	// unrelayed holds the hosts whose announcements have arrived since the last flood.
	unrelayed     map[hostid.Node]bool
	relayTask     *env.Task
	earliestRelay time.Duration
}

// hasFailedStorage reports whether node has recently announced a failed disk, and so was alive.
func (w *storageWatch) hasFailedStorage(node hostid.Node) bool {
	return w.environment.Now() < w.expiries[node]
}

// HasFailedStorage reports whether node has announced a failed disk within the last seconds.
func (m *Membership) HasFailedStorage(node hostid.Node) bool { return m.storage.hasFailedStorage(node) }

func (w *storageWatch) announceFailure() {
	if !w.hasFailed {
		return
	}
	w.announceTask.Reschedule(announcementInterval)
	voters := slices.DeleteFunc(ListRecentVoters(w.replica.Epochs()...), func(node hostid.Node) bool { return node == w.self.Node })
	slices.Sort(voters)
	voters = slices.Compact(voters)
	for _, index := range w.environment.Random.Perm(len(voters))[:min(len(voters), announcementTargetCount)] {
		w.network.SendUnsynced(voters[index], messaging.KindStorageFailure, storageFailure{})
	}
}

func (w *storageWatch) handleStorageFailure(from hostid.Node, message *storageFailure) error {
	now, nodes := w.environment.Now(), message.Nodes
	maps.DeleteFunc(w.expiries, func(_ hostid.Node, expiry time.Duration) bool { return expiry <= now })
	if len(nodes) == 0 {
		nodes = []hostid.Node{from}
		w.unrelayed[from] = true
		w.relayTask.ScheduleWithin(max(0, w.earliestRelay-now) + w.environment.DrawDelay(announcementInterval/8))
	}
	for _, node := range nodes {
		if w.replica.HasPeer(node) {
			w.expiries[node] = now + storageFailureRetention
		}
	}
	for _, node := range message.Nodes {
		delete(w.unrelayed, node)
	}
	return nil
}

func (w *storageWatch) relayFailures() {
	if delay := w.network.DrawFloodDelay(); delay > 0 {
		w.relayTask.Reschedule(delay)
	} else if len(w.unrelayed) > 0 {
		w.earliestRelay = w.environment.Now() + announcementInterval
		w.network.Broadcast(messaging.Fleet, messaging.KindStorageFailure, storageFailure{slices.Sorted(maps.Keys(w.unrelayed))})
		clear(w.unrelayed)
	}
}
