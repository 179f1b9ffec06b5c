package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/hostnetwork"
)

const (
	// One host that knows a Service range suffices to refuse a block. So the members
	// take turns, and together read the ranges about twice a second.
	serviceCheckWindowPerMember = time.Second
	maxServiceCheckWindow       = 5 * time.Minute
)

// refreshMember runs in each check of a member's daemon, and returns errRestart for new settings.
func (a *agent) refreshMember(ctx context.Context, status api.Status) error {
	// A slow API server must not delay a successor's request for the lock, or the restart of a daemon.
	ctx, cancel := context.WithTimeout(ctx, startupDiscoveryTimeout)
	defer cancel()
	if a.hasOutdatedObjects() {
		if err := a.runDiscoveryStep(func() error { return a.restoreObjects(ctx, status) }); err != nil {
			return err
		}
	}
	if time.Now().Before(a.serviceCheckTime) || time.Now().Before(a.server.retryTime) {
		return nil
	}
	window := min(serviceCheckWindowPerMember*time.Duration(status.MemberCount+1), maxServiceCheckWindow)
	a.serviceCheckTime = time.Now().Add(rand.N(window))
	cidrs, err := a.server.listServiceCIDRs(ctx)
	if err != nil {
		a.serviceCheckTime = a.serviceCheckTime.Add(maxDiscoveryInterval)
	} else if !slices.Equal(cidrs, a.settings.ServiceCIDRs) {
		a.settings.ServiceCIDRs = cidrs
		return errRestart
	}
	return nil
}

// followNodeAddress replaces a hostIP that the node has lost, and then returns errRestart.
func (a *agent) followNodeAddress(ctx context.Context) error {
	self, err := a.server.getNode(ctx)
	// This is the order in which the kubelet selects a pod's hostIP.
	for _, kind := range []string{"InternalIP", "ExternalIP"} {
		for _, entry := range self.Status.Addresses {
			address, _ := netip.ParseAddr(entry.Address)
			if entry.Type == kind && address.BitLen() == a.options.hostIP.BitLen() && !hostnetwork.HasLostAddress(address) {
				a.logger.Warn("the node's address has changed", "previous", a.options.hostIP, "address", address)
				a.options.hostIP = address
				return errRestart
			}
		}
	}
	a.logWarning(errors.Join(fmt.Errorf("the node has lost its address %s; waiting for its Node to list another", a.options.hostIP), err))
	return nil
}

// refreshAfterFailure rereads the settings that can keep a daemon from starting.
func (a *agent) refreshAfterFailure(ctx context.Context) {
	a.requestUnknownLabel(ctx)
	switch {
	case hostnetwork.HasLostAddress(a.options.hostIP):
		_ = a.runDiscoveryStep(func() error { return a.followNodeAddress(ctx) }) // The daemon restarts anyway.
	case a.settings.ClusterID != "" && a.options.readMountedRecord() != a.recordedID:
		// A daemon that the record contradicts cannot start without the answer. Any other must not wait for it.
		if !a.contradictsRecord(a.joinedID) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, startupDiscoveryTimeout)
			defer cancel()
		}
		a.logWarning(a.runDiscoveryStep(func() error { return a.initializeRecord(ctx, "") }))
		a.settings.ClusterID = a.selectClusterID()
	}
}
