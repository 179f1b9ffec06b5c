package kubernetes

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

const (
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
	a.savedSettings, a.wereSettingsReplaced = a.settings, false
	a.installationID, a.confirmedInstallationID = a.options.readInstallationID(), a.settings.InstallationID
	a.joinedID, a.hasSeenNoCluster, a.recordedID = a.settings.ClusterID, a.settings.IsFounding, cmp.Or(a.options.readMountedRecord(), a.settings.ConflictingID)
	hasCopy, timeout := a.settings.Site != "", livenessTimeout
	if hasCopy {
		timeout = startupDiscoveryTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	found, err := a.discoverSettings(ctx, "")
	switch {
	case err == nil:
		a.setSettings(found.settings)
	case hasCopy:
		// A wrong value must fail during its own rollout, and not at a later restart.
		a.settings.Site, a.settings.ClusterID = cmp.Or(a.options.site, a.settings.Site), a.selectClusterID()
		a.setSettings(a.settings)
		a.logWarning(err)
		return nil
	}
	return err
}

// setSettings precedes this pod's first daemon.
func (a *agent) setSettings(values settings) {
	if a.settings = values; a.hasSeenNoCluster {
		// The state may be that of a cluster that has lost the race for the record. findCluster needs its daemon to tell.
		a.settings.ClusterID = a.options.clusterID
	}
}

// discoverSettings asks the API server.
// localClusterID is the running daemon's cluster, if any, which is recorded if no other is.
func (a *agent) discoverSettings(ctx context.Context, localClusterID string) (discovery, error) {
	var found discovery
	self, err := a.readNode(ctx)
	if err != nil {
		return found, err
	}
	// A site is permanent, so a label that changes later does not apply.
	found.Site = cmp.Or(a.options.site, a.settings.Site, a.labelSite)
	info := self.Status.NodeInfo
	found.Runtime = info.ContainerRuntimeVersion
	found.MachineID = map[string]string{"machineID": info.MachineID, "systemUUID": info.SystemUUID, "providerID": self.Spec.ProviderID}[a.options.machineIDSource]

	if found.ServiceCIDRs, err = a.server.listServiceCIDRs(ctx); err != nil {
		return found, err
	}
	if found.peers, err = a.listPeers(ctx); err != nil {
		return found, err
	}
	found.Seeds = a.selectSeeds(found.peers)
	candidate := cmp.Or(localClusterID, a.joinedID)
	if slices.ContainsFunc(found.peers, func(other peer) bool { return other.isReady && other.address != a.options.hostIP }) {
		// A cluster serves, and this node's may be another. Its members restore the record.
		candidate = ""
	} else if a.joinedID != "" && a.recordedID == "" && !a.isMembershipConfirmed() {
		// The members of this installation's cluster may be cut off or powered off.
		if err := a.requireNoServingPod(ctx); err != nil {
			a.logWarning(err)
			candidate = ""
		}
	}
	err = a.initializeRecord(ctx, candidate)
	if found.ClusterID = a.selectClusterID(); found.ClusterID == "" {
		return found, err
	}
	a.logWarning(err)
	return found, nil
}

// runDiscoveryStep calls step, which needs the API server, unless the previous one is too recent.
func (a *agent) runDiscoveryStep(step func() error) error {
	if time.Now().Before(a.discoveryTime) {
		return nil
	}
	defer func() { a.discoveryTime = time.Now().Add(a.drawDiscoveryDelay()) }()
	return step()
}
