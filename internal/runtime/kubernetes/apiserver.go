package kubernetes

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	apiTimeout = 5 * time.Second
	// maxRetryAfterSeconds limits the delay that a Retry-After header can cause.
	maxRetryAfterSeconds = 300
	podSelector          = "app.kubernetes.io/name=ringlet"
)

var (
	errNotFound     = errors.New("404 Not Found")
	errNotPermitted = errors.New("not permitted")
)

// apiServer makes the agent's requests. It does without client-go to stay small on every node.
type apiServer struct {
	options *options
	url     string
	client  *http.Client
	// retryTime is when the last Retry-After header permits the next request.
	retryTime time.Time
}

type node struct {
	Metadata struct{ Labels map[string]string }
	Spec     struct {
		ProviderID string
		Taints     []struct{ Key string }
	}
	Status struct {
		NodeInfo  struct{ MachineID, SystemUUID, ContainerRuntimeVersion string }
		Addresses []struct{ Type, Address string }
	}
}

type pod struct {
	Metadata struct {
		Name, DeletionTimestamp string
	}
	Spec struct {
		NodeName string
		// Affinity names the node of a DaemonSet's pod that is not scheduled yet.
		Affinity struct {
			NodeAffinity struct {
				RequiredDuringSchedulingIgnoredDuringExecution struct {
					NodeSelectorTerms []struct{ MatchFields []struct{ Values []string } }
				}
			}
		}
		Containers []struct {
			Args      []string
			Resources struct{ Requests map[string]string }
		}
	}
	Status struct{ Conditions []podCondition }
}

type podCondition struct{ Type, Status string }

func (p pod) hasCondition(name string) bool {
	return slices.Contains(p.Status.Conditions, podCondition{name, "True"})
}

// endpoint is one pod in an EndpointSlice.
type endpoint struct {
	Addresses  []netip.Addr
	Conditions struct{ Ready bool }
}

// dataObject is a ConfigMap or a Secret.
type dataObject struct {
	Metadata struct {
		ResourceVersion string `json:"resourceVersion"`
		UID             string `json:"uid,omitempty"`
	} `json:"metadata"`
	Data map[string]string `json:"data"`
}

func newAPIServer(values *options) (*apiServer, error) {
	authority, err := os.ReadFile(filepath.Join(values.tokenDirectory, "ca.crt"))
	if err != nil {
		return nil, fmt.Errorf("read the service account: %w", err)
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	serviceURL := "https://" + net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"))
	return &apiServer{options: values, url: strings.TrimSuffix(cmp.Or(values.apiServer, serviceURL), "/"), client: &http.Client{
		Timeout: apiTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, IdleConnTimeout: apiTimeout},
	}}, nil
}

func (s *apiServer) formatNamespacedPath(group, resource string) string {
	return group + "/namespaces/" + s.options.namespace + "/" + resource
}

func (s *apiServer) getNode(ctx context.Context) (result node, err error) {
	err = s.sendRequest(ctx, http.MethodGet, "/api/v1/nodes/"+s.options.nodeName, nil, &result)
	return result, err
}

// listEndpoints returns the Ringlet pods in one EndpointSlice of their Service, which has up to 100, and
// the token of the next slice, or "". A list of the pods themselves would read every pod of the namespace from etcd.
func (s *apiServer) listEndpoints(ctx context.Context, token string) (endpoints []endpoint, nextToken string, err error) {
	var list struct {
		Metadata struct{ Continue string }
		Items    []struct{ Endpoints []endpoint }
	}
	query := url.Values{"labelSelector": {"kubernetes.io/service-name=ringlet-peers"}, "limit": {"1"}, "continue": {token}}
	err = s.sendRequest(ctx, http.MethodGet, s.formatNamespacedPath("/apis/discovery.k8s.io/v1", "endpointslices?"+query.Encode()), nil, &list)
	for _, slice := range list.Items {
		endpoints = append(endpoints, slice.Endpoints...)
	}
	return endpoints, list.Metadata.Continue, err
}

// listPods returns the Ringlet pods of one node, from the API server's cache. An empty
// nodeName selects those of all nodes, from etcd, which is only for rare decisions.
func (s *apiServer) listPods(ctx context.Context, nodeName string) ([]pod, error) {
	if nodeName == "" {
		return collectPods(s.iteratePods(ctx, nil))
	}
	return s.listCachedPods(ctx, nodeName)
}

// listCachedPods returns the Ringlet pods with spec.nodeName. An empty nodeName selects the unscheduled ones.
func (s *apiServer) listCachedPods(ctx context.Context, nodeName string) ([]pod, error) {
	return collectPods(s.iteratePods(ctx, url.Values{"fieldSelector": {"spec.nodeName=" + nodeName}, "resourceVersion": {"0"}}))
}

// iteratePods requests the Ringlet pods that match selection, one page at a time. It ends with the first error.
func (s *apiServer) iteratePods(ctx context.Context, selection url.Values) iter.Seq2[pod, error] {
	return func(yield func(pod, error) bool) {
		query := url.Values{"labelSelector": {podSelector}, "limit": {"200"}}
		maps.Copy(query, selection)
		for {
			var list struct {
				Metadata struct{ Continue string }
				Items    []pod
			}
			if err := s.sendRequest(ctx, http.MethodGet, s.formatNamespacedPath("/api/v1", "pods?"+query.Encode()), nil, &list); err != nil {
				yield(pod{}, err)
				return
			}
			if slices.ContainsFunc(list.Items, func(item pod) bool { return !yield(item, nil) }) || list.Metadata.Continue == "" {
				return
			}
			query.Set("continue", list.Metadata.Continue)
		}
	}
}

func collectPods(sequence iter.Seq2[pod, error]) (pods []pod, _ error) {
	for item, err := range sequence {
		if err != nil {
			return pods, err
		}
		pods = append(pods, item)
	}
	return pods, nil
}

type daemonSet struct {
	// DesiredNumberScheduled is the number of nodes that should run a Ringlet pod, or 0 while that is unknown.
	Status struct{ DesiredNumberScheduled int }
}

func (s *apiServer) getDaemonSet(ctx context.Context) (result daemonSet, err error) {
	err = s.sendRequest(ctx, http.MethodGet, s.formatNamespacedPath("/apis/apps/v1", "daemonsets/ringlet"), nil, &result)
	return result, err
}

// listServiceCIDRs returns the ranges of the Services' addresses. Before Kubernetes 1.33 the
// API server does not publish them, and only its own address is known.
func (s *apiServer) listServiceCIDRs(ctx context.Context) (cidrs []string, err error) {
	var list struct {
		Items []struct{ Spec struct{ CIDRs []string } }
	}
	if err = s.sendRequest(ctx, http.MethodGet, "/apis/networking.k8s.io/v1/servicecidrs", nil, &list); errors.Is(err, errNotFound) {
		if address, err := netip.ParseAddr(os.Getenv("KUBERNETES_SERVICE_HOST")); err == nil {
			cidrs = append(cidrs, netip.PrefixFrom(address, address.BitLen()).String())
		}
		return cidrs, nil
	}
	for _, item := range list.Items {
		cidrs = append(cidrs, item.Spec.CIDRs...)
	}
	return cidrs, err
}

func (s *apiServer) getDataObject(ctx context.Context, resource string) (result dataObject, err error) {
	err = s.sendRequest(ctx, http.MethodGet, s.formatNamespacedPath("/api/v1", resource), nil, &result)
	return result, err
}

// initializeField returns a field of a dataObject, or "". If the field is empty, it first
// stores candidate, unless that is empty too. Of concurrent candidates exactly one is stored.
func (s *apiServer) initializeField(ctx context.Context, resource, field, candidate string) (string, error) {
	current, err := s.getDataObject(ctx, resource)
	if stored := strings.TrimSpace(current.Data[field]); err != nil || stored != "" || candidate == "" {
		return stored, err
	}
	// The API server refuses a patch whose resourceVersion is not the current one.
	current.Data = map[string]string{field: candidate}
	if err := s.sendRequest(ctx, http.MethodPatch, s.formatNamespacedPath("/api/v1", resource), current, &current); err != nil {
		return "", err
	}
	return candidate, nil
}

// manifest is a complete object, for a server-side apply.
type manifest map[string]any

// applyObject creates or overwrites resource.
func (s *apiServer) applyObject(ctx context.Context, resource string, object manifest) error {
	return s.sendRequest(ctx, http.MethodPatch, s.formatNamespacedPath("/api/v1", resource+"?fieldManager=ringlet&force=true"), object, &struct{}{})
}

func (s *apiServer) sendRequest(ctx context.Context, method, path string, patch, reply any) error {
	// The kubelet replaces the token before it expires.
	token, tokenErr := os.ReadFile(filepath.Join(s.options.tokenDirectory, "token"))
	var body bytes.Buffer
	if patch != nil {
		_ = json.NewEncoder(&body).Encode(patch) // Strings always encode.
	}
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, &body)
	if err = errors.Join(tokenErr, err); err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set("Content-Type", "application/merge-patch+json")
	if _, isManifest := patch.(manifest); isManifest {
		request.Header.Set("Content-Type", "application/apply-patch+yaml")
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		s.retryTime = time.Now().Add(time.Duration(min(seconds, maxRetryAfterSeconds)) * time.Second)
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusCreated:
		return json.NewDecoder(response.Body).Decode(reply)
	case http.StatusNotFound:
		return fmt.Errorf("%s %s: %w", method, request.URL, errNotFound)
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return fmt.Errorf("%s %s: %w: %s: %s", method, request.URL, errNotPermitted, response.Status, message)
	}
	return fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, message)
}
