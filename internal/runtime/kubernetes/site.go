package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ringlet/internal/api"
)

// Only the daemon knows whether it keeps its state, and with it the state's site. So
// the agent passes the node's label, and saves the site that the daemon reports.

const (
	defaultSite = "default"
	// uninitializedTaint is on a node until its cloud controller has added the zone label.
	uninitializedTaint = "node.cloudprovider.kubernetes.io/uninitialized"
)

// readNode returns the pod's Node, and updates a.labelSite.
func (a *agent) readNode(ctx context.Context) (node, error) {
	self, err := a.server.getNode(ctx)
	if err != nil {
		return self, err
	}
	if slices.ContainsFunc(self.Spec.Taints, func(taint struct{ Key string }) bool { return taint.Key == uninitializedTaint }) {
		return self, errors.New("the cloud controller has not initialized the node, so its zone is unknown")
	}
	a.labelSite = cmp.Or(self.Metadata.Labels[a.options.siteLabel], a.settings.Site, defaultSite)
	return self, nil
}

// prepareSiteVariables precedes each start of a daemon. A node without a state may have been relabelled for its reset.
func (a *agent) prepareSiteVariables(ctx context.Context) []string {
	if a.options.site != "" {
		return nil
	}
	if a.joinedID != "" && !api.HasState(a.options.dataDirectory, a.options.runtimeDirectory) {
		a.labelSite = ""
		a.readUnknownLabel(ctx)
	}
	a.daemonLabelSite = a.labelSite
	return []string{api.SiteLabelVariable + "=" + a.labelSite}
}

// hasOutdatedLabel reports whether the daemon has yet to join, and would join the site of an earlier label.
func (a *agent) hasOutdatedLabel(status api.Status) bool {
	return a.daemonLabelSite != "" && status.HostID == "" && a.labelSite != a.daemonLabelSite
}

// readUnknownLabel also follows each failure of a daemon, which may have needed the label.
func (a *agent) readUnknownLabel(ctx context.Context) {
	if a.options.site != "" || a.labelSite != "" || time.Now().Before(a.labelRetryTime) {
		return
	}
	if time.Since(a.labelRetryTime) > livenessTimeout {
		// A first attempt must not delay for long a daemon that has only crashed.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, startupDiscoveryTimeout)
		defer cancel()
	}
	if _, err := a.readNode(ctx); err != nil {
		a.logWarning(err)
		a.labelRetryTime = time.Now().Add(a.drawDiscoveryDelay())
	}
}
