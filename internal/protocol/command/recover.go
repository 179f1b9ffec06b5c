package command

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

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
		if err == nil && !ignoresSandboxes {
			err = r.checkSandboxes(inspections)
		}
		done(nil, err)
	})
}

// checkSandboxes refuses if a host that has replaced a closed domain's member may have a container whose
// address no scan shows: it has an unknown sandbox, or its scan is restricted.
func (r *Runner) checkSandboxes(inspections []audit.Inspection) error {
	var closed []*epoch.Member
	state, machineIDs := r.node.Replica, map[hostid.ID]string{}
	for _, newest := range state.ListPeerEpochs() {
		for _, member := range newest.Members {
			if machineIDs[member.ID] = member.MachineID; state.IsClosed(newest.Domain) {
				closed = append(closed, member)
			}
		}
	}
	var hosts []api.Host
	var restricted []string
	for _, inspection := range inspections {
		id, _ := hostid.Parse(inspection.Host.ID) // A host without an identity matches no node.
		isPredecessor := func(member *epoch.Member) bool {
			return member.ID.Node != id.Node && (strings.EqualFold(member.Name, inspection.Host.Name) || (member.MachineID != "" && member.MachineID == machineIDs[id]))
		}
		if inspection.UnknownSandboxCount > 0 && slices.ContainsFunc(closed, isPredecessor) {
			hosts = append(hosts, inspection.Host)
		} else if inspection.Restriction != "" && slices.ContainsFunc(closed, isPredecessor) {
			restricted = append(restricted, fmt.Sprintf("%q (%.200s)", inspection.Host, inspection.Restriction))
		}
	}
	switch {
	case len(hosts) > 0:
		return r.refuseCommand(advice.CauseUnknownSandboxes, "no address was returned, because these hosts have lost their state, "+
			"and have connected network namespaces that show no address, as sandboxes do: %s", formatList("%q", hosts))
	case len(restricted) > 0:
		return r.refuseCommand(advice.CauseUnknownSandboxes, "no address was returned, because these hosts have lost their state, "+
			"and their restricted scans can miss containers that have run since before the loss: %s", formatList("%s", restricted))
	}
	return nil
}
