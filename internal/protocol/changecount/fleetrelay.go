package changecount

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/hoststate"
)

const (
	// periodicInterval replaces sendInterval for the counts that their own hosts send to the fleet.
	periodicInterval = time.Second
	// A host does that periodicDelayPerMember for each member after a change, so the fleet sends 10 a second.
	periodicDelayPerMember = 100 * time.Millisecond
	// The checks of scheduleLostCount outlast the time in which a site reports a poll without a quorum.
	lostCountInterval   = 2 * time.Second
	lostCountCheckCount = 15
)

// fleetReport is the part of a countReport that only a fleetRelay uses.
type fleetReport struct {
	// NeedsTable asks for every count that the receiver has relayed.
	NeedsTable bool `cbor:"3,keyasint,omitempty"`
	// Periodic is Relayed for counts that are not urgent.
	Periodic countsByNode `cbor:"4,keyasint,omitempty"`
}

// fleetRelay spreads to every host the counts that no round has recorded in time. At cluster
// version 4, whose rounds record none, it also relays every count at once when a link ends.
type fleetRelay struct {
	table        *Table
	periodic     *hoststate.Publisher[hostid.Node, uint64]
	ownCountTask *env.Task
	// recordedCount is the highest own count that an epoch proves.
	recordedCount uint64
}

func newFleetRelay(table *Table) *fleetRelay {
	r := &fleetRelay{table: table}
	r.periodic = hoststate.NewPublisher(table.environment, periodicInterval, nil, r.sendPeriodicCounts)
	r.ownCountTask = env.NewTask(table.environment, func() { r.periodic.Publish(table.self, table.syncedCount, batchDelay) })
	return r
}

// isNeeded is false before the genesis, while every host counts as being at version 4.
func (r *fleetRelay) isNeeded() bool {
	return r.table.state.Genesis() != nil && !r.table.state.Supports(replica.FeatureRecordedCounts)
}

// scheduleOwnCount covers neighbors that fail or are restored together with this host.
func (r *fleetRelay) scheduleOwnCount() {
	if r.isNeeded() || r.table.syncedCount > max(r.recordedCount, r.table.host.GetRecordedCount()) {
		r.ownCountTask.ScheduleWithin(periodicDelayPerMember * time.Duration(r.table.state.CountMembers()))
	}
}

// postponeOwnCount lets each round replace a flood. A large fleet with a quorum therefore sends none.
func (r *fleetRelay) postponeOwnCount(change replica.Change) {
	if change.Epoch == nil || r.isNeeded() {
		return
	}
	if count := r.table.host.GetRecordedCount(); count > r.recordedCount {
		r.recordedCount = count
		r.ownCountTask.Cancel()
		r.scheduleOwnCount()
	}
}

// scheduleLostCount spreads the count of a former neighbor once that is silent in a site whose rounds cannot record it.
// Most links end while both hosts run, so the checks end after remainingCount.
func (r *fleetRelay) scheduleLostCount(node hostid.Node, remainingCount int) {
	t := r.table
	t.environment.AfterFunc(lostCountInterval, func() {
		isUnrecorded := func(newest *epoch.Epoch) bool {
			return newest.FindActiveMember(node) != nil && t.host.HasMissedPoll(newest, node)
		}
		switch {
		case t.isNeighbor(node):
		case slices.ContainsFunc(t.state.Epochs(), isUnrecorded):
			delete(t.unflooded, node)
			r.periodic.Publish(node, t.counts[node], batchDelay)
		case remainingCount > 1:
			r.scheduleLostCount(node, remainingCount-1)
		}
	})
}

// requestTable fetches the counts that were relayed while the two hosts may have been apart.
func (r *fleetRelay) requestTable(neighbor hostid.Node) {
	r.table.network.Send(neighbor, messaging.KindChangeCounts, countReport{fleetReport: fleetReport{NeedsTable: true}})
}

func (r *fleetRelay) forwardReport(from hostid.Node, message *countReport) {
	t := r.table
	for node, count := range message.Relayed {
		t.queueRelay(node, count)
	}
	r.forwardPeriodicCounts(message)
	if message.NeedsTable {
		relayed := maps.Clone(t.counts)
		maps.DeleteFunc(relayed, func(node hostid.Node, _ uint64) bool {
			return node != from && (t.unrelayed[node] || !t.state.HasPeer(node))
		})
		t.network.Send(from, messaging.KindChangeCounts, countReport{OwnCount: t.syncedCount, Relayed: relayed})
	}
}

func (r *fleetRelay) forwardPeriodicCounts(message *countReport) {
	for node, count := range message.Periodic {
		if t := r.table; t.mergeRelayed(node, count) || (t.unflooded[node] && count == t.counts[node]) {
			delete(t.unflooded, node)
			r.periodic.Publish(node, count, batchDelay)
		}
	}
}

func (r *fleetRelay) sendPeriodicCounts(counts countsByNode) {
	r.sendToNeighbors(countReport{fleetReport: fleetReport{Periodic: counts}})
}

// sendToNeighbors adds to message the counts that would otherwise follow it in frames of their own.
func (r *fleetRelay) sendToNeighbors(message countReport) {
	t := r.table
	if message.Relayed == nil && r.isNeeded() {
		message.Relayed = t.relayed.TakeBatch()
	}
	if message.Periodic == nil {
		message.Periodic = r.periodic.TakeBatch()
	}
	// A neighbor does not relay a periodic count that is below the sender's OwnCount.
	if _, hasOwnCount := message.Periodic[t.self]; hasOwnCount {
		message.Periodic[t.self] = t.syncedCount
	}
	t.sendReport(t.listNeighbors(), message)
}
