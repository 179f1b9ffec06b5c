package command

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/joiners"
)

// memberRow is a member with what its epoch says about it.
type memberRow struct {
	*epoch.Member
	site     string
	interval epoch.Interval
}

// checkSuccessors refuses if a host that has not answered survey may be the successor of a declared
// identity: the daemon that has replaced it on the same machine. Only that host's scan shows its containers.
func (r *Runner) checkSuccessors(declared map[string]bool, survey *audit.Survey) error {
	reached, hasRow := survey.CollectNodes(), map[string]bool{}
	var destroyed, reachable, silent []memberRow
	for _, newest := range r.node.Replica.Epochs() {
		for _, member := range newest.Members {
			hasRow[member.ID.String()] = true
			switch row := (memberRow{member, newest.Site, newest.GetInterval(member)}); {
			case member.State == epoch.Fenced:
			case reached[member.ID.Node]:
				reachable = append(reachable, row)
			case declared[member.ID.String()]:
				destroyed = append(destroyed, row)
			default:
				silent = append(silent, row)
			}
		}
	}
	isDeclaredEndpoint := func(endpoint string) bool {
		hasEndpoint := func(row memberRow) bool {
			parsed, err := netip.ParseAddrPort(row.Endpoint)
			return row.Endpoint == endpoint || (err == nil && parsed.Addr().String() == endpoint)
		}
		return slices.ContainsFunc(destroyed, hasEndpoint) && !slices.ContainsFunc(reachable, hasEndpoint)
	}
	if refusals := listRefusals(survey, isDeclaredEndpoint); len(refusals) > 0 {
		return r.refuseCommand(advice.CauseDeclaredHostRefused, "nothing was changed, because a daemon ran at the endpoint of a declared host "+
			"in the last minute, and its link was refused: %s", formatList("%s", refusals))
	}
	unrecorded := slices.DeleteFunc(survey.ListUnreached(), func(host api.Host) bool { return hasRow[host.ID] || declared[host.ID] })
	var successors []string
	for _, predecessor := range destroyed {
		for _, candidate := range silent {
			if candidate.mayBeSuccessor(predecessor, reachable) {
				successors = append(successors, fmt.Sprintf("%s may have replaced %s", candidate, predecessor))
			}
		}
		// Until a round records a new host, even its name may be unknown.
		for _, host := range unrecorded {
			if id, _ := hostid.Parse(host.ID); id.Domain == predecessor.ID.Domain || strings.EqualFold(host.Name, predecessor.Name) {
				successors = append(successors, fmt.Sprintf("the new host %q may have replaced %s", host, predecessor))
			}
		}
	}
	if len(successors) == 0 {
		return nil
	}
	return r.refuseCommand(advice.CauseSuccessorSilent, "nothing was changed, because a host that does not answer may run on the machine "+
		"of a declared one, beside its containers: %s", formatList("%s", successors))
}

// checkJoiners is checkSuccessors for the daemons that have lost their links before they joined.
func (r *Runner) checkJoiners(declared map[string]bool, survey *audit.Survey, inspections []audit.Inspection) error {
	isCovered, isScanned := survey.CollectNodes(), map[joiners.Machine]bool{}
	// A member that answers from a joiner's machine has replaced that joiner, and has scanned the machine.
	for _, newest := range r.node.Replica.Epochs() {
		for _, member := range newest.Members {
			if isCovered[member.ID.Node] {
				isScanned[joiners.Machine{Name: member.Name, Endpoint: member.Endpoint, ID: member.MachineID}] = true
			}
		}
	}
	for host := range declared {
		id, _ := hostid.Parse(host) // CheckIdentities has accepted it.
		isCovered[id.Node] = true
	}
	var successors []string
	for _, inspection := range inspections {
		for _, joiner := range inspection.Joiners {
			if declared[joiner.Predecessor.String()] && !isCovered[joiner.Node] && !isScanned[joiner.GetMachine()] && !r.node.Replica.HasMember(joiner.Node) {
				isCovered[joiner.Node] = true
				successors = append(successors, fmt.Sprintf("%q at %s may have replaced %s", joiner.Name, joiner.Endpoint, joiner.Predecessor))
			}
		}
	}
	if successors == nil {
		return r.checkClosedSuccessors(declared, survey)
	}
	return r.refuseCommand(advice.CauseJoinerSilent, "nothing was changed, because a host that went silent before it had joined may run on the machine "+
		"of a declared one, beside its containers: %s", formatList("%s", successors))
}

// checkClosedSuccessors is checkSuccessors for the members of another site's closed domain. Those of the declared
// host's own site precede it. An operator must be able to skip this check, because a recovery can wait for the reclaim.
func (r *Runner) checkClosedSuccessors(declared map[string]bool, survey *audit.Survey) error {
	state, reached := r.node.Replica, survey.CollectNodes()
	var destroyed, silent []memberRow
	for _, newest := range state.ListPeerEpochs() {
		for _, member := range newest.Members {
			switch row := (memberRow{Member: member, site: newest.Site}); {
			case member.State == epoch.Fenced || reached[member.ID.Node]:
			case state.IsClosed(newest.Domain):
				silent = append(silent, row)
			case declared[member.ID.String()]:
				destroyed = append(destroyed, row)
			}
		}
	}
	for _, predecessor := range destroyed {
		for _, candidate := range silent {
			if candidate.site != predecessor.site && candidate.mayBeSuccessor(predecessor, nil) {
				return r.refuseCommand(advice.CauseJoinerSilent, "nothing was changed, because a silent host of the lost site %q may run on the machine "+
					"of a declared one, beside its containers: %s may have replaced %s", candidate.site, candidate, predecessor)
			}
		}
	}
	return nil
}

// mayBeSuccessor ignores a machine ID that a reachable host has too. Either that host
// has scanned the machine, or the ID was copied with an image and identifies none.
func (m memberRow) mayBeSuccessor(predecessor memberRow, reachable []memberRow) bool {
	hasSameMachineID := func(other memberRow) bool { return m.MachineID != "" && m.MachineID == other.MachineID }
	switch {
	case m.ID.Domain == predecessor.ID.Domain && (m.ID.Epoch < max(1, predecessor.ID.Epoch) || m.ID.Epoch+1 < predecessor.interval.LastAnswered):
		// It is a founder, or had joined while predecessor still ran.
		return false
	case strings.EqualFold(m.Name, predecessor.Name) || m.Endpoint == predecessor.Endpoint:
		return true
	default:
		return m.site == predecessor.site && hasSameMachineID(predecessor) && !slices.ContainsFunc(reachable, hasSameMachineID)
	}
}
