package kubernetes

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/kubeapi"
)

const (
	defaultSite = "default"
	// uninitializedTaint is on a node until its cloud controller has added the zone label and the providerID.
	uninitializedTaint = "node.cloudprovider.kubernetes.io/uninitialized"
)

// siteLabel follows the label that names the node's site. Only the daemon knows whether it keeps its state, and with
// it the state's site. So the agent passes the label, and saves the site that the daemon reports.
//
// In its methods, savedSite stands for an absent label.
type siteLabel struct {
	*environment
	// site is "" while the label is unknown. daemonSite is its value when the last daemon started.
	site, daemonSite string
	retryTime        time.Time
	// replies is nil unless the reply to sendRequest is outstanding.
	replies chan nodeReply
}

type nodeReply struct {
	self        corev1.Node
	err         error
	arrivalTime time.Time
}

// readNode returns the pod's Node, and updates l.site.
func (l *siteLabel) readNode(ctx context.Context, savedSite string) (corev1.Node, error) {
	self, err := l.server.GetNode(ctx, l.options.nodeName)
	if err != nil {
		return self, err
	}
	l.replies = nil // That reply may be older.
	return self, l.applyNode(self, savedSite)
}

func (l *siteLabel) applyNode(self corev1.Node, savedSite string) error {
	label := self.Labels[l.options.siteLabel]
	if hasTaint(&self, uninitializedTaint) {
		// The cloud controller may need the pod network, so the agent waits only for a value that it lacks.
		const format = "the cloud controller has not initialized the node, so its %s is unknown; " +
			"if that controller needs the pod network, give it hostNetwork, or %s"
		if l.options.site == "" && label == "" {
			return fmt.Errorf(format, "zone", "set the value site")
		}
		if l.options.machineIDSource == "providerID" && self.Spec.ProviderID == "" {
			return fmt.Errorf(format, "providerID", "change machineIDSource")
		}
	}
	l.site = cmp.Or(label, savedSite, defaultSite)
	return nil
}

func hasTaint(node *corev1.Node, keys ...string) bool {
	return slices.ContainsFunc(node.Spec.Taints, func(taint corev1.Taint) bool { return slices.Contains(keys, taint.Key) })
}

// prepareVariables precedes each start of a daemon. A node that lacksState may have been relabelled for its reset.
func (l *siteLabel) prepareVariables(ctx context.Context, lacksState bool, savedSite string) []string {
	if l.options.site != "" {
		return nil
	}
	if lacksState {
		l.site = ""
	}
	l.receiveReply(0, savedSite)
	if lacksState && l.site == "" {
		if isSent := l.sendRequest(ctx); isSent {
			l.receiveReply(shortRequestTimeout, savedSite)
		}
	}
	l.daemonSite = l.site
	return []string{api.SiteLabelVariable + "=" + l.site}
}

// isOutdated reports whether the daemon has yet to join, and would join the site of an earlier label.
func (l *siteLabel) isOutdated(status api.Status) bool {
	return l.daemonSite != "" && status.HostID == "" && l.site != l.daemonSite
}

// requestIfUnknown follows each failure of a daemon, which may have needed the label.
func (l *siteLabel) requestIfUnknown(ctx context.Context) {
	if l.site == "" {
		l.sendRequest(ctx)
	}
}

// sendRequest reads the Node in the background, because a daemon with a state must restart without the API server.
func (l *siteLabel) sendRequest(ctx context.Context) (isSent bool) {
	if l.options.site != "" || l.replies != nil || time.Now().Before(l.retryTime) {
		return false
	}
	replies := make(chan nodeReply, 1)
	l.replies = replies
	go func() {
		self, err := l.server.GetNode(ctx, l.options.nodeName)
		replies <- nodeReply{self, err, time.Now()}
	}()
	return true
}

// receiveReply waits up to timeout for the reply to sendRequest, and applies it if it is recent.
func (l *siteLabel) receiveReply(timeout time.Duration, savedSite string) {
	if len(l.replies) > 0 {
		timeout = shortRequestTimeout // An expired timer would compete with the reply.
	}
	select {
	case reply := <-l.replies:
		l.replies = nil
		if time.Since(reply.arrivalTime) > kubeapi.MaxInterval {
			return
		}
		if reply.err == nil {
			reply.err = l.applyNode(reply.self, savedSite)
		}
		l.LogWarning(reply.err)
		l.retryTime = time.Now().Add(l.backoff.DrawDelay())
	case <-time.After(timeout):
	}
}
