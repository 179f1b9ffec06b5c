package schedule

import (
	"errors"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/node"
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
		r.latestReclaim = host.ReclaimSkippingSilent(ids...)
	}
}

// runOperatorCommands does what a healed cluster cannot do by itself.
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
		// No round has recorded these inherited containers, so the runbook stops them.
		for _, id := range host.ListUnreportedContainers() {
			if host.Successor.IsRunning() {
				host.Successor.Release(id)
			}
		}
	}
	r.releaseAfterRefusal()
	r.confirmLastMembers()
	if host := r.drawHost(); host.IsRunning() && r.needsRecovery(host) {
		// An unconfirmed host refuses the command, so the runbook selects one that serves.
		if serving := r.FilterHosts((*simulator.Host).IsServing); host.Node.State() == node.Unconfirmed && len(serving) > 0 {
			host = serving[0]
		}
		r.startRecovery(host, operatorInterval)
	}
	if serving := r.FilterHosts((*simulator.Host).IsServing); len(serving) > 0 {
		if host := drawElement(r, serving); !r.Options.HasFenceHook {
			r.declareEvidence(host)
		} else {
			r.reclaimUnidentifiable(host)
		}
	}
}

// releaseAfterRefusal follows the advice of a reclaim that has found an inherited allocation. It releases only
// those whose owner is in another domain, for which that refusal is intended.
func (r *run) releaseAfterRefusal() {
	if r.latestReclaim == nil {
		return
	}
	if refusal, isRefusal := errors.AsType[*api.Error](r.latestReclaim.Err); !isRefusal || refusal.Cause != advice.CauseAddressConfigured {
		return
	}
	for _, host := range r.FilterHosts((*simulator.Host).IsServing) {
		for _, allocation := range host.Node.Allocator.ListUnowned() {
			if host.Node.Replica.Ring().Lookup(allocation.Offset).Owner.Domain != host.ID().Domain {
				host.Release(allocation.ID)
			}
		}
	}
}

// reclaimUnidentifiable declares the destroyed hosts that the fence hook is not asked about.
func (r *run) reclaimUnidentifiable(host *simulator.Host) {
	var ids []hostid.ID
	for _, report := range host.Node.Reclaimer.ListUnreachableHosts() {
		if report.IsUnidentifiable && r.HasEvidence(report.ID) {
			ids = append(ids, report.ID)
		}
	}
	if len(ids) > 0 {
		r.latestReclaim = host.ReclaimSkippingSilent(ids...)
	}
}
