// Package view converts protocol state into the replies of the local API. Its
// functions change nothing, and run on the event loop unless they say otherwise.
package view

import (
	"cmp"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/reclaim"
)

// DescribeHost returns what the member tables say about id.
func DescribeHost(state *replica.Replica, id hostid.ID) api.Host {
	return describeMember(state, id).Host
}

// describeMember also describes identities that no member table lists.
func describeMember(state *replica.Replica, id hostid.ID) api.Member {
	result := api.Member{Host: api.Host{ID: id.String()}, OwnedCount: state.Ring().CountOwned(id)}
	if newest := state.Epoch(id.Domain); newest != nil {
		result.Site, result.IsVoter = newest.Site, newest.Voters.Contains(id.Node)
		if member := newest.FindMember(id); member != nil {
			result.Name, result.Endpoint, result.State = member.Name, member.Endpoint, member.State.String()
			result.MachineID, result.FenceHook = member.MachineID, newest.DecodeHookRecord().GetStatus(id).String()
		}
	}
	return result
}

// ListMembers returns the members of all domains.
func ListMembers(host *node.Node) api.MemberList {
	state, isUnreachable := host.Replica, map[hostid.ID]bool{}
	for _, report := range host.Reclaimer.ListUnreachableHosts() {
		isUnreachable[report.ID] = true
	}
	members := []api.Member{}
	for _, newest := range state.Epochs() {
		for _, member := range newest.Members {
			described := describeMember(state, member.ID)
			described.IsUnreachable = isUnreachable[member.ID]
			members = append(members, described)
		}
	}
	slices.SortFunc(members, func(left, right api.Member) int { return CompareHosts(left.Host, right.Host) })
	return api.MemberList{Members: members}
}

// CompareHosts orders hosts by site, name and identity. It may run on any goroutine.
func CompareHosts(left, right api.Host) int {
	return cmp.Or(cmp.Compare(left.Site, right.Site), cmp.Compare(left.Name, right.Name), cmp.Compare(left.ID, right.ID))
}

// ConvertHostReports converts the reports of package membership.
func ConvertHostReports(reports []reclaim.HostReport) []api.HostReport {
	converted := make([]api.HostReport, len(reports))
	for index, report := range reports {
		host := api.Host{ID: report.ID.String(), Name: report.Name, Site: report.Site}
		converted[index] = api.HostReport{
			Member:  api.Member{Host: host, Endpoint: report.Endpoint, State: report.State, OwnedCount: report.OwnedCount},
			Missing: string(report.Missing), IsRefused: report.IsRefused, Explanation: report.Explanation,
		}
		for _, blocker := range report.Blockers {
			converted[index].Blockers = append(converted[index].Blockers, api.Host{ID: blocker.ID.String(), Name: blocker.Name, Site: report.Site})
		}
	}
	return converted
}
