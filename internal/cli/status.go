package cli

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
)

// lowSpacePercent is the free share of the block below which status warns.
const lowSpacePercent = 5

func (app *application) newStatusCommand() *cobra.Command {
	return newQueryCommand(app, "status", "Show this host, the space of each site, problems and what to do next", api.OverviewPath, printOverview)
}

func printOverview(text *printer, overview api.Overview) {
	text.printLinef("%s in site %s: %s", overview.Name, overview.Site, describeState(&overview))
	text.printRow("  Identity", cmp.Or(overview.HostID, "none yet")+" at "+overview.Endpoint)
	text.printRow("  Addresses", fmt.Sprintf("%s allocated, %s free", formatCount(overview.AllocationCount), formatCount(overview.FreeCount)))
	if overview.PendingExportCount > 0 {
		text.printRow("  Pending exports", formatCount(overview.PendingExportCount)+" for other sites, unusable until a majority of this site's voters answers")
	}
	text.printRow("  Kernel", describeScan(&overview.Kernel))
	if overview.ClusterID != "" {
		text.printRow("  Cluster", fmt.Sprintf("%s, %s, %s", overview.ClusterID,
			formatQuantity(overview.MemberCount, "host"), formatQuantity(overview.NeighborCount, "connected peer")))
		text.printRow("  Ring", fmt.Sprintf("%s in %s, digest %s", block.JoinPrefixes(overview.ListCIDRs()), formatQuantity(overview.RangeCount, "range"), overview.RingDigest))
		printSites(text, overview.Sites)
		printPoolStatus(text, overview.Pools)
	}
	printSection(text, "CONFLICTS", overview.Conflicts, func(conflict api.Conflict) {
		text.printLinef("  %s: %s", conflict.Addresses, conflict.Message)
	})
	printKernelStatus(text, &overview.Kernel)
	printUnreachableHosts(text, overview.Sites, overview.UnreachableHosts)
	printPeerProblems(text, "Failed connections", overview.PeerProblems)
	printSection(text, "Notices", overview.Notices, func(notice string) { text.printLinef("  %s", notice) })

	steps := listNextSteps(&overview)
	printSection(text, "Next steps", steps, func(step string) { text.printLinef("  - %s", step) })
	if len(steps) == 0 && !overview.Kernel.HasFindings() && overview.Kernel.SuspectedLeakCount == 0 && len(overview.Notices) == 0 {
		text.printRow()
		text.printLinef("This host knows of no problem. `ringlet check` asks every host.")
	}
}

func printPeerProblems(text *printer, title string, problems []api.PeerProblem) {
	printSection(text, title, problems, func(problem api.PeerProblem) { text.printLinef("  %s: %s", problem.Endpoint, problem.Message) })
}

// printUnreachableHosts prints one line for all hosts of a site without a quorum, since they share their explanation.
func printUnreachableHosts(text *printer, sites []api.Site, reports []api.HostReport) {
	siteExplanations := listQuorumErrors(sites)
	isSiteExplained := map[string]bool{}
	for _, site := range sites {
		isSiteExplained[site.Name] = site.QuorumError != ""
	}
	var hosts []api.HostReport
	for _, report := range reports {
		if report.Missing != "quorum" {
			hosts = append(hosts, report)
		} else if !isSiteExplained[report.Site] {
			siteExplanations, isSiteExplained[report.Site] = append(siteExplanations, report.Explanation), true
		}
	}
	printSection(text, "Unreachable sites", siteExplanations, func(explanation string) { text.printLinef("  %s", explanation) })
	slices.SortStableFunc(hosts, func(left, right api.HostReport) int { return right.OwnedCount - left.OwnedCount })
	printSection(text, "Unreachable hosts", hosts, func(report api.HostReport) { printHostReport(text, "  ", report) })
}

func listQuorumErrors(sites []api.Site) []string {
	var explanations []string
	for _, site := range sites {
		if site.QuorumError != "" {
			explanations = append(explanations, site.QuorumError)
		}
	}
	return explanations
}

func describeState(overview *api.Overview) string {
	switch {
	case overview.StorageError != "":
		return "STORAGE FAILED"
	case len(overview.Conflicts)+overview.Kernel.DuplicateCount > 0:
		return overview.State + ", WITH ADDRESS CONFLICTS"
	default:
		return overview.State
	}
}

func printSites(text *printer, sites []api.Site) {
	total := sumSites(sites)
	if len(sites) > 1 {
		sites = append(slices.Clone(sites), total)
	}
	text.printRow()
	text.printRow("SITE", "HOSTS", "UNREACHABLE", "ADDRESSES", "SHARE", "IN USE", "FREE", "STRANDED")
	for _, site := range sites {
		text.printRow(site.Name, formatCount(site.MemberCount), formatCount(site.UnreachableCount),
			formatCount(site.OwnedCount), formatShare(site.OwnedCount, total.OwnedCount),
			formatUsedShare(site), formatFreeEstimate(site), formatCount(site.StrandedCount))
	}
}

// formatUsedShare compares two counts of the same age. OwnedCount is newer than they are, so
// its difference from FreeEstimate would count the addresses that have just arrived as used.
func formatUsedShare(site api.Site) string {
	usableCount := site.AllocatedEstimate + site.FreeEstimate
	if site.IsFreeUnknown || usableCount == 0 {
		return "unknown"
	}
	return "~" + formatShare(site.AllocatedEstimate, usableCount)
}

func formatFreeEstimate(site api.Site) string {
	if site.IsFreeUnknown {
		return "unknown"
	}
	return "~" + formatCount(site.FreeEstimate)
}

func sumSites(sites []api.Site) api.Site {
	total := api.Site{Name: "(all)"}
	for _, site := range sites {
		total.MemberCount += site.MemberCount
		total.UnreachableCount += site.UnreachableCount
		total.OwnedCount += site.OwnedCount
		total.StrandedCount += site.StrandedCount
		total.PooledCount += site.PooledCount
		total.FreeEstimate += site.FreeEstimate
		total.AllocatedEstimate += site.AllocatedEstimate
		if site.IsFreeAveraged {
			total.AllocatedEstimate += max(0, site.OwnedCount-site.StrandedCount-site.PooledCount-site.FreeEstimate)
		}
		total.IsFreeUnknown = total.IsFreeUnknown || (site.IsFreeUnknown && !site.IsFreeAveraged)
	}
	return total
}

// listNextSteps returns the operator's actions, the most urgent first.
func listNextSteps(overview *api.Overview) []string {
	var steps []string
	addStepIf := func(applies bool, step string) {
		if applies {
			steps = append(steps, step)
		}
	}
	isMissing := func(requirement string) bool {
		return slices.ContainsFunc(overview.UnreachableHosts, func(report api.HostReport) bool { return report.Missing == requirement })
	}
	total := sumSites(overview.Sites)
	addStepIf(len(overview.Conflicts) > 0, "resolve the conflicts; `ringlet check` names every container that shares an address")
	if overview.StorageError != "" {
		// A host that cannot save its state loses its links, so its view of its peers is no basis for advice.
		return append(steps, overview.StorageError)
	}
	refusalCount := len(listRefusals(overview))
	addStepIf(refusalCount > 0, "a peer was refused: give both hosts the same key, --cidr, --gateway and --exclude, or upgrade the older daemon")
	addStepIf(len(overview.PeerProblems) > refusalCount && overview.StorageError == "",
		"a connection to a seed failed in the last minute, as it does while that seed restarts; if this persists, "+
			"correct the cause above, or remove a seed that is gone from --join (in the chart, from extraSeeds)")
	if overview.ClusterID == "" && len(overview.PeerProblems) > 0 {
		// The daemon's explanation would repeat the failed connections.
		steps = append(steps, "this host joins by itself once it reaches the cluster; only if none exists yet, run `ringlet init`")
	} else {
		addStepIf(overview.Explanation != "", overview.Explanation)
	}
	addStepIf(overview.MemberCount > 1 && overview.NeighborCount == 0 && overview.StorageError == "",
		"this host reaches no peer and allocates only from its own space: check the network")
	addStepIf(isMissing("evidence"), "repair each unreachable host; if its machine is gone for good, run `ringlet reclaim IDENTITY --destroyed`")
	addStepIf(isMissing("blockers"), "bring back or reclaim the hosts that are named as blockers")
	addStepIf(isMissing("storage"), "repair the disk of each host whose storage failed")
	addStepIf(isMissing("quorum") || len(listQuorumErrors(overview.Sites)) > 0, "reconnect the site's voters; if most of them are gone for good, run `ringlet recover --inventory-command PROGRAM`")
	addStepIf(!total.IsFreeUnknown && total.FreeEstimate*100 < (total.OwnedCount-total.PooledCount)*lowSpacePercent,
		fmt.Sprintf("less than %d%% of the block is free: add space with `ringlet block add CIDR`, reclaim stranded space, or free leaked addresses with `ringlet gc`", lowSpacePercent))
	return steps
}
