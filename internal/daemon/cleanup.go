package daemon

import (
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cleanup"
	"ringlet/internal/runtime/neighbors"
	"ringlet/internal/runtime/peerport"
	"ringlet/internal/runtime/scan"
)

// openCleanupQueue follows the replay of the log, and precedes the first scan.
func (i *instance) openCleanupQueue() {
	i.runtimes.cleanup = cleanup.Open(i.lifetime, i.node.Allocator, cleanup.Config{
		RuntimeDirectory: i.config.Storage.RuntimeDirectory, Logger: i.logger,
		OwnsNetworkNamespace: i.scansAllNamespaces() || i.config.InstallRoutes.IsEnabled() || i.config.Masquerades,
	})
	i.node.Replica.Subscribe(func(change replica.Change) {
		if change.Plan != nil {
			i.runtimes.cleanup.RecordReservations()
		}
	})
}

func (i *instance) scansAllNamespaces() bool { return i.runtimes.scanMode == scan.All }

// startKernelUpkeep starts the goroutines that maintain the containers' kernel state.
// The instance does not wait for those that the kernel can block.
func (i *instance) startKernelUpkeep() {
	go i.runtimes.cleanup.Run(i.lifetime)
	i.goroutines.Go(func() { peerport.ProtectListener(i.lifetime, i.transport.Address(), i.node.Allocator, i.logger) })
	if i.scansAllNamespaces() {
		go neighbors.FollowContainerLinks(i.lifetime, i.logger)
	}
}

func (i *instance) reportPortRemovals(overview *api.Overview) {
	overview.Notices = append(overview.Notices, i.runtimes.cleanup.ListNotices()...)
}

type pairDeletion struct {
	Name  string `json:"name"`
	Index uint32 `json:"index"`
}

func deletePair(_ *instance, pair pairDeletion) (api.Empty, error) {
	return api.Empty{}, veth.StartDeletion(pair.Name, pair.Index)
}

type flowDeletion struct {
	Endpoints      []netip.AddrPort `json:"endpoints"`
	NamespaceInode uint64           `json:"netns_inode"`
}

func (i *instance) queueFlowDeletion(deletion flowDeletion) (api.Empty, error) {
	return api.Empty{}, i.runtimes.cleanup.QueueUDPEndpoints(deletion.Endpoints, deletion.NamespaceInode)
}
