// Package changecount makes the fleet remember how many changes each host's allocator has
// synced. A host whose disk holds fewer has an old copy of its state.
//
// A host sends each count to three neighbors, its keepers. When such a link ends, the keeper passes the count to its own
// neighbors. The rounds of package membership make the fleet remember it, or else a flood does.
package changecount

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/hoststate"
)

// EntryPeerCounts holds counts of other hosts, as a CBOR map by node.
const EntryPeerCounts = env.NodeEntries + 1

const (
	// batchDelay lets the caller that has made a change sync it first.
	batchDelay = 20 * time.Millisecond
	// sendInterval separates two reports of one sort.
	sendInterval = 250 * time.Millisecond
	// syncDelay lets a busy host's next change sync the counts of others. A sync of their own would delay that change.
	syncDelay = 500 * time.Millisecond
)

// SyncLog calls done on the loop once the log is durable up to sequence, or cannot become so.
// Unlike the log's barrier, it delays no frame.
type SyncLog func(sequence uint64, done func(error))

type countsByNode = map[hostid.Node]uint64

// countReport passes between neighbors.
type countReport struct {
	// OwnCount is the sender's, and is not relayed while the link lasts.
	OwnCount uint64       `cbor:"1,keyasint,omitempty"`
	Relayed  countsByNode `cbor:"2,keyasint,omitempty"`
	fleetReport
}

// Host is what a Table needs from the other components.
type Host struct {
	// ListKeepers returns the neighbors that the host would ask first after a reboot.
	ListKeepers func() []hostid.Node
	// MarkStale is called if a peer has a higher count of this host than its log.
	MarkStale func(reason string)
	// HandleChange is called after a higher own count has been synced.
	HandleChange func()
	// GetRecordedCount returns an own count that the epochs prove.
	GetRecordedCount func() uint64
	// HasMissedPoll reports whether node was silent in a recent poll that had no quorum.
	HasMissedPoll func(newest *epoch.Epoch, node hostid.Node) bool
	SyncLog       SyncLog
}

// Table publishes the host's own count, and holds the highest count that it has received of each other host.
type Table struct {
	environment *env.Environment
	network     messaging.Network
	state       *replica.Replica
	local       *allocator.Allocator
	host        Host
	self        hostid.Node
	fleet       *fleetRelay

	isCounting, isTransferPosted bool
	// syncedCount is the own count that is durable before any later frame leaves the host.
	syncedCount uint64
	counts      countsByNode
	// unrelayed holds the neighbors whose counts only their own neighbors have.
	unrelayed map[hostid.Node]bool
	// unflooded holds the hosts whose counts have gone only one hop further, so that a flood must not end at this host.
	unflooded map[hostid.Node]bool
	// unlogged holds the counts that the current event has raised.
	unlogged countsByNode
	// savedSequence is the log entry of the newest count of another host.
	savedSequence uint64

	// ownCount has no value, because publishOwnCount reads the newest.
	ownCount *hoststate.Publisher[hostid.Node, struct{}]
	relayed  *hoststate.Publisher[hostid.Node, uint64]
	syncTask *env.Task
}

// New returns a table that is idle until Start.
func New(
	environment *env.Environment, network messaging.Network, state *replica.Replica, local *allocator.Allocator, host Host,
) *Table {
	t := &Table{
		environment: environment, network: network, state: state, local: local, host: host,
		counts: countsByNode{}, unlogged: countsByNode{}, unrelayed: map[hostid.Node]bool{}, unflooded: map[hostid.Node]bool{},
	}
	t.ownCount = hoststate.NewPublisher(environment, sendInterval, nil, t.publishOwnCount)
	t.relayed = hoststate.NewPublisher(environment, sendInterval, nil, t.sendRelayedCounts)
	t.syncTask = env.NewTask(environment, t.saveCounts)
	t.fleet = newFleetRelay(t)
	return t
}

// Start begins the exchange. Unless isConfirmed, the own count stays as the disk
// had it until MarkConfirmed, so that new allocations cannot hide an old copy.
func (t *Table) Start(self hostid.Node, isConfirmed bool) {
	t.self = self
	messaging.Register(t.network, messaging.KindChangeCounts, t.handleReport)
	t.network.Subscribe(messaging.Observer{Synchronized: t.exchangeCounts, ReachabilityChanged: t.relayIfUnlinked})
	t.state.Subscribe(t.fleet.postponeOwnCount)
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
		t.scheduleOwnCount()
	}
}

func (t *Table) scheduleOwnCount() { t.ownCount.Publish(t.self, struct{}{}, batchDelay) }

// publishOwnCount sends only a synced count, so that no power loss looks like a restore.
func (t *Table) publishOwnCount(map[hostid.Node]struct{}) {
	t.local.WatchChangeCount(t.scheduleOwnCount)
	count, sequence := t.local.GetChangeCount()
	t.host.SyncLog(sequence, func(err error) {
		if err != nil {
			t.scheduleOwnCount()
		} else {
			t.sendOwnCount(count, t.host.ListKeepers())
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
		t.sendOwnCount(count, t.listNeighbors())
	})
}

func (t *Table) sendOwnCount(count uint64, recipients []hostid.Node) {
	if count <= t.syncedCount {
		return
	}
	t.syncedCount = count
	t.fleet.scheduleOwnCount()
	if t.fleet.isNeeded() {
		t.fleet.sendToNeighbors(countReport{OwnCount: count})
	} else {
		t.sendReport(recipients, countReport{OwnCount: count})
	}
	t.host.HandleChange()
}

func (t *Table) sendReport(recipients []hostid.Node, message countReport) {
	for _, node := range recipients {
		t.network.Send(node, messaging.KindChangeCounts, message)
	}
}

func (t *Table) listNeighbors() (nodes []hostid.Node) {
	for _, peer := range t.network.Neighbors() {
		nodes = append(nodes, peer.Node)
	}
	return nodes
}

func (t *Table) isNeighbor(node hostid.Node) bool {
	return slices.ContainsFunc(t.network.Neighbors(), func(peer messaging.Peer) bool { return peer.Node == node })
}

// exchangeCounts tells a new neighbor, which may become a keeper, the counts of both hosts.
func (t *Table) exchangeCounts(peer messaging.Peer) {
	switch {
	case !t.isNeighbor(peer.Node):
	case t.fleet.isNeeded():
		t.fleet.requestTable(peer.Node)
	default:
		report := countReport{OwnCount: t.syncedCount, Relayed: countsByNode{peer.Node: t.counts[peer.Node]}}
		t.network.Send(peer.Node, messaging.KindChangeCounts, report)
	}
}

func (t *Table) handleReport(from hostid.Node, message *countReport) error {
	defer t.logRaisedCounts()
	if t.raiseCount(from, message.OwnCount) {
		t.unrelayed[from] = true
		t.relayIfUnlinked(from)
	}
	if t.fleet.isNeeded() {
		t.fleet.forwardReport(from, message)
		return nil
	}
	for node, count := range message.Relayed {
		if t.raiseCount(node, count) {
			t.unflooded[node] = true
		}
	}
	t.fleet.forwardPeriodicCounts(message)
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

// RelayCount tells the neighbors that node has synced count changes, unless they have been told.
func (t *Table) RelayCount(node hostid.Node, count uint64) {
	t.queueRelay(node, count)
	t.logRaisedCounts()
}

func (t *Table) queueRelay(node hostid.Node, count uint64) {
	if t.mergeRelayed(node, count) {
		t.relayed.Publish(node, count, batchDelay)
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

func (t *Table) relayIfUnlinked(node hostid.Node) {
	if t.unrelayed[node] && !t.isNeighbor(node) {
		t.queueRelay(node, t.counts[node])
		if !t.fleet.isNeeded() {
			t.unflooded[node] = true
			t.fleet.scheduleLostCount(node, lostCountCheckCount)
		}
	}
}

func (t *Table) sendRelayedCounts(counts countsByNode) {
	if t.fleet.isNeeded() {
		t.fleet.sendToNeighbors(countReport{Relayed: counts})
		return
	}
	t.sendReport(t.listNeighbors(), countReport{Relayed: counts})
	for _, node := range slices.Sorted(maps.Keys(counts)) {
		t.sendReport(t.listBorrowedVoters(node), countReport{Relayed: countsByNode{node: counts[node]}})
	}
}

// listBorrowedVoters returns the other voters that the domain of node has borrowed. Its keepers
// may all belong to other domains, so that only these voters can bring its count to a round.
func (t *Table) listBorrowedVoters(node hostid.Node) (voters []hostid.Node) {
	for _, newest := range t.state.Epochs() {
		if len(newest.ListNodeMembers(node)) == 0 {
			continue
		}
		for _, voter := range newest.Voters {
			if voter.Domain != newest.Domain && voter.Node != t.self {
				voters = append(voters, voter.Node)
			}
		}
	}
	return voters
}

// raiseCount reports whether count is a new highest count of another host. logRaisedCounts must follow.
func (t *Table) raiseCount(node hostid.Node, count uint64) bool {
	knownCount := t.GetCount(node)
	if count <= knownCount {
		return false
	}
	if node == t.self {
		t.environment.Counters.Increment("changecount.stale_state_proved")
		t.host.MarkStale(fmt.Sprintf("a peer knows of %d allocations, releases and transfers of this host, but the log has %d", count, knownCount))
		return false
	}
	t.counts[node], t.unlogged[node] = count, count
	return true
}

// logRaisedCounts appends one entry for all counts of a report, because each entry slows the daemon's next start.
func (t *Table) logRaisedCounts() {
	if len(t.unlogged) == 0 {
		return
	}
	t.savedSequence = t.environment.Log.Appender().Append(EntryPeerCounts, codec.Encode(t.unlogged))
	t.unlogged = countsByNode{}
	t.syncTask.ScheduleWithin(syncDelay)
}

// saveCounts lets the counts outlive a power failure of the fleet. After a failed sync, a snapshot saves them.
func (t *Table) saveCounts() {
	t.host.SyncLog(t.savedSequence, func(error) {})
}

// Restore replays an EntryPeerCounts.
func (t *Table) Restore(payload []byte) error {
	// Decode adds to an existing map. A CBOR null resets only the local variable.
	counts := t.counts
	return codec.Decode(payload, &counts)
}

// EmitSnapshot emits the counts of the members, and forgets those of other hosts.
func (t *Table) EmitSnapshot(emit env.Emit) {
	maps.DeleteFunc(t.counts, func(node hostid.Node, _ uint64) bool { return !t.unrelayed[node] && !t.state.HasPeer(node) })
	maps.DeleteFunc(t.unflooded, func(node hostid.Node, _ bool) bool { return t.counts[node] == 0 })
	if len(t.counts) > 0 {
		emit(EntryPeerCounts, codec.Encode(t.counts))
	}
}
