package daemon

import (
	"fmt"
	"maps"

	"ringlet/internal/api"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/view"
)

// buildStatus runs on the event loop.
func (i *instance) buildStatus() api.Status {
	status := view.BuildStatus(i.node)
	traffic := i.transport.Traffic()
	status.BytesSent, status.BytesReceived, status.BytesSentBySite = traffic.BytesSent, traffic.BytesReceived, traffic.BytesSentBySite
	status.Version, status.Counters = i.config.Version, maps.Clone(i.environment.Counters)
	if err := convertStorageError(i.store.Err()); err != nil {
		status.StorageError = err.Error()
	}
	return status
}

// buildOverview runs on the event loop.
func (i *instance) buildOverview() api.Overview {
	overview := view.BuildOverview(i.node, i.buildStatus())
	overview.PeerProblems = append(overview.PeerProblems, i.rejections.listRecent()...)
	if i.recovery.Outcome == storage.RestoredFromMirror {
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"the data directory was restored from the runtime mirror at start (%s); nothing was lost", i.recovery.Reason))
	}
	if i.recovery.Outcome == storage.StateArchived {
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"the saved state was moved to %s (%s), and this host has a new identity; reclaim the old one once its containers are gone, "+
				"or, after a deliberate move, stop the daemon and run `ringlet adopt-state`", i.recovery.Path, i.recovery.Reason))
	}
	overview.Notices = append(overview.Notices, i.describeServiceOverlaps()...)
	i.reportFenceHook(&overview)
	if overview.StorageError != "" {
		// This host cannot answer its peers, so their silence says nothing about them.
		overview.UnreachableHosts = nil
	}
	i.reportPortRemovals(&overview)
	i.slowSyncs.addNotice(&overview, i.config.Storage.DataDirectory)
	i.checkAbandonedAllocations(&overview)
	overview.Kernel = i.buildKernelReport()
	i.reportRoutes(&overview)
	overview.HasRecentShortage = int64(i.loop.Now()) < i.runtimes.shortageEnd.Load()
	return overview
}
