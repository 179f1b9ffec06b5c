package kubeapi

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
)

type list[Item any] struct {
	Metadata struct{ Continue string }
	Items    []Item
}

// Node has the fields of a Node that the agent reads.
type Node struct {
	Metadata struct{ Labels map[string]string }
	Spec     struct {
		ProviderID string
		Taints     []Taint
	}
	Status struct {
		NodeInfo  struct{ MachineID, SystemUUID, ContainerRuntimeVersion string }
		Addresses []struct{ Type, Address string }
	}
}

// Taint is an entry of a Node's spec.taints.
type Taint struct{ Key string }

// GetNode reads one Node.
func (c *Client) GetNode(ctx context.Context, name string) (Node, error) {
	return getObject[Node](ctx, c, "/api/v1/nodes/"+name)
}

// Endpoint is one pod in an EndpointSlice.
type Endpoint struct {
	Addresses  []netip.Addr
	Conditions struct{ Ready bool }
}

// ListEndpoints returns the Ringlet pods in one EndpointSlice of their Service, which has up to 100, and the token of
// the next slice, or "". A list of the pods themselves would read every pod of the namespace from etcd.
func (c *Client) ListEndpoints(ctx context.Context, token string) (endpoints []Endpoint, nextToken string, _ error) {
	const selector = "kubernetes.io/service-name=ringlet-peers"
	query := url.Values{"labelSelector": {selector}, "limit": {"1"}, "continue": {token}}
	path := c.formatPath("/apis/discovery.k8s.io/v1", "endpointslices?"+query.Encode())
	page, err := getObject[list[struct{ Endpoints []Endpoint }]](ctx, c, path)
	for _, slice := range page.Items {
		endpoints = append(endpoints, slice.Endpoints...)
	}
	return endpoints, page.Metadata.Continue, err
}

// CountSelectedNodes returns the number of nodes that should run a pod of a DaemonSet, or 0 while that is unknown.
func (c *Client) CountSelectedNodes(ctx context.Context, daemonSetName string) (int, error) {
	type daemonSet struct {
		Status struct{ DesiredNumberScheduled int }
	}
	installed, err := getObject[daemonSet](ctx, c, c.formatPath("/apis/apps/v1", "daemonsets/"+daemonSetName))
	return installed.Status.DesiredNumberScheduled, err
}

// ListServiceCIDRs returns the ranges of the Services' addresses. Before Kubernetes 1.33 the
// API server does not publish them, and only its own address is known.
func (c *Client) ListServiceCIDRs(ctx context.Context) (cidrs []string, _ error) {
	type serviceCIDR struct{ Spec struct{ CIDRs []string } }
	page, err := getObject[list[serviceCIDR]](ctx, c, "/apis/networking.k8s.io/v1/servicecidrs")
	if errors.Is(err, ErrNotFound) {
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
	page, err := getObject[list[struct{}]](ctx, c, "/apis/networking.k8s.io/v1/networkpolicies?limit=1")
	return len(page.Items) > 0, err
}

// DataObject is a ConfigMap or a Secret. Its resource is "configmaps/NAME" or "secrets/NAME".
type DataObject struct {
	Metadata struct {
		ResourceVersion string `json:"resourceVersion"`
		UID             string `json:"uid,omitempty"`
	} `json:"metadata"`
	Data map[string]string `json:"data"`
}

// GetDataObject reads one DataObject.
func (c *Client) GetDataObject(ctx context.Context, resource string) (DataObject, error) {
	return getObject[DataObject](ctx, c, c.formatPath("/api/v1", resource))
}

// InitializeField returns a field of a DataObject, or "". If the field is empty, it first
// stores candidate, unless that is empty too. Of concurrent candidates exactly one is stored.
func (c *Client) InitializeField(ctx context.Context, resource, field, candidate string) (string, error) {
	current, err := c.GetDataObject(ctx, resource)
	if stored := strings.TrimSpace(current.Data[field]); err != nil || stored != "" || candidate == "" {
		return stored, err
	}
	// The API server refuses a patch whose resourceVersion is not the current one.
	current.Data = map[string]string{field: candidate}
	path := c.formatPath("/api/v1", resource)
	err = c.sendRequest(ctx, http.MethodPatch, path, "application/merge-patch+json", current, &current)
	if err != nil {
		return "", err
	}
	return candidate, nil
}

// ApplyConfigMap creates or overwrites a ConfigMap, which Kubernetes deletes with the given Secret.
func (c *Client) ApplyConfigMap(
	ctx context.Context, name string, data map[string]string, secretName, secretUID string,
) error {
	owner := map[string]string{"apiVersion": "v1", "kind": "Secret", "name": secretName, "uid": secretUID}
	manifest := map[string]any{
		"apiVersion": "v1", "kind": "ConfigMap", "data": data,
		"metadata": map[string]any{"name": name, "ownerReferences": []any{owner}},
	}
	path := c.formatPath("/api/v1", "configmaps/"+name+"?fieldManager=ringlet&force=true")
	return c.sendRequest(ctx, http.MethodPatch, path, "application/apply-patch+yaml", manifest, &struct{}{})
}
