package kubernetes

import (
	"cmp"
	"context"
	"fmt"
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

// nodeReply is the result of a request for the pod's Node.
type nodeReply struct {
	self                   node
	err                    error
	arrivalTime, retryTime time.Time
}

// readNode returns the pod's Node, and updates a.labelSite.
func (a *agent) readNode(ctx context.Context) (node, error) {
	self, err := a.server.getNode(ctx)
	if err != nil {
		return self, err
	}
	a.nodeReplies = nil // That reply may be older.
	return self, a.setLabel(self)
}

func (a *agent) setLabel(self node) error {
	if slices.ContainsFunc(self.Spec.Taints, func(taint struct{ Key string }) bool { return taint.Key == uninitializedTaint }) {
		// The cloud controller may need the pod network, so the agent waits only for a value that it lacks.
		const advice = "if that controller needs the pod network, give it hostNetwork, or"
		if a.options.site == "" && self.Metadata.Labels[a.options.siteLabel] == "" {
			return fmt.Errorf("the cloud controller has not initialized the node, so its zone is unknown; %s set the value site", advice)
		}
		if a.options.machineIDSource == "providerID" && self.Spec.ProviderID == "" {
			return fmt.Errorf("the cloud controller has not initialized the node, so its providerID is unknown; %s change machineIDSource", advice)
		}
	}
	a.labelSite = cmp.Or(self.Metadata.Labels[a.options.siteLabel], a.settings.Site, defaultSite)
	return nil
}

// prepareSiteVariables precedes each start of a daemon. A node without a state may have been relabelled for its reset.
func (a *agent) prepareSiteVariables(ctx context.Context) []string {
	if a.options.site != "" {
		return nil
	}
	lacksState := a.joinedID != "" && !api.HasState(a.options.dataDirectory, a.options.runtimeDirectory)
	if lacksState {
		a.labelSite = ""
	}
	if a.receiveLabel(); lacksState && a.labelSite == "" && a.requestLabel(ctx) {
		a.waitForLabel()
	}
	a.daemonLabelSite = a.labelSite
	return []string{api.SiteLabelVariable + "=" + a.labelSite}
}

// hasOutdatedLabel reports whether the daemon has yet to join, and would join the site of an earlier label.
func (a *agent) hasOutdatedLabel(status api.Status) bool {
	return a.daemonLabelSite != "" && status.HostID == "" && a.labelSite != a.daemonLabelSite
}

// requestUnknownLabel follows each failure of a daemon, which may have needed the label.
func (a *agent) requestUnknownLabel(ctx context.Context) {
	if a.labelSite == "" {
		a.requestLabel(ctx)
	}
}

// requestLabel reads the Node in the background, because a daemon that has its state must restart without the API server.
func (a *agent) requestLabel(ctx context.Context) (isSent bool) {
	if a.options.site != "" || a.nodeReplies != nil || time.Now().Before(a.labelRetryTime) {
		return false
	}
	server, replies := *a.server, make(chan nodeReply, 1)
	a.nodeReplies = replies
	go func() {
		self, err := server.getNode(ctx)
		replies <- nodeReply{self, err, time.Now(), server.retryTime}
	}()
	return true
}

// receiveLabel applies the reply to requestLabel, if it has arrived and is recent.
func (a *agent) receiveLabel() {
	if len(a.nodeReplies) > 0 {
		a.waitForLabel()
	}
}

// waitForLabel is receiveLabel, but waits up to startupDiscoveryTimeout.
func (a *agent) waitForLabel() {
	select {
	case reply := <-a.nodeReplies:
		if a.nodeReplies = nil; time.Since(reply.arrivalTime) > maxDiscoveryInterval {
			return
		}
		if reply.err == nil {
			reply.err = a.setLabel(reply.self)
		}
		if a.logWarning(reply.err); reply.retryTime.After(a.server.retryTime) {
			a.server.retryTime = reply.retryTime
		}
		a.labelRetryTime = time.Now().Add(a.drawDiscoveryDelay())
	case <-time.After(startupDiscoveryTimeout):
	}
}
