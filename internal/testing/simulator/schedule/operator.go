package schedule

import (
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/recovery"
	"ringlet/internal/testing/simulator"
)

func listUnfencedMembers(host *simulator.Host) []hostid.ID {
	var ids []hostid.ID
	for _, newest := range host.Node.Replica.Epochs() {
		for _, member := range newest.Members {
			if member.State != epoch.Fenced {
				ids = append(ids, member.ID)
			}
		}
	}
	return ids
}

// listEvidence returns the members that host lists as unfenced and the inventory as destroyed.
func (r *run) listEvidence(host *simulator.Host) []hostid.ID {
	return slices.DeleteFunc(listUnfencedMembers(host), func(id hostid.ID) bool { return !r.HasEvidence(id) })
}

func (r *run) declareEvidence(host *simulator.Host) {
	if !host.IsServing() {
		return
	}
	if ids := r.listEvidence(host); len(ids) > 0 {
		host.Reclaim(true, ids...)
	}
}

// hasLostQuorum reports whether the hosts that are alive cannot poll some epoch of host.
func (r *run) hasLostQuorum(host *simulator.Host) bool {
	alive := make(paxos.NodeSet)
	for _, other := range r.Hosts {
		if other.IsAlive() && other.Node != nil {
			alive[other.Node.Peer().Node] = true
		}
	}
	return slices.ContainsFunc(host.Node.Replica.Epochs(), func(newest *epoch.Epoch) bool { return !newest.IsPollQuorum(alive) })
}

func (r *run) startRecovery(coordinator *simulator.Host) {
	call := coordinator.Recover(r.listEvidence(coordinator)...)
	if r.isHealed {
		// A call that is still running may freeze a domain again after this one succeeds.
		r.recoveries = slices.DeleteFunc(r.recoveries, func(earlier *simulator.Call[recovery.Result]) bool { return !earlier.IsRunning() })
	}
	r.recoveries = append(r.recoveries, call)
}

// hasUnfinishedRecovery reports whether a recover has not succeeded. It may have
// left domains frozen, so the operator must run it again.
func (r *run) hasUnfinishedRecovery() bool {
	return slices.ContainsFunc(r.recoveries, func(call *simulator.Call[recovery.Result]) bool { return !call.IsDone || call.Err != nil })
}

// runOperatorCommands does what a healed cluster cannot do by itself. It never
// runs recover unless hosts have vanished: orderly departures must keep every quorum.
func (r *run) runOperatorCommands() {
	if r.survivor.Node.State() == node.Waiting {
		r.survivor.Init()
	}
	for _, host := range r.Hosts {
		switch {
		case !host.IsAlive() && !host.IsDestroyed():
			host.Destroy()
			r.hasLostHosts = true
		case host.IsRunning() && host.Node.Membership.HasLeft():
			host.Leave()
		}
	}
	r.confirmLastMembers()
	if serving := r.FilterHosts((*simulator.Host).IsServing); len(serving) > 0 {
		if host := drawElement(r, serving); r.hasUnfinishedRecovery() || r.hasLostHosts && r.hasLostQuorum(host) {
			r.startRecovery(host)
		} else if !r.Options.HasFenceHook {
			r.declareEvidence(host)
		} else {
			r.reclaimUnidentifiable(host)
		}
	}
}

// reclaimUnidentifiable declares the destroyed hosts that the fence hook is not asked about.
func (r *run) reclaimUnidentifiable(host *simulator.Host) {
	for _, report := range host.Node.Membership.ListUnreachableHosts() {
		if report.IsUnidentifiable && r.HasEvidence(report.ID) {
			host.Reclaim(true, report.ID)
		}
	}
}
