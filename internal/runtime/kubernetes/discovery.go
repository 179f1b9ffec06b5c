package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// shortRequestTimeout limits the requests that a daemon's start or a successor would otherwise wait for.
	shortRequestTimeout = time.Second
	// recordRestoreTimeout exceeds the time that a member needs to notice an emptied record.
	recordRestoreTimeout = 2 * time.Minute
)

// discovery is what the API server says.
type discovery struct {
	settings
	peers []peer
}

// loadSettings is stateLoadingSettings. Meanwhile a previous pod may serve.
func (a *agent) loadSettings(ctx context.Context) (state, error) {
	if a.keys.keys != nil {
		a.Logger.Warn("the data directory now has other settings, as after a late mount; reading them")
		a.lock.Release()
		a.LogWarning(a.setReadiness(false))
	}
	if a.retryUntilSuccess(ctx, a.prepareSettings) && a.keys.keys == nil {
		a.retryUntilSuccess(ctx, a.prepareKeys)
	}
	return stateAwaitingRecord, nil
}

func (a *agent) prepareKeys(ctx context.Context) error {
	hasCluster := cmp.Or(a.settings.ClusterID, a.record.recordedID) != "" || len(a.options.extraSeeds) > 0
	return a.keys.prepareKeys(ctx, hasCluster)
}

// prepareSettings takes a.settings from the API server, or else from the node's copy. It
// does not save them, since the daemon may yet refuse them.
func (a *agent) prepareSettings(ctx context.Context) error {
	a.settings = a.options.readSettings()
	a.savedSettings = a.settings
	a.record.restoreFrom(a.settings)
	hasCopy, timeout := a.settings.Site != "", supervisor.LivenessTimeout
	if hasCopy {
		timeout = shortRequestTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	found, err := a.discoverSettings(ctx, "")
	if err != nil && !hasCopy {
		return err
	} else if err != nil {
		a.LogWarning(err)
		// A wrong value must fail during its own rollout, and not at a later restart.
		found.settings = a.settings
		found.Site, found.ClusterID = cmp.Or(a.options.site, found.Site), a.record.selectClusterID(found.ClusterID)
	}
	a.setSettings(found.settings)
	return nil
}

// setSettings precedes this pod's first daemon.
func (a *agent) setSettings(values settings) {
	a.settings = values
	if a.record.isFounding {
		// The state may be that of a cluster that has lost the race for the record. Only its daemon can tell.
		a.settings.ClusterID = a.options.clusterID
	}
}

// waitForRecord is stateAwaitingRecord. It delays the daemon while the record is empty, since the node's state may be
// an earlier cluster's. A confirmed member has a timeout, because the ready pods may need it to restore the record.
func (a *agent) waitForRecord(ctx context.Context) (state, error) {
	if a.record.joinedID == "" || a.record.recordedID != "" || a.options.clusterID != "" {
		return stateAcquiringLock, nil
	}
	if a.record.isConfirmed() {
		ctx, cancel := context.WithTimeout(ctx, recordRestoreTimeout)
		defer cancel()
		if err := a.record.synchronizeID(ctx, ""); err == nil {
			a.retryUntilSuccess(ctx, a.requireRecord)
		}
	} else {
		a.Logger.Warn("the node's state predates this installation, so the daemon waits until the ConfigMap exists "+
			"and has a cluster's ID", "name", a.options.recordName)
		a.retryUntilSuccess(ctx, a.requireRecord)
	}
	a.settings.ClusterID = a.record.selectClusterID(a.settings.ClusterID)
	return stateAcquiringLock, nil
}

// requireRecord returns an error while the record is empty. It fills the record if this node may.
func (a *agent) requireRecord(ctx context.Context) error {
	_, err := a.discoverSettings(ctx, "")
	if a.record.recordedID != "" {
		return nil
	}
	return errors.Join(err, fmt.Errorf("waiting for a ready pod to restore the ConfigMap %s; "+
		"if none does, store the cluster's ID in its field %s", a.options.recordName, clusterIDField))
}

// discoverSettings asks the API server.
// localClusterID is the running daemon's cluster, if any, which is recorded if no other is.
func (a *agent) discoverSettings(ctx context.Context, localClusterID string) (found discovery, _ error) {
	self, err := a.label.readNode(ctx, a.settings.Site)
	if err != nil {
		return found, err
	}
	// A site is permanent, so a label that changes later does not apply.
	found.Site = cmp.Or(a.options.site, a.settings.Site, a.label.site)
	found.Runtime = self.Status.NodeInfo.ContainerRuntimeVersion
	found.MachineID = kubeapi.GetMachineID(&self, a.options.machineIDSource)
	if found.ServiceCIDRs, err = a.server.ListServiceCIDRs(ctx); err != nil {
		return found, err
	}
	if found.peers, err = a.listPeers(ctx); err != nil {
		return found, err
	}
	found.Seeds = a.selectSeeds(found.peers)

	candidate := cmp.Or(localClusterID, a.record.joinedID)
	isOtherReadyNode := func(other peer) bool { return other.isReady && other.address != a.options.hostIP }
	if slices.ContainsFunc(found.peers, isOtherReadyNode) {
		// A cluster serves, and this node's may be another. Its members restore the record.
		candidate = ""
	} else if a.record.joinedID != "" && a.record.recordedID == "" && !a.record.isConfirmed() {
		// The members of this installation's cluster may be cut off or powered off.
		if err := a.requireNoServingPod(ctx); err != nil {
			a.LogWarning(err)
			candidate = ""
		}
	}
	err = a.record.synchronizeID(ctx, candidate)
	found.ClusterID = a.record.selectClusterID(a.settings.ClusterID)
	if found.ClusterID == "" {
		return found, err
	}
	a.LogWarning(err)
	return found, nil
}
