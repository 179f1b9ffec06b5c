// Package view converts protocol state into the replies of the local API. Its
// functions change nothing, and run on the event loop unless they say otherwise.
package view

import (
	"cmp"
	"iter"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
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
	result := api.Member{Host: api.Host{ID: id.String()}}
	if newest := state.Epoch(id.Domain); newest != nil {
		result.Site = newest.Site
		if member := newest.FindMember(id); member != nil {
			result.Name, result.Endpoint = member.Name, member.Endpoint
		}
	}
	return result
}

// listedMember holds what the description of a member needs from the event loop.
type listedMember struct {
	*epoch.Member
	table      *epoch.Epoch
	ownedCount int
}

// CaptureMembers returns the members of all domains, in the order of CompareHosts. Its result sorts and
// describes them, and may run on any goroutine.
func CaptureMembers(host *node.Node) iter.Seq[api.Member] {
	state, isUnreachable := host.Replica, map[hostid.ID]bool{}
	for _, report := range host.Reclaimer.ListUnreachableHosts() {
		isUnreachable[report.ID] = true
	}
	members, hookRecords := make([]listedMember, 0, state.CountMembers()), map[hostid.Domain]epoch.HookRecord{}
	for _, newest := range state.Epochs() {
		hookRecords[newest.Domain] = newest.DecodeHookRecord()
		for _, member := range newest.Members {
			members = append(members, listedMember{member, newest, state.Ring().CountOwned(member.ID)})
		}
	}
	return func(yield func(api.Member) bool) {
		slices.SortFunc(members, func(left, right listedMember) int {
			order := cmp.Or(cmp.Compare(left.table.Site, right.table.Site), cmp.Compare(left.Name, right.Name))
			if order == 0 {
				return cmp.Compare(left.ID.String(), right.ID.String())
			}
			return order
		})
		for _, member := range members {
			described := api.Member{
				Host:     api.Host{ID: member.ID.String(), Name: member.Name, Site: member.table.Site},
				Endpoint: member.Endpoint, State: member.State.String(), OwnedCount: member.ownedCount,
				IsVoter: member.table.Voters.Contains(member.ID.Node), IsUnreachable: isUnreachable[member.ID],
				MachineID: member.MachineID, FenceHook: hookRecords[member.ID.Domain].GetStatus(member.ID).String(),
			}
			if !yield(described) {
				return
			}
		}
	}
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
