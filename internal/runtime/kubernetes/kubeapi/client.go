// Package kubeapi makes the agent's requests to the Kubernetes API server. It does without client-go, so that the
// agent stays small on every node.
package kubeapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// Timeout limits each request.
	Timeout = 5 * time.Second
	// maxRetryAfterSeconds limits the delay that a Retry-After header can cause.
	maxRetryAfterSeconds = 300
)

// These errors are wrapped for the status 404, and for 401 and 403.
var (
	ErrNotFound     = errors.New("404 Not Found")
	ErrNotPermitted = errors.New("not permitted")
)

// Client is safe for concurrent use.
type Client struct {
	URL, Namespace string
	// TokenDirectory is the mount of the pod's ServiceAccount.
	TokenDirectory string
	HTTP           *http.Client
	// retryTime is when the last Retry-After header permits the next request.
	retryTime atomic.Pointer[time.Time]
}

// NewClient returns the client of a pod. An empty url selects the Service "kubernetes".
func NewClient(url, namespace string) (*Client, error) {
	const tokenDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"
	authority, err := os.ReadFile(filepath.Join(tokenDirectory, "ca.crt"))
	if err != nil {
		return nil, fmt.Errorf("read the service account: %w", err)
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	service := net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, IdleConnTimeout: Timeout}
	return &Client{
		URL: strings.TrimSuffix(cmp.Or(url, "https://"+service), "/"), Namespace: namespace,
		TokenDirectory: tokenDirectory, HTTP: &http.Client{Timeout: Timeout, Transport: transport},
	}, nil
}

// GetRetryDelay returns how much longer the last Retry-After header applies.
func (c *Client) GetRetryDelay() time.Duration {
	if retryTime := c.retryTime.Load(); retryTime != nil {
		return max(time.Until(*retryTime), 0)
	}
	return 0
}

// readToken reads the file each time, because the kubelet replaces the token before it expires.
func (c *Client) readToken() (string, error) {
	token, err := os.ReadFile(filepath.Join(c.TokenDirectory, "token"))
	return strings.TrimSpace(string(token)), err
}

// ReadServiceAccountUID returns the UID that the pod's token names, or "". It makes no request.
func (c *Client) ReadServiceAccountUID() string {
	token, _ := c.readToken() // Each request reports an unreadable token.
	segments := strings.Split(token, ".")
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

func (c *Client) formatPath(group, resource string) string {
	return group + "/namespaces/" + c.Namespace + "/" + resource
}

func getObject[Object any](ctx context.Context, c *Client, path string) (object Object, err error) {
	err = c.sendRequest(ctx, http.MethodGet, path, "", nil, &object)
	return object, err
}

func (c *Client) sendRequest(ctx context.Context, method, path, contentType string, patch, reply any) error {
	token, tokenErr := c.readToken()
	var body bytes.Buffer
	if patch != nil {
		_ = json.NewEncoder(&body).Encode(patch) // Strings always encode.
	}
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, &body)
	if err = errors.Join(tokenErr, err); err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", cmp.Or(contentType, "application/json"))
	response, err := c.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		c.retryTime.Store(new(time.Now().Add(time.Duration(min(seconds, maxRetryAfterSeconds)) * time.Second)))
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusCreated:
		return json.NewDecoder(response.Body).Decode(reply)
	case http.StatusNotFound:
		return fmt.Errorf("%s %s: %w", method, request.URL, ErrNotFound)
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return fmt.Errorf("%s %s: %w: %s: %s", method, request.URL, ErrNotPermitted, response.Status, message)
	}
	return fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, message)
}
