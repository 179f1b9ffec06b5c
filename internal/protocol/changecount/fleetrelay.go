package changecount

import (
	"maps"
	"time"

	"ringlet/internal/core/env"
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
)

// fleetReport is the part of a countReport that only a fleetRelay uses.
type fleetReport struct {
	// NeedsTable asks for every count that the receiver has relayed.
	NeedsTable bool `cbor:"3,keyasint,omitempty"`
	// Periodic is Relayed for counts that are not urgent.
	Periodic countsByNode `cbor:"4,keyasint,omitempty"`
}

// fleetRelay spreads counts to every host at cluster version 4, whose rounds record none.
// This file can be deleted once replica.MinPeerVersion has replica.FeatureRecordedCounts.
type fleetRelay struct {
	table        *Table
	periodic     *hoststate.Publisher[hostid.Node, uint64]
	ownCountTask *env.Task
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
	r.ownCountTask.ScheduleWithin(periodicDelayPerMember * time.Duration(r.table.state.CountMembers()))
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
	for node, count := range message.Periodic {
		if t.mergeRelayed(node, count) {
			r.periodic.Publish(node, count, batchDelay)
		}
	}
	if message.NeedsTable {
		relayed := maps.Clone(t.counts)
		maps.DeleteFunc(relayed, func(node hostid.Node, _ uint64) bool {
			return node != from && (t.unrelayed[node] || !t.state.HasPeer(node))
		})
		t.network.Send(from, messaging.KindChangeCounts, countReport{OwnCount: t.syncedCount, Relayed: relayed})
	}
}

func (r *fleetRelay) sendPeriodicCounts(counts countsByNode) {
	r.sendToNeighbors(countReport{fleetReport: fleetReport{Periodic: counts}})
}

// sendToNeighbors adds to message the counts that would otherwise follow it in frames of their own.
func (r *fleetRelay) sendToNeighbors(message countReport) {
	t := r.table
	if message.Relayed == nil {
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
