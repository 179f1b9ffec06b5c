package kubernetes

import (
	"context"
	"net"
	"net/http"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/nodefs"
)

// These are the values of --policy-enforcer, beside "none".
const (
	externalEnforcer   = "external"
	kubeRouterEnforcer = "kube-router"
)

const kubeRouterHealthPort = "20244"

// updateNotices writes what the daemon shows in `ringlet status` for the agent.
func (a *agent) updateNotices(ctx context.Context) error {
	notices := a.pools.GetNotice()
	if remedy := a.checkPolicyEnforcer(ctx); remedy != "" {
		hasPolicy, err := a.server.HasNetworkPolicy(ctx)
		if err != nil {
			return nil // The next turn of refreshMember repeats the request.
		}
		if hasPolicy {
			notices += "the cluster has NetworkPolicy objects, but nothing enforces them on this node; " + remedy + "\n"
		}
	}
	return nodefs.UpdateFile(api.GetAgentNoticesPath(a.options.runtimeDirectory), []byte(notices), 0o644)
}

// checkPolicyEnforcer returns the operator's next step, or "" if the node has an enforcer.
func (a *agent) checkPolicyEnforcer(ctx context.Context) (remedy string) {
	switch a.options.policyEnforcer {
	case externalEnforcer:
		return ""
	case kubeRouterEnforcer:
		if !isHealthy(ctx, net.JoinHostPort(a.options.hostIP.String(), kubeRouterHealthPort)) {
			return "its pod ringlet-network-policy is not healthy"
		}
		return ""
	}
	return "set the value networkPolicy.enabled, or networkPolicy.externalEnforcer if another program enforces them"
}

func isHealthy(ctx context.Context, endpoint string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+endpoint+"/healthz", nil)
	if err != nil {
		return false
	}
	// The default transport would use the pod's HTTP proxy.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
