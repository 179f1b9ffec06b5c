package health

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/hoststate"
)

const (
	// A host with a failed disk tells announcementTargetCount voters every announcementInterval.
	announcementInterval    = 2 * time.Second
	announcementTargetCount = 3
	// StorageFailureRetention is how long an announcement counts.
	StorageFailureRetention = 4 * announcementInterval
)

// storageWatch keeps a failed disk from looking like a dead host. Every ordinary
// frame waits for the sender's log, so that host announces the failure with
// SendUnsynced, and the voters that hear it tell the fleet.
type storageWatch struct {
	*Monitor

	// hasFailed is the state of this host's disk.
	hasFailed    bool
	announceTask *env.Task
	// expiries holds, for other hosts, when the last announcement stops counting.
	expiries map[hostid.Node]time.Duration
	// unrelayed holds the hosts whose announcements have arrived since the last flood.
	unrelayed *hoststate.Publisher[hostid.Node, bool]
}

// storageFailure says that hosts are alive but cannot write to their disks. Without Nodes it means the sender.
type storageFailure struct {
	Nodes []hostid.Node `cbor:"1,keyasint,omitempty"`
}

// HasFailedStorage reports whether node has announced a failed disk within StorageFailureRetention, and so was alive.
func (m *Monitor) HasFailedStorage(node hostid.Node) bool {
	expiry, found := m.storage.expiries[node]
	return found && m.environment.Now() < expiry
}

// IsOwnStorageFailed reports whether this host's log cannot be synced, so that its peers only seem silent.
func (m *Monitor) IsOwnStorageFailed() bool { return m.storage.hasFailed }

// SetStorageFailed tells whether the log cannot be synced. While it cannot, the host
// announces that to its peers, and does not blame them for its failed connections.
func (m *Monitor) SetStorageFailed(hasFailed bool) {
	if m.storage.hasFailed != hasFailed {
		m.storage.hasFailed = hasFailed
		m.ignoreFailuresUntil = m.environment.Now() + messaging.UnreachableRetention
		m.storage.announceFailure()
	}
}

func (w *storageWatch) announceFailure() {
	if !w.hasFailed {
		return
	}
	w.announceTask.Reschedule(announcementInterval)
	voters := slices.DeleteFunc(epoch.ListRecentVoters(w.replica.Epochs()...), func(node hostid.Node) bool { return node == w.host.GetPeer().Node })
	for _, index := range w.environment.Random.Perm(len(voters))[:min(len(voters), announcementTargetCount)] {
		w.network.SendUnsynced(voters[index], messaging.KindStorageFailure, storageFailure{})
	}
}

func (w *storageWatch) handleStorageFailure(from hostid.Node, message *storageFailure) error {
	now, nodes := w.environment.Now(), message.Nodes
	maps.DeleteFunc(w.expiries, func(_ hostid.Node, expiry time.Duration) bool { return expiry <= now })
	if len(nodes) == 0 {
		nodes = []hostid.Node{from}
		w.unrelayed.Publish(from, true, w.environment.DrawDelay(announcementInterval/8))
	}
	for _, node := range nodes {
		if w.replica.HasPeer(node) {
			w.expiries[node] = now + StorageFailureRetention
		}
	}
	for _, node := range message.Nodes {
		delete(w.unrelayed.Unsent, node)
	}
	return nil
}

func (w *storageWatch) relayFailures(nodes map[hostid.Node]bool) {
	w.network.Broadcast(messaging.Fleet, messaging.KindStorageFailure, storageFailure{slices.Sorted(maps.Keys(nodes))})
}
