package command

import (
	"cmp"
	"net/netip"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/protocol/view"
)

// ReclaimResult is the outcome of ReclaimHosts.
type ReclaimResult struct {
	Reports   []reclaim.HostReport
	Unchecked []api.UncheckedHost
}

// ReclaimHosts reports what the return of each host's space needs, and records the evidence of
// request.IsDestroyed. It proceeds without the hosts that do not answer, and names them,
// unless one of them may run on the machine of a declared host.
func (r *Runner) ReclaimHosts(request api.ReclaimRequest, done func(ReclaimResult, error)) {
	reclaim := func(unchecked []api.UncheckedHost, err error) {
		if err = cmp.Or(err, request.CheckCanceled()); err != nil {
			done(ReclaimResult{}, err)
			return
		}
		r.node.Reclaimer.Reclaim(request.Hosts, request.IsDestroyed, func(reports []reclaim.HostReport, err error) {
			done(ReclaimResult{reports, unchecked}, err)
		})
	}
	switch {
	case len(request.Hosts) == 0:
		done(ReclaimResult{}, api.NewError(api.InvalidRequest, "\"hosts\" is empty; list at least one identity or name"))
	case request.IsDestroyed:
		r.checkDestroyed(request, reclaim)
	default:
		reclaim(nil, nil)
	}
}

// omitRecordedAddresses returns inspections without the allocated addresses that a takeover would give to the inspected host.
func (r *Runner) omitRecordedAddresses(inspections []audit.Inspection) []audit.Inspection {
	state, remaining := r.node.Replica, slices.Clone(inspections)
	holderCounts := map[block.Offset]int{}
	for _, newest := range state.Epochs() {
		for _, entry := range newest.ListUnowned() {
			for _, offset := range entry.Offsets {
				holderCounts[offset]++
			}
		}
	}
	for index, inspection := range inspections {
		holder, _ := hostid.Parse(inspection.Host.ID) // A host without an identity has no domain.
		newest := state.Epoch(holder.Domain)
		if len(inspection.Unprotected) == 0 || newest == nil {
			continue
		}
		recorded := newest.CollectUnowned(holder).CopyIntersection(inspection.Allocated)
		remaining[index].Unprotected = slices.DeleteFunc(slices.Clone(inspection.Unprotected), func(address netip.Addr) bool {
			offset, isInside := state.Plan().ToOffset(address)
			return isInside && recorded.Contains(offset) && holderCounts[offset] == 1 && state.Ring().Lookup(offset).Owner.Domain == holder.Domain
		})
	}
	return remaining
}

// omitUnimportedAddresses returns inspections without the addresses of the hosts for which FinishImport
// waits. Such a host can claim an address only once a takeover has given it a running owner.
func (r *Runner) omitUnimportedAddresses(survey *audit.Survey, inspections []audit.Inspection) []audit.Inspection {
	if !r.node.Replica.IsImporting() {
		return inspections
	}
	unimported, remaining := survey.SelectHosts(func(answer audit.SurveyAnswer) bool { return !answer.HasImported }), slices.Clone(inspections)
	for index, inspection := range inspections {
		if inspection.Host.ID != "" && slices.Contains(unimported, inspection.Host) {
			remaining[index].Unprotected = nil
		}
	}
	return remaining
}

// checkDestroyed refuses if a running container has an address of one of request.Hosts. That
// happens after a host has lost its state, and has rejoined under a new identity.
func (r *Runner) checkDestroyed(request api.ReclaimRequest, done func([]api.UncheckedHost, error)) {
	hosts := request.Hosts
	if err := r.node.CheckConfirmed(); err != nil {
		done(nil, api.NewError(api.NotReady, "%v", err))
		return
	}
	if err := r.Auditor.CheckReady(); err != nil {
		done(nil, err)
		return
	}
	if err := r.node.Reclaimer.CheckIdentities(hosts); err != nil {
		done(nil, api.NewError(api.InvalidRequest, "%v", err))
		return
	}
	declared := make(map[string]bool, len(hosts))
	for _, host := range hosts {
		id, _ := hostid.Parse(host) // CheckIdentities has accepted it.
		declared[id.String()] = true
	}
	isDeclared := func(host api.Host) bool { return declared[host.ID] }
	state := r.node.Replica
	isAffected := func(address netip.Addr) bool {
		offset, isInside := state.Plan().ToOffset(address)
		return isInside && isDeclared(view.DescribeHost(state, state.Ring().Lookup(offset).Owner))
	}
	// The wait for the declared hosts gives a successor, which no member table may list yet, the time to answer.
	r.Auditor.InspectFleet(block.Change{}, func(survey *audit.Survey, inspections []audit.Inspection) {
		unchecked := slices.DeleteFunc(listUnchecked(survey, inspections), func(host api.UncheckedHost) bool { return isDeclared(host.Host) })
		err := r.checkInterfaces(r.omitRecordedAddresses(r.omitUnimportedAddresses(survey, inspections)), isAffected)
		if err == nil {
			err = r.checkSuccessors(declared, survey)
		}
		successors := r.selectSuccessors(inspections, func(member *epoch.Member) bool { return declared[member.ID.String()] })
		if err == nil {
			err = r.checkReservedAddresses(successors, isAffected)
		}
		if err == nil && !request.IgnoresSandboxes {
			err = r.checkSandboxes(successors)
		}
		if err == nil && !request.SkipsSilent {
			err = r.checkJoiners(declared, survey, inspections)
		}
		done(unchecked, err)
	})
}
