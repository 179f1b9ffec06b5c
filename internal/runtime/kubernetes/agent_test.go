package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

// fakeAPIServer has one Node, a list of pods and the record.
type fakeAPIServer struct {
	mutex      sync.Mutex
	node, pods string
	// record is nil if the ConfigMap is missing.
	record  map[string]string
	version int
}

func (f *fakeAPIServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case strings.Contains(request.URL.Path, "/nodes/"):
		fmt.Fprint(writer, f.node)
	case strings.HasSuffix(request.URL.Path, "/pods"):
		fmt.Fprintf(writer, `{"items": [%s]}`, f.pods)
	case f.record == nil:
		writer.WriteHeader(http.StatusNotFound)
	default:
		var current record
		if request.Method == http.MethodPatch {
			_ = json.NewDecoder(request.Body).Decode(&current)
			if version := current.Metadata.ResourceVersion; version != "" && version != strconv.Itoa(f.version) {
				writer.WriteHeader(http.StatusConflict)
				return
			}
			f.record, f.version = current.Data, f.version+1
		}
		current.Data, current.Metadata.ResourceVersion = f.record, strconv.Itoa(f.version)
		_ = json.NewEncoder(writer).Encode(current)
	}
}

// formatPods describes the pods of the nodes n1, n2 and so on. A state is Pending, Running or Ready.
func formatPods(states ...string) string {
	pods := make([]string, len(states))
	for index, state := range states {
		pods[index] = fmt.Sprintf(`{"spec": {"nodeName": "n%d"}, "status": {"hostIP": "192.0.2.%[1]d", "phase": %q, "conditions": [{"type": %q, "status": "True"}]}}`,
			index+1, strings.Replace(state, "Ready", "Running", 1), state)
	}
	return strings.Join(pods, ",")
}

func newFakeAPIServer(podStates ...string) *fakeAPIServer {
	return &fakeAPIServer{node: `{"metadata": {"labels": {"zone": "a"}}}`, pods: formatPods(podStates...), record: map[string]string{}}
}

// newAgent returns the agent of the node n1.
func newAgent(t *testing.T, fake *fakeAPIServer) *agent {
	server := httptest.NewServer(fake)
	t.Cleanup(server.Close)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/token", nil, 0o600))
	values := &options{nodeName: "n1", siteLabel: "zone", peerPort: "6790", tokenDirectory: directory, dataDirectory: directory}
	return &agent{options: values, logger: slog.New(slog.DiscardHandler), server: &apiServer{values, server.URL, server.Client()}}
}

func TestOnlyAnUnfoundedClusterHasAFounder(t *testing.T) {
	for name, test := range map[string]struct {
		podStates []string
		prepare   func(*fakeAPIServer, *agent)
		isFounder bool
	}{
		"first running pod":     {podStates: []string{"Running", "Running", "Pending"}, isFounder: true},
		"only node":             {podStates: []string{"Running"}, isFounder: true},
		"another pod is first":  {podStates: []string{"Pending", "Running", "Running"}},
		"most pods are pending": {podStates: []string{"Running", "Pending"}},
		"a pod is ready":        {podStates: []string{"Running", "Ready"}},
		"recorded cluster":      {podStates: []string{"Running"}, prepare: func(f *fakeAPIServer, _ *agent) { f.record[clusterIDKey] = "x" }},
		"missing record":        {podStates: []string{"Running"}, prepare: func(f *fakeAPIServer, _ *agent) { f.record = nil }},
		"previous cluster":      {podStates: []string{"Running"}, prepare: func(_ *fakeAPIServer, a *agent) { a.settings.ClusterID = "x" }},
		"configured cluster":    {podStates: []string{"Running"}, prepare: func(_ *fakeAPIServer, a *agent) { a.options.clusterID = "x" }},
	} {
		t.Run(name, func(t *testing.T) {
			fake := newFakeAPIServer(test.podStates...)
			local := newAgent(t, fake)
			if test.prepare != nil {
				test.prepare(fake, local)
			}
			found, err := local.discoverSettings(t.Context(), "")
			require.Equal(t, fake.record == nil, err != nil, err)
			require.Equal(t, test.isFounder, found.isFounder)
		})
	}
}

func TestConcurrentFoundersRecordOneCluster(t *testing.T) {
	fake := newFakeAPIServer("Running")
	var group sync.WaitGroup
	agents := make([]*agent, 20)
	for index := range agents {
		local := newAgent(t, fake)
		agents[index], local.hasSeenNoCluster = local, true
		group.Go(func() {
			// The second attempt follows a lost compare-and-swap.
			for range 2 {
				if local.findCluster(t.Context(), api.Status{ClusterID: strconv.Itoa(index)}) != nil {
					return
				}
			}
		})
	}
	group.Wait()
	for index, local := range agents {
		require.Equal(t, fake.record[clusterIDKey], local.options.loadSettings().ClusterID)
		require.Equal(t, strconv.Itoa(index) != fake.record[clusterIDKey], local.needsReset)
	}
}

func TestAClusterThatMayHaveServedIsNeverReset(t *testing.T) {
	for _, allocationCount := range []int{0, 1} {
		fake := newFakeAPIServer("Running")
		fake.record[clusterIDKey] = "recorded"
		local := newAgent(t, fake)
		local.hasSeenNoCluster = allocationCount > 0
		require.NoError(t, local.findCluster(t.Context(), api.Status{ClusterID: "other", AllocationCount: allocationCount}))
		require.False(t, local.needsReset)
		require.Empty(t, local.settings.ClusterID)
		require.Contains(t, local.lastWarning, "belongs to cluster other")
	}
}

func TestSettingsFollowTheNodeAndItsReadyPeers(t *testing.T) {
	fake := newFakeAPIServer("Ready", "Running", "Ready")
	local := newAgent(t, fake)
	require.True(t, local.prepareSettings(t.Context()))
	require.Equal(t, settings{Site: "a", Seeds: []string{"192.0.2.3:6790"}}, local.settings)

	fake.node = `{"metadata": {"labels": {"zone": "b"}}}`
	require.True(t, local.prepareSettings(t.Context()))
	require.Equal(t, "a", local.settings.Site, "a site is permanent")

	fake.node = `{"spec": {"taints": [{"key": "` + uninitializedTaint + `"}]}}`
	_, err := newAgent(t, fake).discoverSettings(t.Context(), "")
	require.ErrorContains(t, err, "zone is unknown")
}

func TestTheLockReturnsWhenItsNewHolderDies(t *testing.T) {
	directory := t.TempDir()
	openLock := func() *daemonLock {
		lock, err := openDaemonLock(directory)
		require.NoError(t, err)
		t.Cleanup(lock.close)
		return lock
	}
	previous, next := openLock(), openLock()
	require.NoError(t, previous.takeOver(t.Context(), time.Minute))
	require.False(t, previous.isRequested())
	require.ErrorContains(t, next.takeOver(t.Context(), time.Millisecond), "did not stop")

	resumed := make(chan struct{})
	go func() {
		defer close(resumed)
		assert.Eventually(t, previous.isRequested, time.Minute, time.Millisecond)
		previous.yield(context.Background())
	}()
	require.NoError(t, next.takeOver(t.Context(), time.Minute))
	select {
	case <-resumed:
		t.Fatal("two agents hold the lock")
	case <-time.After(2 * tickInterval):
	}
	next.close()
	<-resumed
	require.Error(t, openLock().takeOver(t.Context(), time.Millisecond))
}
