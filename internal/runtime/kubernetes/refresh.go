package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"

	"ringlet/internal/api"
	"ringlet/internal/platform/hostnetwork"
	"ringlet/internal/runtime/kubernetes/kubeapi"
)

const (
	// One host that knows a Service range suffices to refuse a block. So the members
	// take turns, and together read the ranges about twice a second.
	refreshWindowPerMember = time.Second
	maxRefreshWindow       = 5 * time.Minute
)

// refreshSettings ends each check of a daemon that answers. It returns errRestart if that needs other settings.
func (a *agent) refreshSettings(ctx context.Context, status api.Status, isMember bool) error {
	switch {
	case hostnetwork.HasLostAddress(a.options.hostIP):
		return a.backoff.RunIfDue(func() error { return a.followNodeAddress(ctx) })
	case isMember && status.HostID != "":
		return a.refreshMember(ctx, status)
	}
	return a.backoff.RunIfDue(func() error { return a.findCluster(ctx, status) })
}

func (a *agent) refreshMember(ctx context.Context, status api.Status) error {
	ctx, cancel := context.WithTimeout(ctx, shortRequestTimeout)
	defer cancel()
	record := a.record
	if record.readMountedID() != record.joinedID || record.backedUpID != record.joinedID || a.keys.isSecretEmptied() {
		if err := a.backoff.RunIfDue(func() error { return a.restoreObjects(ctx, status) }); err != nil {
			return err
		}
	}
	if time.Now().Before(a.refreshTime) || a.server.GetRetryDelay() > 0 {
		return nil
	}
	window := min(refreshWindowPerMember*time.Duration(status.MemberCount+1), maxRefreshWindow)
	a.refreshTime = time.Now().Add(rand.N(window))
	cidrs, err := a.server.ListServiceCIDRs(ctx)
	if err != nil {
		a.refreshTime = a.refreshTime.Add(kubeapi.MaxInterval)
		return nil
	}
	a.LogWarning(a.updateNotices(ctx))
	if !slices.Equal(cidrs, a.settings.ServiceCIDRs) {
		a.settings.ServiceCIDRs = cidrs
		return errRestart
	}
	return nil
}

// restoreObjects fills an emptied ConfigMap or Secret again, and returns errRestart if another cluster is recorded.
func (a *agent) restoreObjects(ctx context.Context, status api.Status) error {
	// A host that reaches none of its peers may be all that remains of an earlier cluster.
	candidate := ""
	if status.NeighborCount > 0 || status.MemberCount == 1 {
		candidate = a.record.joinedID
	}
	err := a.record.synchronizeID(ctx, candidate)
	if a.record.isNodeForeign() {
		a.settings.ClusterID = a.record.recordedID
		return errRestart
	}
	if err == nil && candidate != "" && a.keys.isSecretEmptied() {
		_, err = a.keys.initializeSecret(ctx, a.keys.file.Contents)
	}
	a.LogWarning(err)
	return nil
}

// followNodeAddress replaces a hostIP that the node has lost, and then returns errRestart.
func (a *agent) followNodeAddress(ctx context.Context) error {
	previous := a.options.hostIP
	self, err := a.server.GetNode(ctx, a.options.nodeName)
	// This is the order in which the kubelet selects a pod's hostIP.
	for _, kind := range []corev1.NodeAddressType{corev1.NodeInternalIP, corev1.NodeExternalIP} {
		for _, entry := range self.Status.Addresses {
			address, _ := netip.ParseAddr(entry.Address)
			if entry.Type == kind && address.BitLen() == previous.BitLen() && !hostnetwork.HasLostAddress(address) {
				a.Logger.Warn("the node's address has changed", "previous", previous, "address", address)
				a.options.hostIP = address
				return errRestart
			}
		}
	}
	cause := fmt.Errorf("the node has lost its address %s; waiting for its Node to list another", previous)
	a.LogWarning(errors.Join(cause, err))
	return nil
}

// refreshAfterFailure rereads the settings that can keep a daemon from starting.
func (a *agent) refreshAfterFailure(ctx context.Context) {
	a.label.requestIfUnknown(ctx)
	switch {
	case hostnetwork.HasLostAddress(a.options.hostIP):
		_ = a.backoff.RunIfDue(func() error { return a.followNodeAddress(ctx) }) // The daemon restarts anyway.
	case a.settings.ClusterID != "" && a.record.readMountedID() != a.record.recordedID:
		// A daemon that the record contradicts cannot start without the answer. Any other must not wait for it.
		if !a.record.isNodeForeign() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, shortRequestTimeout)
			defer cancel()
		}
		a.LogWarning(a.backoff.RunIfDue(func() error { return a.record.synchronizeID(ctx, "") }))
		a.settings.ClusterID = a.record.selectClusterID(a.settings.ClusterID)
	}
}
