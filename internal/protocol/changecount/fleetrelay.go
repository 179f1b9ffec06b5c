package changecount

import (
	"maps"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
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
	unsent       countsByNode
	sendTask     *throttledTask
	ownCountTask *env.Task
}

func newFleetRelay(table *Table) *fleetRelay {
	r := &fleetRelay{table: table, unsent: countsByNode{}}
	r.sendTask = newThrottledTask(table.environment, periodicInterval, r.sendPeriodicCounts)
	r.ownCountTask = env.NewTask(table.environment, func() { r.queuePeriodicCount(table.self, table.syncedCount) })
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
		t.RelayCount(node, count)
	}
	for node, count := range message.Periodic {
		if t.mergeRelayed(node, count) {
			r.queuePeriodicCount(node, count)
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

func (r *fleetRelay) queuePeriodicCount(node hostid.Node, count uint64) {
	r.unsent[node] = count
	r.sendTask.scheduleRun()
}

func (r *fleetRelay) sendPeriodicCounts() {
	r.table.sendReport(r.table.listNeighbors(), countReport{fleetReport: fleetReport{Periodic: r.unsent}})
	r.unsent = countsByNode{}
}
