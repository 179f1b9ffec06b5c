package kubernetes

import (
	"context"
	"fmt"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

// initTimeout exceeds the daemon's own limit on init.
const initTimeout = 40 * time.Second

// findCluster takes the next step for a daemon that is not in the recorded
// cluster: it founds one, records one, or returns errRestart for new settings.
//
// The ConfigMap decides. Only the recorded cluster gets a network configuration,
// so a cluster that loses the race for the record has served no pod.
func (a *agent) findCluster(ctx context.Context, status api.Status) error {
	a.hasSeenNoCluster = a.hasSeenNoCluster || status.ClusterID == ""
	found, err := a.discoverSettings(ctx, status.ClusterID)
	if err != nil {
		a.logWarning(err)
		return nil
	}
	if status.ClusterID != "" && status.ClusterID != found.ClusterID {
		if a.needsReset = a.hasSeenNoCluster && status.AllocationCount == 0; !a.needsReset {
			a.logWarning(fmt.Errorf("the daemon belongs to cluster %s, but the ConfigMap %s records %s; correct the ConfigMap, "+
				"or drain the node and run `ringlet-kubernetes offline ringlet reset` in this pod", status.ClusterID, a.options.recordName, found.ClusterID))
			return nil
		}
	}
	if !found.equals(a.settings) {
		a.adoptSettings(found.settings)
		return errRestart
	}
	if found.isFounder {
		a.foundCluster(ctx)
	}
	return nil
}

func (a *agent) foundCluster(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	result, err := client.Post[api.InitResult](ctx, a.client, api.InitPath, api.InitRequest{NeedsImport: a.options.needsImport, IsStandalone: true})
	if a.logWarning(err); result.IsNew {
		a.discoveryInterval = 0
		a.logger.Info("founded the cluster", "cluster", result.ClusterID, "member_count", result.MemberCount)
	}
}
