package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	defaultSite = "default"
	// uninitializedTaint is on a node until its cloud controller has added the zone label.
	uninitializedTaint = "node.cloudprovider.kubernetes.io/uninitialized"
	// Requests to the API server back off between these intervals.
	minDiscoveryInterval = time.Second
	maxDiscoveryInterval = 15 * time.Second
	// startupDiscoveryTimeout applies if the node has saved settings to start with.
	startupDiscoveryTimeout = time.Second
)

// discovery is what the API server says.
type discovery struct {
	settings
	peers []peer
}

// retryUntilSuccess repeats a step that needs the API server. It returns false if ctx ends first.
func (a *agent) retryUntilSuccess(ctx context.Context, step func(context.Context) error) bool {
	for err := step(ctx); err != nil; err = step(ctx) {
		if a.logWarning(err); !sleepFor(ctx, a.drawDiscoveryDelay()) {
			return false
		}
	}
	return true
}

func (a *agent) drawDiscoveryDelay() time.Duration {
	a.discoveryInterval = min(max(minDiscoveryInterval, a.discoveryInterval*5/4), maxDiscoveryInterval)
	return max(time.Until(a.server.retryTime), 0) + a.discoveryInterval/2 + rand.N(a.discoveryInterval)
}

// prepareSettings takes a.settings from the API server, or else from the node's copy. It
// does not save them, since the daemon may yet refuse them.
func (a *agent) prepareSettings(ctx context.Context) error {
	a.settings = a.options.loadSettings()
	hasCopy, timeout := a.settings.Site != "", livenessTimeout
	if hasCopy {
		timeout = startupDiscoveryTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	found, err := a.discoverSettings(ctx, "")
	switch {
	case err == nil:
		a.settings = found.settings
	case hasCopy:
		// A wrong value must fail during its own rollout, and not at a later restart.
		a.settings.Site, a.settings.ClusterID = cmp.Or(a.options.site, a.settings.Site), cmp.Or(a.options.clusterID, a.settings.ClusterID)
		a.logWarning(err)
		return nil
	}
	return err
}

// discoverSettings asks the API server. The node's previous cluster always stays.
// localClusterID is the running daemon's cluster, if any, which is recorded if no other is.
func (a *agent) discoverSettings(ctx context.Context, localClusterID string) (discovery, error) {
	var found discovery
	self, err := a.server.getNode(ctx)
	if err != nil {
		return found, err
	}
	if slices.ContainsFunc(self.Spec.Taints, func(taint struct{ Key string }) bool { return taint.Key == uninitializedTaint }) {
		return found, errors.New("the cloud controller has not initialized the node, so its zone is unknown")
	}
	// A site is permanent, so a label that changes later does not apply.
	found.Site = cmp.Or(a.options.site, a.settings.Site, self.Metadata.Labels[a.options.siteLabel], defaultSite)
	info := self.Status.NodeInfo
	found.MachineID = map[string]string{"machineID": info.MachineID, "systemUUID": info.SystemUUID, "providerID": self.Spec.ProviderID}[a.options.machineIDSource]

	if found.ServiceCIDRs, err = a.server.listServiceCIDRs(ctx); err != nil {
		return found, err
	}
	if found.peers, err = a.listPeers(ctx); err != nil {
		return found, err
	}
	found.Seeds = a.selectSeeds(found.peers)
	known := cmp.Or(a.options.clusterID, a.settings.ClusterID)
	recorded, err := a.server.initializeField(ctx, "configmaps/"+a.options.recordName, clusterIDField, cmp.Or(known, localClusterID))
	if err != nil && known == "" {
		return found, fmt.Errorf("read or record the cluster's ID: %w", err)
	}
	if found.ClusterID = cmp.Or(known, recorded); recorded != "" && recorded != found.ClusterID {
		a.logger.Error("this node belongs to another cluster than the recorded one; addresses may be in use twice",
			"cluster", found.ClusterID, "recorded_cluster", recorded, "configmap", a.options.recordName)
	}
	return found, nil
}
