package kubeapi

import (
	"context"
	"net/netip"
	"os"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	networkingv1 "k8s.io/api/networking/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/tools/cache"
)

// GetNode reads one Node.
func (c *Client) GetNode(ctx context.Context, name string) (corev1.Node, error) {
	return sendRequest[corev1.Node](ctx, c, c.core.Get().Resource("nodes").Name(name))
}

// GetNamespace reads one Namespace.
func (c *Client) GetNamespace(ctx context.Context, name string) (corev1.Namespace, error) {
	return sendRequest[corev1.Namespace](ctx, c, c.core.Get().Resource("namespaces").Name(name))
}

// GetMachineID returns the field of node that source names: machineID, systemUUID or providerID.
func GetMachineID(node *corev1.Node, source string) string {
	info := node.Status.NodeInfo
	return map[string]string{
		"machineID": info.MachineID, "systemUUID": info.SystemUUID, "providerID": node.Spec.ProviderID,
	}[source]
}

// NewListWatch returns the source of an informer for a resource of the core group, in all namespaces.
func (c *Client) NewListWatch(resource string, selector fields.Selector) *cache.ListWatch {
	return cache.NewListWatchFromClient(c.core, resource, corev1.NamespaceAll, selector)
}

// NewConfigMapListWatch returns the source of an informer for one ConfigMap of the chart's namespace.
func (c *Client) NewConfigMapListWatch(name string) *cache.ListWatch {
	return cache.NewListWatchFromClient(c.core, "configmaps", c.namespace, fields.OneTermEqualSelector("metadata.name", name))
}

// ListEndpoints returns the Ringlet pods in one EndpointSlice of their Service, which has up to 100, and the token of
// the next slice, or "". A list of the pods themselves would read every pod of the namespace from etcd.
func (c *Client) ListEndpoints(
	ctx context.Context, token string,
) (endpoints []discoveryv1.Endpoint, nextToken string, _ error) {
	request := c.core.Get().AbsPath("/apis/discovery.k8s.io/v1").Namespace(c.namespace).Resource("endpointslices").
		Param("labelSelector", discoveryv1.LabelServiceName+"=ringlet-peers").Param("limit", "1").Param("continue", token)
	page, err := sendRequest[discoveryv1.EndpointSliceList](ctx, c, request)
	for _, slice := range page.Items {
		endpoints = append(endpoints, slice.Endpoints...)
	}
	return endpoints, page.Continue, err
}

// CountSelectedNodes returns the number of nodes that should run a pod of a DaemonSet, or 0 while that is unknown.
func (c *Client) CountSelectedNodes(ctx context.Context, daemonSetName string) (int, error) {
	installed, err := c.getDaemonSet(ctx, daemonSetName)
	return int(installed.Status.DesiredNumberScheduled), err
}

// HasUpdatedHalfOfNodes reports whether at least half of a DaemonSet's nodes run only its current revision.
func (c *Client) HasUpdatedHalfOfNodes(ctx context.Context, daemonSetName string) (bool, error) {
	installed, err := c.getDaemonSet(ctx, daemonSetName)
	status := installed.Status
	return err == nil && status.ObservedGeneration == installed.Generation &&
		2*status.UpdatedNumberScheduled >= status.DesiredNumberScheduled, err
}

func (c *Client) getDaemonSet(ctx context.Context, name string) (appsv1.DaemonSet, error) {
	request := c.core.Get().AbsPath("/apis/apps/v1").Namespace(c.namespace).Resource("daemonsets").Name(name)
	return sendRequest[appsv1.DaemonSet](ctx, c, request)
}

// ListServiceCIDRs returns the ranges of the Services' addresses. Before Kubernetes 1.33 the
// API server does not publish them, and only its own address is known.
func (c *Client) ListServiceCIDRs(ctx context.Context) (cidrs []string, _ error) {
	request := c.core.Get().AbsPath("/apis/networking.k8s.io/v1").Resource("servicecidrs")
	page, err := sendRequest[networkingv1.ServiceCIDRList](ctx, c, request)
	if apierrors.IsNotFound(err) {
		if address, err := netip.ParseAddr(os.Getenv("KUBERNETES_SERVICE_HOST")); err == nil {
			cidrs = append(cidrs, netip.PrefixFrom(address, address.BitLen()).String())
		}
		return cidrs, nil
	}
	for _, item := range page.Items {
		cidrs = append(cidrs, item.Spec.CIDRs...)
	}
	return cidrs, err
}

// HasNetworkPolicy reports whether any namespace has a NetworkPolicy.
func (c *Client) HasNetworkPolicy(ctx context.Context) (bool, error) {
	request := c.core.Get().AbsPath("/apis/networking.k8s.io/v1").Resource("networkpolicies").Param("limit", "1")
	page, err := sendRequest[networkingv1.NetworkPolicyList](ctx, c, request)
	return len(page.Items) > 0, err
}
