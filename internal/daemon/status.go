package daemon

import (
	"maps"

	"ringlet/internal/api"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/routes"
	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/runtime/servicecidrs"
)

// buildStatus runs on the event loop.
func (i *instance) buildStatus() api.Status {
	status := view.BuildStatus(i.node)
	traffic := i.transport.Traffic()
	status.BytesSent, status.BytesReceived, status.BytesSentBySite = traffic.BytesSent, traffic.BytesReceived, traffic.BytesSentBySite
	status.FramesSent, status.LinkCount = traffic.FramesSent, i.transport.CountLinks()
	status.Version, status.Counters = i.config.Version, maps.Clone(i.environment.Counters)
	status.NeedsBGP = i.config.InstallRoutes == routes.Own && i.config.BGPSocket != ""
	if err := savedstate.ConvertError(i.store.Err()); err != nil {
		status.StorageError = err.Error()
	}
	return status
}

// buildOverview runs on the event loop.
func (i *instance) buildOverview() api.Overview {
	overview := view.BuildOverview(i.node, i.buildStatus())
	overview.PeerProblems = append(overview.PeerProblems, i.rejections.ListRecent()...)
	i.store.AddNotices(&overview)
	overview.Notices = append(overview.Notices, servicecidrs.DescribeOverlaps(i.node.Replica, i.config.ServiceCIDRs)...)
	i.fenceHook.AddReport(&overview)
	if overview.StorageError != "" {
		// This host cannot answer its peers, so their silence says nothing about them.
		overview.UnreachableHosts = nil
	}
	i.reportPortRemovals(&overview)
	i.store.Abandoned.AddConflicts(&overview, i.node)
	overview.Kernel = i.buildKernelReport()
	i.reportRoutes(&overview)
	overview.HasRecentShortage = int64(i.loop.Now()) < i.runtimes.shortageEnd.Load()
	return overview
}
