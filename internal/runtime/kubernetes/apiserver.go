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
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const (
	apiTimeout = 5 * time.Second
	// podSampleSize limits a list of pods, so that a node's start costs the same in any
	// size of cluster. The API server lists by name, so all agents get the same random sample.
	podSampleSize = 32
	clusterIDKey  = "clusterID"
)

// apiServer makes the agent's four requests. It does without client-go to stay small on every node.
type apiServer struct {
	options *options
	url     string
	client  *http.Client
}

type node struct {
	Metadata struct{ Labels map[string]string }
	Spec     struct {
		ProviderID string
		Taints     []struct{ Key string }
	}
	Status struct {
		NodeInfo struct{ MachineID, SystemUUID string }
	}
}

type pod struct {
	Spec   struct{ NodeName string }
	Status struct {
		Phase, HostIP string
		Conditions    []podCondition
	}
}

type podCondition struct{ Type, Status string }

// record is the ConfigMap that names the cluster.
type record struct {
	Metadata struct {
		ResourceVersion string `json:"resourceVersion"`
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
	return &apiServer{values, strings.TrimSuffix(cmp.Or(values.apiServer, serviceURL), "/"), &http.Client{
		Timeout: apiTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true},
	}}, nil
}

func (s *apiServer) getNode(ctx context.Context) (result node, err error) {
	err = s.sendRequest(ctx, http.MethodGet, "nodes/"+s.options.nodeName, nil, &result)
	return result, err
}

func (s *apiServer) samplePods(ctx context.Context) ([]pod, error) {
	var list struct{ Items []pod }
	query := url.Values{"labelSelector": {s.options.podSelector}, "limit": {strconv.Itoa(podSampleSize)}}
	err := s.sendRequest(ctx, http.MethodGet, "namespaces/"+s.options.namespace+"/pods?"+query.Encode(), nil, &list)
	return list.Items, err
}

// recordClusterID returns the recorded ID, or "". If there is none, it first records
// candidate, unless that is empty. Of concurrent candidates exactly one is recorded.
func (s *apiServer) recordClusterID(ctx context.Context, candidate string) (string, error) {
	path := "namespaces/" + s.options.namespace + "/configmaps/" + s.options.recordName
	var current record
	err := s.sendRequest(ctx, http.MethodGet, path, nil, &current)
	if recorded := strings.TrimSpace(current.Data[clusterIDKey]); err != nil || recorded != "" || candidate == "" {
		return recorded, err
	}
	// The API server refuses a patch whose resourceVersion is not the current one.
	current.Data = map[string]string{clusterIDKey: candidate}
	if err := s.sendRequest(ctx, http.MethodPatch, path, current, &current); err != nil {
		return "", err
	}
	return candidate, nil
}

func (s *apiServer) sendRequest(ctx context.Context, method, path string, patch, reply any) error {
	// The kubelet replaces the token before it expires.
	token, tokenErr := os.ReadFile(filepath.Join(s.options.tokenDirectory, "token"))
	var body bytes.Buffer
	if patch != nil {
		_ = json.NewEncoder(&body).Encode(patch) // A record always encodes.
	}
	request, err := http.NewRequestWithContext(ctx, method, s.url+"/api/v1/"+path, &body)
	if err = errors.Join(tokenErr, err); err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set("Content-Type", "application/merge-patch+json")
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, message)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}
