package view

import (
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/reclaim"
)

// BuildStatus returns the fields of api.Status that the node determines.
func BuildStatus(host *node.Node) api.Status {
	self, counts, ownership := host.Peer(), host.Allocator.Counts(), host.Replica.Ring()
	state, explanation := host.ReportState()
	drainSource := host.Membership.GetDrainSource()
	status := api.Status{
		State: string(state), Explanation: explanation, IsDrained: drainSource != membership.NotDrained,
		IsDrainedByAutoscaler: drainSource == membership.DrainedByAutoscaler,
		Name:                  self.Name, Site: self.Site, Endpoint: self.Endpoint, CIDR: host.Replica.Block().Prefix, AddedCIDRs: host.Replica.Plan().ListPrefixes()[1:],
		ClusterVersion: int(host.Replica.Version()),
		RingDigest:     fmt.Sprintf("%016x", ownership.Digest()),
		OwnedCount:     counts.Owned, FreeCount: counts.Free + host.Allocator.Quarantine.CountUnconfigured(), AllocationCount: counts.Held,
		Pools:        describePoolStatus(host),
		PlanRevision: new(host.Replica.Plan().Revision),
		MemberCount:  host.CountMembers(), NeighborCount: len(host.Overlay.Neighbors()),
	}
	if id := host.Membership.GetNewestOwnerID(); !id.IsZero() {
		status.HostID = id.String()
	}
	if genesis := host.Replica.Genesis(); genesis != nil {
		status.ClusterID, status.RangeCount = genesis.Cluster.String(), ownership.CountRanges()
	}
	return status
}

// BuildOverview extends status with the node's knowledge of the fleet.
func BuildOverview(host *node.Node, status api.Status) api.Overview {
	unreachable := host.Reclaimer.ListUnreachableHosts()
	overview := api.Overview{
		Status: status, Sites: summarizeSites(host, unreachable), UnreachableHosts: ConvertHostReports(unreachable),
		PeerProblems: []api.PeerProblem{}, Conflicts: []api.Conflict{}, Notices: []string{},
		OwnedCIDRCount: countLocalRoutes(host),
	}
	if host.Replica.Genesis() != nil && host.Replica.Version() < replica.MaxVersion {
		overview.Notices = append(overview.Notices, advice.CauseVersionNotRaised.Explainf("the cluster version is %d, and this daemon supports %d",
			host.Replica.Version(), replica.MaxVersion))
	}
	for _, pool := range status.Pools {
		if pool.IsChanging() {
			overview.Notices = append(overview.Notices,
				advice.CausePoolUnfinished.Explainf("pool %q has a pending or draining CIDR, which no request gets", pool.Name))
		}
	}
	for _, record := range host.Membership.PendingExports() {
		overview.PendingExportCount += record.Count()
	}
	overview.Notices = append(overview.Notices, host.Reclaimer.ListNotices()...)
	for _, problem := range host.Overlay.ListProblems() {
		overview.PeerProblems = append(overview.PeerProblems, api.PeerProblem{Endpoint: problem.Endpoint, Message: problem.Message, IsRefusal: problem.IsRefusal})
	}
	for _, conflict := range host.Ownership.ListConflicts() {
		overview.Conflicts = append(overview.Conflicts, api.Conflict{
			Addresses: host.Replica.Plan().FormatSpan(conflict.Span), AllocationIDs: conflict.Containers, Message: conflict.Message,
		})
	}
	if status.IsDrained {
		overview.Notices = append(overview.Notices, "this host is drained, so each start waits for a peer")
		if explanation := host.Membership.ExplainRemainingVote(); explanation != "" {
			overview.Notices = append(overview.Notices, "do not terminate this host yet: "+explanation)
		}
	}
	if host.State() == node.Serving && host.Verifier.ExplainPhase() != "" {
		overview.Notices = append(overview.Notices, host.Verifier.ExplainPhase())
	}
	if message := host.Overlay.ExplainForeignCluster(); message != "" {
		overview.Conflicts = append(overview.Conflicts, api.Conflict{Addresses: host.Replica.Plan().FormatPrefixes(), Message: message})
	}
	return overview
}

func summarizeSites(host *node.Node, unreachable []reclaim.HostReport) []api.Site {
	byName := map[string]*api.Site{}
	getSite := func(name string) *api.Site {
		if byName[name] == nil {
			byName[name] = &api.Site{Name: name}
		}
		return byName[name]
	}
	spokeFreeCounts := host.Refill.EstimateSpokeFreeCounts()
	for _, newest := range host.Replica.Epochs() {
		site, freeCount := getSite(newest.Site), host.Refill.EstimateFreeCount(newest.Domain)
		allocatedCount := host.Refill.EstimateAllocatedCount(newest.Domain)
		if host.Refill.MayLackReports(newest.Domain) {
			site.IsFreeUnknown = true
			if averageCount, isSpoke := spokeFreeCounts[newest.Domain]; isSpoke {
				freeCount, allocatedCount, site.IsFreeAveraged = averageCount, 0, true
			}
		}
		site.MemberCount += len(newest.Members)
		site.FreeEstimate += freeCount
		site.AllocatedEstimate += allocatedCount
	}
	for name, explanation := range host.Reclaimer.ListMissingQuorums() {
		getSite(name).QuorumError = explanation
	}
	for _, report := range unreachable {
		site := getSite(report.Site)
		site.UnreachableCount++
		site.IsFreeAveraged = site.IsFreeAveraged && 2*site.UnreachableCount <= site.MemberCount
		site.StrandedCount += report.OwnedCount
	}
	for owner, ownedCount := range host.Replica.Ring().IterateOwners() {
		if newest := host.Replica.Epoch(owner.Domain); newest != nil {
			site := getSite(newest.Site)
			site.OwnedCount += ownedCount
			if owner.IsPool() || newest.IsRetired(owner) || host.Replica.IsClosed(owner.Domain) {
				site.StrandedCount += ownedCount
			}
		}
	}
	for name, count := range countPooledBySite(host.Replica, unreachable) {
		getSite(name).PooledCount = count
	}
	sites := make([]api.Site, 0, len(byName))
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		site := byName[name]
		// The estimate extrapolates from the hosts that have reported, which own more than those that have just joined.
		site.FreeEstimate = min(site.FreeEstimate, site.OwnedCount)
		sites = append(sites, *site)
	}
	return sites
}

func countLocalRoutes(host *node.Node) (count int) {
	for _, routes := range ListLocalRoutes(host) {
		count += len(routes.CIDRs)
	}
	return count
}
