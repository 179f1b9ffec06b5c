package metrics

import (
	"ringlet/internal/api"
	"ringlet/internal/protocol/node"
)

// The metrics of a host's overview.
var (
	_ = defineLabeledGauge("build_info", "Always 1. The label has the daemon's version.", "version",
		func(o *api.Overview) map[string]int { return map[string]int{o.Version: 1} })
	_ = defineLabeledGauge("host_info", "Always 1. The label has the host's own site.", "ringlet_site",
		func(o *api.Overview) map[string]int { return map[string]int{o.Site: 1} })
	_ = defineLabeledGauge("state", "Always 1. The label has the host's state.", "state",
		func(o *api.Overview) map[string]int { return map[string]int{o.State: 1} })
	_ = defineFlag("serving", "1 once the host has joined.",
		func(o *api.Overview) bool { return o.State == string(node.Serving) })
	_ = defineFlag("storage_failed", "1 while the host cannot save its state.",
		func(o *api.Overview) bool { return o.StorageError != "" })
	_ = defineGauge("owned_addresses", "Addresses that this host owns.",
		func(o *api.Overview) int { return o.OwnedCount })
	_ = defineGauge("owned_cidrs", "CIDRs that this host owns. A router needs a route for each.",
		func(o *api.Overview) int { return o.OwnedCIDRCount })
	_ = defineGauge("free_addresses", "Addresses that this host can allocate without a peer.",
		func(o *api.Overview) int { return o.FreeCount })
	_ = defineGauge("allocated_addresses", "Addresses that are allocated on this host.",
		func(o *api.Overview) int { return o.AllocationCount })
	_ = defineGauge("ring_ranges", "Ranges in the ring.",
		func(o *api.Overview) int { return o.RangeCount })
	_ = defineGauge("members", "Hosts in the cluster.",
		func(o *api.Overview) int { return o.MemberCount })
	_ = defineGauge("neighbors", "Connected peers.",
		func(o *api.Overview) int { return o.NeighborCount })
	_ = defineGauge("conflicts", "Conflict alarms. Above 0, an address may be in use twice.",
		func(o *api.Overview) int { return len(o.Conflicts) })
	_ = defineGauge("refused_peers", "Recent refusals for a different key, cluster or configuration.", countRefusals)

	_ = defineSiteGauge("site_members", "Hosts in each site.",
		func(site api.Site) int { return site.MemberCount })
	_ = defineSiteGauge("site_unreachable_members", "Hosts of each site that this host cannot reach.",
		func(site api.Site) int { return site.UnreachableCount })
	_ = defineSiteGauge("site_owned_addresses", "Addresses that each site owns.",
		func(site api.Site) int { return site.OwnedCount })
	_ = defineSiteGauge("site_pooled_addresses", "Addresses of pools that the reachable hosts of each site own.",
		func(site api.Site) int { return site.PooledCount })
	_ = defineLabeledGauge("site_free_addresses", "Estimate of each site's free addresses.", siteLabel, listFreeEstimates)
	_ = defineSiteGauge("site_stranded_addresses", "Addresses of each site's unreachable hosts.",
		func(site api.Site) int { return site.StrandedCount })
	_ = defineSiteGauge("site_without_quorum", "1 for a site that seems to have no quorum.", func(site api.Site) int {
		return min(len(site.QuorumError), 1)
	})
	_ = defineGauge("pending_export_addresses", "Addresses that this host has given to other sites, and that wait for its site's voters.",
		func(o *api.Overview) int { return o.PendingExportCount })

	_ = defineCounter("peer_sent_bytes_total", "Bytes sent to peers, TLS included.",
		func(o *api.Overview) uint64 { return o.BytesSent })
	_ = defineCounter("peer_received_bytes_total", "Bytes received from peers, TLS included.",
		func(o *api.Overview) uint64 { return o.BytesReceived })
	_ = defineLabeledCounter("site_sent_bytes_total", "Bytes sent to the peers of each site.", siteLabel,
		func(o *api.Overview) map[string]uint64 { return o.BytesSentBySite })
	_ = defineLabeledCounter("events_total", "Protocol events, for diagnosis. The event names are not stable.", "event",
		func(o *api.Overview) map[string]uint64 { return o.Counters })

	_ = defineGauge("configured_unallocated_addresses", "Addresses that an interface of this host has without an allocation.",
		func(overview *api.Overview) int { return overview.Kernel.UnallocatedCount })
	_ = defineGauge("configured_duplicate_addresses", "Addresses that several network namespaces of this host have.",
		func(overview *api.Overview) int { return overview.Kernel.DuplicateCount })
	_ = defineGauge("suspected_leaks", "Allocations whose container neither the kernel nor a runtime shows.",
		func(overview *api.Overview) int { return overview.Kernel.SuspectedLeakCount })
	_ = defineGauge("gated_addresses", "Addresses without an allocation that no namespace scan has passed yet.",
		func(overview *api.Overview) int { return overview.Kernel.GatedCount })
	_ = defineFlag("scan_incomplete", "1 if the latest namespace scan failed, or the running one has taken over a second.",
		func(overview *api.Overview) bool { return overview.Kernel.ScanError != "" })
	_ = defineFlag("scan_restricted", "1 if the daemon may not inspect every network namespace.",
		func(overview *api.Overview) bool { return overview.Kernel.Restriction != "" })

	_ = defineGauge("installed_routes", "Routes that --install-routes keeps in the kernel.",
		func(o *api.Overview) int { return o.Routes.InstalledCount })
	_ = defineFlag("routes_failed", "1 while routes, forwarding or masquerading need an operator. `ringlet status` has the cause.",
		func(o *api.Overview) bool { return len(o.Routes.ListProblems()) > 0 })

	_ = defineFlag("fence_hook_failed", "1 if this host's last run of the fence hook failed, or did not answer for every active host.",
		func(o *api.Overview) bool { return o.FenceHook.Error != "" })
	_ = defineGauge("fence_hook_void_members", "Members that the fence hook has reported as destroyed while they ran.",
		func(o *api.Overview) int { return o.FenceHook.VoidCount })
)

// siteLabel names the site that a series describes. It is not "site", because
// Prometheus renames a label that collides with a target label, and operators
// label targets with the site of the reporting host.
const siteLabel = "ringlet_site"

func defineSiteGauge(name, help string, getValue func(api.Site) int) *Definition {
	return defineLabeledGauge(name, help, siteLabel, func(overview *api.Overview) map[string]int {
		values := make(map[string]int, len(overview.Sites))
		for _, site := range overview.Sites {
			values[site.Name] = getValue(site)
		}
		return values
	})
}

// listFreeEstimates omits the sites without an estimate, so that no alert takes them for full.
func listFreeEstimates(overview *api.Overview) map[string]int {
	estimates := make(map[string]int, len(overview.Sites))
	for _, site := range overview.Sites {
		if !site.IsFreeUnknown {
			estimates[site.Name] = site.FreeEstimate
		}
	}
	return estimates
}

func countRefusals(overview *api.Overview) (count int) {
	for _, problem := range overview.PeerProblems {
		if problem.IsRefusal {
			count++
		}
	}
	return count
}
