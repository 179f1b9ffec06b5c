package command

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/recovery"
	"ringlet/internal/protocol/view"
)

// PollForRecovery is the first half of each step of a recovery. The caller then reads the inventory.
func (r *Runner) PollForRecovery(done func(api.RecoverPoll, error)) {
	if err := r.checkRecovery(); err != nil {
		done(api.RecoverPoll{}, err)
		return
	}
	r.node.Recovery.PollFleet(done)
}

// TakeRecoveryStep closes the lost domains, or returns their space. It waits for
// each machine of the inventory that is silent, and takes every other one for destroyed.
func (r *Runner) TakeRecoveryStep(request api.RecoverRequest, done func(api.RecoverResult, error)) {
	if err := r.checkRecovery(); err != nil {
		done(api.RecoverResult{}, err)
		return
	}
	checkRelease := func(required map[hostid.Node]api.Host, done func([]api.RecoverWait, error)) {
		r.checkRelease(required, request.IgnoresSandboxes, done)
	}
	r.node.Recovery.TakeStep(recovery.Request{RecoverRequest: request, CheckRelease: checkRelease}, func(result api.RecoverResult, err error) {
		result.Plan = view.DescribePlan(r.node.Replica)
		done(result, err)
	})
}

func (r *Runner) checkRecovery() error {
	switch state := r.node.Replica; {
	case state.Genesis() == nil || r.node.StaleReason() != "":
		return api.NewRefusal(api.NotReady, advice.CauseNotJoined, "%s", r.node.ExplainState())
	case r.node.CheckConfirmed() != nil:
		return api.NewError(api.NotReady, "%v", r.node.CheckConfirmed())
	}
	return nil
}

// checkRelease refuses if a running container has a locked address without an allocation. That
// happens after a host of a closed domain has lost its state, and has rejoined under its old name.
// It waits for each reachable host without a complete scan, and for each unreached host of required.
func (r *Runner) checkRelease(required map[hostid.Node]api.Host, ignoresSandboxes bool, done func([]api.RecoverWait, error)) {
	state := r.node.Replica
	isLocked := func(address netip.Addr) bool {
		offset, isInside := state.Plan().ToOffset(address)
		return isInside && state.Closures().IsLocked(state.Ring().Lookup(offset))
	}
	r.Auditor.InspectFleet(block.Change{}, func(survey *audit.Survey, inspections []audit.Inspection) {
		var awaited []api.RecoverWait
		reached := survey.CollectNodes()
		for _, node := range slices.Sorted(maps.Keys(required)) {
			if !reached[node] {
				awaited = append(awaited, api.RecoverWait{Reason: api.WaitScan, Host: required[node]})
			}
		}
		for _, inspection := range inspections {
			if inspection.ScanError != "" {
				awaited = append(awaited, api.RecoverWait{Reason: api.WaitScan, Host: inspection.Host})
			}
		}
		if len(awaited) > 0 {
			done(awaited, nil)
			return
		}
		err := r.checkInterfaces(r.omitUnimportedAddresses(survey, inspections), isLocked)
		if err == nil {
			err = r.checkReservedAddresses(r.selectClosedSuccessors(inspections), isLocked)
		}
		if err == nil && !ignoresSandboxes {
			err = r.checkClosedSuccessorScans(inspections)
		}
		done(nil, err)
	})
}

func (r *Runner) selectClosedSuccessors(inspections []audit.Inspection) []audit.Inspection {
	return r.selectSuccessors(inspections, func(member *epoch.Member) bool { return r.node.Replica.IsClosed(member.ID.Domain) })
}

// checkClosedSuccessorScans refuses if a host that has replaced a closed domain's member may have a container whose address no scan shows.
func (r *Runner) checkClosedSuccessorScans(inspections []audit.Inspection) error {
	successors := r.selectClosedSuccessors(inspections)
	return cmp.Or(r.checkSandboxes(successors), r.checkScansUnrestricted(successors))
}
