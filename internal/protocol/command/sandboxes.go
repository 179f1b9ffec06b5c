package command

import (
	"fmt"
	"slices"
	"strings"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/audit"
)

// selectSuccessors returns the inspections of the hosts that have replaced, on its machine, a member that isReplaced selects.
func (r *Runner) selectSuccessors(inspections []audit.Inspection, isReplaced func(*epoch.Member) bool) []audit.Inspection {
	var replaced []*epoch.Member
	machineIDs := map[hostid.ID]string{}
	for _, newest := range r.node.Replica.ListPeerEpochs() {
		for _, member := range newest.Members {
			if machineIDs[member.ID] = member.MachineID; isReplaced(member) {
				replaced = append(replaced, member)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(inspections), func(inspection audit.Inspection) bool {
		id, _ := hostid.Parse(inspection.Host.ID) // A host without an identity matches no node.
		return !slices.ContainsFunc(replaced, func(member *epoch.Member) bool {
			return member.ID.Node != id.Node && (strings.EqualFold(member.Name, inspection.Host.Name) || (member.MachineID != "" && member.MachineID == machineIDs[id]))
		})
	})
}

// checkSandboxes refuses if one of successors has an unknown sandbox, whose address no scan shows.
func (r *Runner) checkSandboxes(successors []audit.Inspection) error {
	var hosts []api.Host
	for _, inspection := range successors {
		if inspection.UnknownSandboxCount > 0 {
			hosts = append(hosts, inspection.Host)
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	return r.refuseCommand(advice.CauseUnknownSandboxes, "no address was returned, because these hosts have lost their state, "+
		"and have virtual machines, or connected network namespaces that show no address, as sandboxes do: %s", formatList("%q", hosts))
}

// checkScansUnrestricted refuses if the scan of one of successors can miss a container.
func (r *Runner) checkScansUnrestricted(successors []audit.Inspection) error {
	restricted := listRestrictions(successors)
	if len(restricted) == 0 {
		return nil
	}
	return r.refuseCommand(advice.CauseUnknownSandboxes, "no address was returned, because these hosts have lost their state, "+
		"and their restricted scans can miss containers that have run since before the loss: %s", formatList("%s", restricted))
}

// listRestrictions describes each host whose scan has a restriction.
func listRestrictions(inspections []audit.Inspection) (descriptions []string) {
	for _, inspection := range inspections {
		if inspection.Restriction != "" {
			descriptions = append(descriptions, fmt.Sprintf("%q (%.200s)", inspection.Host, inspection.Restriction))
		}
	}
	return descriptions
}
