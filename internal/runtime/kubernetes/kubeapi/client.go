// Package kubeapi has the agent's requests to the Kubernetes API server. It uses client-go's REST client and informers
// with only the API groups that it reads. The generated clientset would link every group into each node's agent.
package kubeapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/rest"
)

const (
	// Timeout limits each request, except a watch.
	Timeout = 5 * time.Second
	// maxRetryAfterSeconds limits the delay that a Retry-After header can cause.
	maxRetryAfterSeconds = 300
)

// IsNotPermitted reports whether err has the status 401 or 403.
func IsNotPermitted(err error) bool {
	return apierrors.IsUnauthorized(err) || apierrors.IsForbidden(err)
}

// Client is safe for concurrent use.
type Client struct {
	// RequestTimeout is initially Timeout. Zero means no limit.
	RequestTimeout time.Duration

	namespace, tokenFile string
	// core has the path of the core API group. A request to another group replaces that path.
	core *rest.RESTClient
	// retryTime is when the last Retry-After header permits the next request.
	retryTime atomic.Pointer[time.Time]
}

// LoadPodConfig returns the credentials of the pod's ServiceAccount. An empty serverURL selects the Service
// "kubernetes".
func LoadPodConfig(serverURL string) (*rest.Config, error) {
	config, err := rest.InClusterConfig()
	if err != nil {
		return nil, fmt.Errorf("read the service account: %w", err)
	}
	config.Host = cmp.Or(serverURL, config.Host)
	// The pod's HTTP proxy may need the pod network.
	config.Proxy = func(*http.Request) (*url.URL, error) { return nil, nil }
	// A timeout closes an HTTP/1.1 connection. HTTP/2 would send the next 45 s of requests to the same dead server.
	config.NextProtos = []string{"http/1.1"}
	// A watch on a server that has died silently ends after 25 s.
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 5 * time.Second, Count: 3}
	config.Dial = (&net.Dialer{Timeout: Timeout, KeepAliveConfig: keepAlive}).DialContext
	// Callers pace their requests with a Backoff.
	config.QPS = -1
	return config, nil
}

// NewClient returns a client for the objects of namespace.
func NewClient(config *rest.Config, namespace string) (*Client, error) {
	scheme := runtime.NewScheme()
	if err := corev1.AddToScheme(scheme); err != nil {
		return nil, err
	}
	config = rest.CopyConfig(config)
	config.APIPath, config.GroupVersion = "/api", &corev1.SchemeGroupVersion
	config.NegotiatedSerializer = serializer.NewCodecFactory(scheme).WithoutConversion()
	core, err := rest.RESTClientFor(config)
	return &Client{RequestTimeout: Timeout, namespace: namespace, tokenFile: config.BearerTokenFile, core: core}, err
}

// GetRetryDelay returns how much longer the last Retry-After header applies.
func (c *Client) GetRetryDelay() time.Duration {
	if retryTime := c.retryTime.Load(); retryTime != nil {
		return max(time.Until(*retryTime), 0)
	}
	return 0
}

// ReadServiceAccountUID returns the UID that the pod's token names, or "". It makes no request.
func (c *Client) ReadServiceAccountUID() string {
	token, _ := os.ReadFile(c.tokenFile) // Without a token, each request fails.
	segments := strings.Split(string(token), ".")
	if len(segments) != 3 {
		return ""
	}
	var claims struct {
		Kubernetes struct{ ServiceAccount struct{ UID string } } `json:"kubernetes.io"`
	}
	payload, err := base64.RawURLEncoding.DecodeString(segments[1])
	if err != nil || json.Unmarshal(payload, &claims) != nil {
		return ""
	}
	return claims.Kubernetes.ServiceAccount.UID
}

// sendRequest sends request once, and decodes the reply as a Reply. The caller decides whether to repeat it.
func sendRequest[Reply any](ctx context.Context, c *Client, request *rest.Request) (reply Reply, _ error) {
	result := request.Timeout(c.RequestTimeout).MaxRetries(0).Do(ctx)
	var statusCode int
	if err := result.StatusCode(&statusCode).Error(); err != nil {
		if seconds, hasDelay := apierrors.SuggestsClientDelay(err); hasDelay {
			c.retryTime.Store(new(time.Now().Add(time.Duration(min(seconds, maxRetryAfterSeconds)) * time.Second)))
		}
		if statusCode != 0 {
			err = fmt.Errorf("%s: %d %s: %w", request.URL().Path, statusCode, http.StatusText(statusCode), err)
		}
		return reply, err
	}
	body, _ := result.Raw() // Its error is that of result.Error.
	err := json.Unmarshal(body, &reply)
	return reply, err
}
