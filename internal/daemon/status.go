package daemon

import (
	"fmt"
	"maps"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/view"
)

// rejectionRetention is how long the overview lists a refused inbound connection.
const rejectionRetention = time.Minute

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

// getRecentRejection returns nil unless a peer has failed to authenticate within rejectionRetention.
func (i *instance) getRecentRejection() *api.PeerProblem {
	if last := i.lastRejection.Load(); last != nil && time.Since(last.time) < rejectionRetention {
		return &last.PeerProblem
	}
	return nil
}

// buildOverview runs on the event loop.
func (i *instance) buildOverview() api.Overview {
	overview := view.BuildOverview(i.node, i.buildStatus())
	if problem := i.getRecentRejection(); problem != nil {
		overview.PeerProblems = append(overview.PeerProblems, *problem)
	}
	if i.recovery.Outcome == storage.RestoredFromMirror {
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"the data directory was restored from the runtime mirror at start (%s); nothing was lost", i.recovery.Reason))
	}
	if i.recovery.Outcome == storage.StateArchived {
		overview.Notices = append(overview.Notices, fmt.Sprintf(
			"the saved state was moved to %s (%s), and this host has a new identity; reclaim the old one once its containers are gone, "+
				"or, after a deliberate move, stop the daemon and run `ringlet adopt-state`", i.recovery.Path, i.recovery.Reason))
	}
	i.reportFenceHook(&overview)
	if overview.StorageError != "" {
		// This host cannot answer its peers, so their silence says nothing about them.
		overview.UnreachableHosts = nil
	}
	i.slowSyncs.addNotice(&overview, i.config.Storage.DataDirectory)
	i.checkAbandonedAllocations(&overview)
	overview.Kernel = i.buildKernelReport()
	i.reportRoutes(&overview)
	return overview
}
