// Package changecount makes the fleet remember how many changes each host's allocator has
// synced. A host whose disk holds fewer has an old copy of its state.
//
// A host sends each count to its neighbors only. When such a link ends, the neighbor relays the count
// to the whole fleet, so any connected host has it before the next boot. The host also sends the
// fleet a count at long intervals, because its neighbors may fail or be restored together with it.
package changecount

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// EntryPeerCounts holds counts of other hosts, as a CBOR map by node.
const EntryPeerCounts = env.NodeEntries + 1

const (
	// batchDelay lets the caller that has made a change sync it first.
	batchDelay = 20 * time.Millisecond
	// sendInterval separates two reports of one sort, and saveInterval two syncs of other hosts' counts.
	sendInterval = 250 * time.Millisecond
	saveInterval = 500 * time.Millisecond
	// syncDelay lets a busy host's next change sync those counts. A sync of their own would delay that change.
	syncDelay = 200 * time.Millisecond
	// periodicInterval replaces sendInterval for the counts that their own hosts send to the fleet.
	periodicInterval = time.Second
	// A host does that periodicDelayPerMember for each member after a change, so the fleet sends 10 a second.
	periodicDelayPerMember = 100 * time.Millisecond
)

// SyncLog calls done on the loop once the log is durable up to sequence, or cannot become so.
// Unlike the log's barrier, it delays no frame.
type SyncLog func(sequence uint64, done func(error))

type countsByNode map[hostid.Node]uint64

// countReport passes between neighbors.
type countReport struct {
	// OwnCount is the sender's, and is not relayed while the link lasts.
	OwnCount uint64       `cbor:"1,keyasint,omitempty"`
	Relayed  countsByNode `cbor:"2,keyasint,omitempty"`
	// NeedsTable asks for every count that the receiver has relayed.
	NeedsTable bool `cbor:"3,keyasint,omitempty"`
	// Periodic is Relayed for counts that are not urgent.
	Periodic countsByNode `cbor:"4,keyasint,omitempty"`
}

// Table publishes the host's own count, and holds the highest known count of every other host.
type Table struct {
	environment *env.Environment
	network     messaging.Network
	state       *replica.Replica
	local       *allocator.Allocator
	syncLog     SyncLog
	markStale   func(reason string)
	self        hostid.Node

	isCounting, isTransferPosted bool
	// syncedCount is the own count that is durable before any later frame leaves the host.
	syncedCount uint64
	counts      countsByNode
	// unrelayed holds the neighbors whose counts only their own neighbors have.
	unrelayed                       map[hostid.Node]bool
	unsent, unsentPeriodic, unsaved countsByNode

	publishTask, relayTask, periodicTask, saveTask *throttledTask
	fleetTask                                      *env.Task
}

// New returns a table that is idle until Start. It calls markStale if a peer has a higher count of this host than local.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, local *allocator.Allocator, syncLog SyncLog, markStale func(reason string)) *Table {
	t := &Table{
		environment: environment, network: network, state: state, local: local, syncLog: syncLog, markStale: markStale,
		counts: countsByNode{}, unrelayed: map[hostid.Node]bool{}, unsent: countsByNode{}, unsentPeriodic: countsByNode{}, unsaved: countsByNode{},
	}
	t.publishTask = newThrottledTask(environment, sendInterval, t.publishOwnCount)
	t.relayTask = newThrottledTask(environment, sendInterval, t.sendRelayedCounts)
	t.periodicTask = newThrottledTask(environment, periodicInterval, t.sendPeriodicCounts)
	t.fleetTask = env.NewTask(environment, func() { t.queuePeriodicCount(t.self, t.syncedCount) })
	t.saveTask = newThrottledTask(environment, saveInterval, t.saveCounts)
	return t
}

// Start begins the exchange. Unless isConfirmed, the own count stays as the disk
// had it until MarkConfirmed, so that new allocations cannot hide an old copy.
func (t *Table) Start(self hostid.Node, isConfirmed bool) {
	t.self = self
	messaging.Register(t.network, messaging.KindChangeCounts, t.handleReport)
	t.network.Subscribe(messaging.Observer{Synchronized: t.requestTable, ReachabilityChanged: t.relayIfUnlinked})
	if isConfirmed {
		t.MarkConfirmed()
	} else {
		t.local.SuspendChangeCount()
	}
}

// MarkConfirmed tells that the host's state has been confirmed.
func (t *Table) MarkConfirmed() {
	if !t.isCounting {
		t.isCounting = true
		t.local.ResumeChangeCount()
		t.publishTask.scheduleRun()
	}
}

// publishOwnCount sends only a synced count, so that no power loss looks like a restore.
func (t *Table) publishOwnCount() {
	t.local.WatchChangeCount(t.publishTask.scheduleRun)
	count, sequence := t.local.GetChangeCount()
	t.syncLog(sequence, func(err error) {
		if err != nil {
			t.publishTask.scheduleRun()
		} else {
			t.sendOwnCount(count)
		}
	})
}

// PublishTransfer queues the own count behind the same sync as the records of a transfer. Gossip needs seconds
// to spread those records around a donor without power, and its neighbors may be its witnesses before that.
// The transfers of all events that are already queued share one report, so an overloaded host sends few.
func (t *Table) PublishTransfer() {
	if !t.isCounting || t.isTransferPosted {
		return
	}
	t.isTransferPosted = true
	t.environment.Post(func() {
		t.isTransferPosted = false
		count, sequence := t.local.GetChangeCount()
		t.environment.Log.RaiseBarrierTo(sequence)
		t.sendOwnCount(count)
	})
}

func (t *Table) sendOwnCount(count uint64) {
	if count > t.syncedCount {
		t.syncedCount = count
		t.sendToNeighbors(countReport{OwnCount: count})
		t.fleetTask.ScheduleWithin(periodicDelayPerMember * time.Duration(t.state.CountMembers()))
	}
}

func (t *Table) sendToNeighbors(message countReport) {
	for _, peer := range t.network.Neighbors() {
		t.network.Send(peer.Node, messaging.KindChangeCounts, message)
	}
}

func (t *Table) isNeighbor(node hostid.Node) bool {
	return slices.ContainsFunc(t.network.Neighbors(), func(peer messaging.Peer) bool { return peer.Node == node })
}

// requestTable fetches the counts that were relayed while the two hosts may have been apart.
func (t *Table) requestTable(peer messaging.Peer) {
	if t.isNeighbor(peer.Node) {
		t.network.Send(peer.Node, messaging.KindChangeCounts, countReport{NeedsTable: true})
	}
}

func (t *Table) handleReport(from hostid.Node, message *countReport) error {
	if t.raiseCount(from, message.OwnCount) {
		t.unrelayed[from] = true
		t.relayIfUnlinked(from)
	}
	for node, count := range message.Relayed {
		t.RelayCount(node, count)
	}
	for node, count := range message.Periodic {
		if t.mergeRelayed(node, count) {
			t.queuePeriodicCount(node, count)
		}
	}
	if message.NeedsTable {
		relayed := maps.Clone(t.counts)
		maps.DeleteFunc(relayed, func(node hostid.Node, _ uint64) bool {
			return node != from && (t.unrelayed[node] || !t.state.HasPeer(node))
		})
		t.network.Send(from, messaging.KindChangeCounts, countReport{OwnCount: t.syncedCount, Relayed: relayed})
	}
	return nil
}

// GetCount returns the highest known count of node. The host's own count may not be durable yet.
func (t *Table) GetCount(node hostid.Node) uint64 {
	if node == t.self {
		count, _ := t.local.GetChangeCount()
		return count
	}
	return t.counts[node]
}

// RelayCount tells the fleet that node has synced count changes, unless it has been told.
func (t *Table) RelayCount(node hostid.Node, count uint64) {
	if t.mergeRelayed(node, count) {
		t.unsent[node] = count
		t.relayTask.scheduleRun()
	}
}

// mergeRelayed reports whether the caller must pass count on.
func (t *Table) mergeRelayed(node hostid.Node, count uint64) bool {
	if !t.raiseCount(node, count) && (!t.unrelayed[node] || count != t.counts[node]) {
		return false
	}
	delete(t.unrelayed, node)
	return true
}

func (t *Table) queuePeriodicCount(node hostid.Node, count uint64) {
	t.unsentPeriodic[node] = count
	t.periodicTask.scheduleRun()
}

func (t *Table) sendPeriodicCounts() {
	t.sendToNeighbors(countReport{Periodic: t.unsentPeriodic})
	t.unsentPeriodic = countsByNode{}
}

func (t *Table) relayIfUnlinked(node hostid.Node) {
	if t.unrelayed[node] && !t.isNeighbor(node) {
		t.RelayCount(node, t.counts[node])
	}
}

func (t *Table) sendRelayedCounts() {
	t.sendToNeighbors(countReport{Relayed: t.unsent})
	t.unsent = countsByNode{}
}

// raiseCount reports whether count is a new highest count of another host.
func (t *Table) raiseCount(node hostid.Node, count uint64) bool {
	knownCount := t.GetCount(node)
	if count <= knownCount {
		return false
	}
	if node == t.self {
		t.environment.Counters.Increment("changecount.stale_state_proved")
		t.markStale(fmt.Sprintf("a peer knows of %d allocations, releases and transfers of this host, but the log has %d", count, knownCount))
		return false
	}
	t.counts[node], t.unsaved[node] = count, count
	t.saveTask.scheduleRun()
	return true
}

// saveCounts lets the counts outlive a power failure of the fleet. After a failed sync, a snapshot saves them.
func (t *Table) saveCounts() {
	sequence := t.environment.Log.Appender().Append(EntryPeerCounts, codec.Encode(t.unsaved))
	t.unsaved = countsByNode{}
	t.environment.AfterFunc(syncDelay, func() { t.syncLog(sequence, func(error) {}) })
}

// Restore replays an EntryPeerCounts.
func (t *Table) Restore(payload []byte) error {
	var saved countsByNode
	err := codec.Decode(payload, &saved)
	maps.Copy(t.counts, saved)
	return err
}

// EmitSnapshot emits the counts of the members, and forgets those of other hosts.
func (t *Table) EmitSnapshot(emit env.Emit) {
	maps.DeleteFunc(t.counts, func(node hostid.Node, _ uint64) bool { return !t.unrelayed[node] && !t.state.HasPeer(node) })
	if len(t.counts) > 0 {
		emit(EntryPeerCounts, codec.Encode(t.counts))
	}
}
