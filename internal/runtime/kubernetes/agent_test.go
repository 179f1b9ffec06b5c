package kubernetes

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/rest"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const recordName = "ringlet-cluster"

// fakeAPIServer has the objects that the chart installs, and answers for any Node.
type fakeAPIServer struct {
	// firstAddress precedes the nodes' addresses. Each server has its own part of the loopback network.
	firstAddress netip.Addr
	// podStates has Pending, Running or Ready for each node.
	podStates []string

	mutex sync.Mutex
	node  string
	// data holds the ConfigMaps and the Secret by name.
	data       map[string]map[string]string
	version    int
	retryAfter string
	// pods holds the items of every list of pods. A list without a field selector also has podsOfOtherNodes.
	pods, podsOfOtherNodes string
	refusesRecord          bool
	networkPolicies        string
	forbidsSecret          bool
	forbidsBackup          bool
	serviceCIDR            string
	throttledCount         atomic.Int32
	// While isHung, no request is answered.
	isHung atomic.Bool
	// installationCount determines the UID in the token of a new agent.
	installationCount int
	// secretCount determines the UID of the Secret.
	secretCount int
}

func newFakeAPIServer(podStates ...string) *fakeAPIServer {
	return &fakeAPIServer{
		firstAddress: reserveSubnet(), podStates: podStates, serviceCIDR: "10.96.0.0/12",
		node: `{"metadata": {"labels": {"zone": "a"}}}`, data: map[string]map[string]string{recordName: {}, "ringlet-key": {}},
	}
}

// subnetLocks keeps the listeners of reserveSubnet open until the process exits.
var subnetLocks sync.Map

// reserveSubnet returns the first address of a loopback /24 that no other process of this test uses.
func reserveSubnet() netip.Addr {
	for {
		address := netip.AddrFrom4([4]byte{127, byte(128 + rand.N(100)), byte(rand.N(256))})
		if lock, err := net.Listen("unix", "@ringlet-test-"+address.String()); !errors.Is(err, syscall.EADDRINUSE) {
			subnetLocks.Store(address, lock)
			return address
		}
	}
}

func (f *fakeAPIServer) getNodeAddress(number int) netip.Addr {
	address := f.firstAddress.As4()
	address[3] = byte(number)
	return netip.AddrFrom4(address)
}

func (f *fakeAPIServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if f.isHung.Load() {
		<-request.Context().Done()
		return
	}
	if path.Base(request.URL.Path) == "nodes" {
		f.serveNodeWatch(writer, request)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch name := path.Base(request.URL.Path); {
	case f.retryAfter != "":
		f.throttledCount.Add(1)
		writer.Header().Set("Retry-After", f.retryAfter)
		writer.WriteHeader(http.StatusTooManyRequests)
	case strings.Contains(request.URL.Path, "/nodes/"):
		fmt.Fprint(writer, f.node)
	case strings.Contains(request.URL.Path, "/daemonsets/"):
		fmt.Fprintf(writer, `{"status": {"desiredNumberScheduled": %d}}`, len(f.podStates))
	case name == "networkpolicies":
		fmt.Fprintf(writer, `{"items": [%s]}`, f.networkPolicies)
	case name == "servicecidrs":
		fmt.Fprintf(writer, `{"items": [{"spec": {"cidrs": [%q]}}]}`, f.serviceCIDR)
	case name == "endpointslices" && request.FormValue("continue") == "":
		fmt.Fprint(writer, `{"metadata": {"continue": "second"}, "items": [{"endpoints": [{"addresses": ["::1"], "conditions": {"ready": true}}]}]}`)
	case name == "endpointslices":
		fmt.Fprint(writer, `{"items": [{"endpoints": [{}`)
		for index, state := range slices.Backward(f.podStates) {
			if state != "Pending" {
				fmt.Fprintf(writer, `, {"addresses": [%q], "conditions": {"ready": %t}}`, f.getNodeAddress(index+1), state == "Ready")
			}
		}
		fmt.Fprint(writer, "]}]}")
	case name == "pods" && request.FormValue("fieldSelector") == "":
		fmt.Fprintf(writer, `{"items": [%s]}`, strings.Trim(f.pods+","+f.podsOfOtherNodes, ","))
	case name == "pods":
		fmt.Fprintf(writer, `{"items": [%s]}`, f.pods)
	case name == recordName && request.Method == http.MethodPatch && f.refusesRecord:
		writer.WriteHeader(http.StatusServiceUnavailable)
	case name == backupName && request.Method == http.MethodPatch && f.forbidsBackup:
		writer.WriteHeader(http.StatusForbidden)
	case name == backupName && request.Method == http.MethodPatch:
		var applied kubeapi.DataObject
		_ = json.NewDecoder(request.Body).Decode(&applied)
		if f.data[name] == nil {
			writer.WriteHeader(http.StatusCreated)
		}
		f.data[name] = applied.Data
		_ = json.NewEncoder(writer).Encode(applied)
	case name == "ringlet-key" && f.forbidsSecret:
		writer.WriteHeader(http.StatusForbidden)
	case f.data[name] == nil:
		writer.WriteHeader(http.StatusNotFound)
	default:
		var current kubeapi.DataObject
		if request.Method == http.MethodPatch {
			_ = json.NewDecoder(request.Body).Decode(&current)
			if version := current.Metadata.ResourceVersion; version != "" && version != strconv.Itoa(f.version) {
				writer.WriteHeader(http.StatusConflict)
				return
			}
			maps.Copy(f.data[name], current.Data)
			f.version++
		}
		current.Data, current.Metadata.ResourceVersion = f.data[name], strconv.Itoa(f.version)
		current.Metadata.UID = types.UID(fmt.Sprint(name, "-", f.secretCount))
		_ = json.NewEncoder(writer).Encode(current)
	}
}

// newOptions returns the options of node 1, and its client of fake.
func newOptions(t *testing.T, fake *fakeAPIServer) (*options, *kubeapi.Client) {
	server := httptest.NewServer(fake)
	t.Cleanup(server.Close)
	directory := t.TempDir()
	claims := fmt.Appendf(nil, `{"kubernetes.io": {"serviceaccount": {"uid": "uid-%d"}}}`, fake.installationCount)
	require.NoError(t, os.WriteFile(directory+"/token", []byte("header."+base64.RawURLEncoding.EncodeToString(claims)+".signature"), 0o600))
	values := &options{
		nodeName: "n1", hostIP: fake.getNodeAddress(1), siteLabel: "zone", peerPort: "16790", metricsPort: "0", dataDirectory: directory,
		recordName: recordName, keySecretName: "ringlet-key", generatesKey: true, dryRunTimeout: supervisor.LivenessTimeout,
	}
	apiClient, err := kubeapi.NewClient(&rest.Config{Host: server.URL, BearerTokenFile: directory + "/token", QPS: -1}, "kube-system")
	require.NoError(t, err)
	return values, apiClient
}

func createAgent(t *testing.T, values *options, server *kubeapi.Client, handler slog.Handler) *agent {
	local, err := newAgent(values, server, slog.New(handler))
	require.NoError(t, err)
	t.Cleanup(func() { _ = local.keys.file.Close() })
	return local
}

// newIdleAgent returns an agent of node 1 that does not run.
func newIdleAgent(t *testing.T, fake *fakeAPIServer) *agent {
	values, server := newOptions(t, fake)
	values.runtimeDirectory = t.TempDir()
	return createAgent(t, values, server, slog.DiscardHandler)
}

func TestOnlyAnUnfoundedClusterHasAFounder(t *testing.T) {
	waiting := api.Status{CIDR: netip.MustParsePrefix("10.32.0.0/16")}
	addPod := func(phase, address string, needsImport bool) func(*fakeAPIServer, *agent) {
		return func(f *fakeAPIServer, a *agent) {
			f.podsOfOtherNodes = fmt.Sprintf(`{"status": {"phase": %q, "podIPs": [{"ip": %q}]}}`, phase, address)
			a.options.needsImport = needsImport
		}
	}
	for name, test := range map[string]struct {
		// The agent is on node 2. A Dead node's pod is Running, but accepts no connection.
		podStates []string
		prepare   func(*fakeAPIServer, *agent)
		// expectedSeeds is nil unless the agent founds the cluster.
		expectedSeeds   []int
		expectedWarning string
	}{
		"first running pod":     {podStates: []string{"Pending", "Running", "Running"}, expectedSeeds: []int{2, 3}},
		"first node is dead":    {podStates: []string{"Dead", "Running", "Running"}, expectedSeeds: []int{2, 3}},
		"a later node is dead":  {podStates: []string{"Pending", "Running", "Dead", "Running", "Running"}, expectedSeeds: []int{2, 4, 5}},
		"another pod is first":  {podStates: []string{"Running", "Running", "Running"}, expectedWarning: ".1 to found the cluster"},
		"most pods are pending": {podStates: []string{"Pending", "Running"}, expectedWarning: "needs 2 daemons, but this node reaches 1"},
		"most nodes are dead":   {podStates: []string{"Dead", "Running", "Dead"}, expectedWarning: "needs 2 daemons, but this node reaches 1"},
		"a pod is ready":        {podStates: []string{"Pending", "Running", "Ready"}, expectedWarning: "a cluster exists"},
		"a pod is in the block": {prepare: addPod("Running", "10.32.0.9", false), expectedWarning: "has an address of 10.32.0.0/16"},
		"that pod is imported":  {prepare: addPod("Running", "10.32.0.9", true), expectedSeeds: []int{2, 3}},
		"that pod has ended":    {prepare: addPod("Succeeded", "10.32.0.9", false), expectedSeeds: []int{2, 3}},
		"a pod is elsewhere":    {prepare: addPod("Running", "10.88.0.9", false), expectedSeeds: []int{2, 3}},
		"recorded cluster":      {prepare: func(f *fakeAPIServer, _ *agent) { f.data[recordName][clusterIDField] = "x" }},
		"missing record":        {prepare: func(f *fakeAPIServer, _ *agent) { delete(f.data, recordName) }, expectedWarning: "404"},
		"previous cluster":      {prepare: func(_ *fakeAPIServer, a *agent) { a.settings.ClusterID = "x" }},
		"configured cluster":    {prepare: func(_ *fakeAPIServer, a *agent) { a.options.clusterID = "x" }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fake := newFakeAPIServer(test.podStates...)
			local := newIdleAgent(t, fake)
			if local.options.hostIP = fake.getNodeAddress(2); test.prepare != nil {
				fake.podStates = []string{"Pending", "Running", "Running"}
				test.prepare(fake, local)
			}
			for index, state := range fake.podStates {
				if state == "Running" {
					listener, err := net.Listen("tcp", local.options.formatPeerEndpoint(fake.getNodeAddress(index+1)))
					require.NoError(t, err)
					defer listener.Close()
				}
			}
			// No daemon runs, so a call of init shows as a warning.
			local.client = client.New("/nonexistent")
			if local.findCluster(t.Context(), waiting) != nil {
				require.NoError(t, local.findCluster(t.Context(), waiting), "the settings must be stable")
			}
			require.Contains(t, local.LastWarning, test.expectedWarning)
			require.Equal(t, test.expectedSeeds != nil, strings.Contains(local.LastWarning, "cannot reach the daemon"), local.LastWarning)
			for index, number := range test.expectedSeeds {
				require.Len(t, local.settings.Seeds, len(test.expectedSeeds))
				require.Equal(t, local.options.formatPeerEndpoint(fake.getNodeAddress(number)), local.settings.Seeds[index])
			}
		})
	}
}

func TestConcurrentAgentsGenerateOneKey(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer()
	var group sync.WaitGroup
	agents := make([]*agent, 20)
	for index := range agents {
		local := newIdleAgent(t, fake)
		agents[index] = local
		group.Go(func() { local.retryUntilSuccess(t.Context(), local.prepareKeys) })
	}
	group.Wait()
	for _, local := range agents {
		keys, err := clusterkey.ReadFile(local.keys.file.GetPath())
		require.NoError(t, err)
		require.Equal(t, fake.data["ringlet-key"][keyField], base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%x\n", keys[0][:])))
	}
}

func TestNoKeyIsGeneratedForAnExistingCluster(t *testing.T) {
	for _, prepare := range []func(*agent){
		func(a *agent) { a.settings.ClusterID = "x" },
		func(a *agent) { a.options.extraSeeds = []string{"192.0.2.1:6790"} },
		func(a *agent) { a.options.generatesKey = false },
	} {
		fake := newFakeAPIServer()
		local := newIdleAgent(t, fake)
		prepare(local)
		require.ErrorContains(t, local.prepareKeys(t.Context()), `the Secret ringlet-key has no "cluster.key"`)
		require.Empty(t, fake.data["ringlet-key"])
	}
}

func TestRetryAfterDelaysTheNextRequest(t *testing.T) {
	fake := newFakeAPIServer()
	fake.retryAfter = "200"
	local := newIdleAgent(t, fake)
	require.ErrorContains(t, local.prepareSettings(t.Context()), "429")
	require.Greater(t, local.backoff.DrawDelay(), 100*time.Second)
}

func TestConcurrentFoundersRecordOneCluster(t *testing.T) {
	fake := newFakeAPIServer("Running")
	var group sync.WaitGroup
	agents, results := make([]*agent, 20), make([]error, 20)
	for index := range agents {
		local := newIdleAgent(t, fake)
		agents[index], local.record.isFounding = local, true
		group.Go(func() {
			// The second attempt follows a lost compare-and-swap.
			for range 2 {
				if results[index] = local.findCluster(t.Context(), api.Status{ClusterID: strconv.Itoa(index)}); results[index] != nil {
					return
				}
			}
		})
	}
	group.Wait()
	for index, local := range agents {
		require.Equal(t, fake.data[recordName][clusterIDField], local.settings.ClusterID)
		require.Equal(t, strconv.Itoa(index) != fake.data[recordName][clusterIDField], errors.Is(results[index], errReset))
	}
}

func TestAClusterThatMayHaveServedIsNeverReset(t *testing.T) {
	for _, allocationCount := range []int{0, 1} {
		fake := newFakeAPIServer("Running")
		fake.data[recordName][clusterIDField] = "recorded"
		local := newIdleAgent(t, fake)
		local.record.isFounding = allocationCount > 0
		require.Equal(t, errRestart, local.findCluster(t.Context(), api.Status{ClusterID: "other", AllocationCount: allocationCount}))
		require.Equal(t, "recorded", local.settings.ClusterID, "the daemon must refuse its state")
		require.Equal(t, "other", local.options.readSettings().ClusterID)
		local.withdrawForeignNode()
		require.Contains(t, local.LastWarning, "belongs to cluster other")
	}
}

func TestSettingsFollowTheNodeAndItsReadyPeers(t *testing.T) {
	fake := newFakeAPIServer("Ready", "Running", "Ready")
	local := newIdleAgent(t, fake)
	require.NoError(t, local.prepareSettings(t.Context()))
	require.Equal(t, settings{Site: "a", Seeds: []string{fake.getNodeAddress(3).String() + ":16790"}, ServiceCIDRs: []string{"10.96.0.0/12"}}, local.settings)

	require.NoError(t, local.options.writeSettings(local.settings))
	fake.node = `{"metadata": {"labels": {"zone": "b"}}}`
	require.NoError(t, local.prepareSettings(t.Context()))
	require.Equal(t, "a", local.settings.Site, "a site is permanent")

	fake.node = `{"spec": {"taints": [{"key": "` + uninitializedTaint + `"}]}}`
	_, err := newIdleAgent(t, fake).discoverSettings(t.Context(), "")
	require.ErrorContains(t, err, "zone is unknown")
}

func TestUninitializedNodeWaitsOnlyForAValueThatItLacks(t *testing.T) {
	for name, test := range map[string]struct{ site, label, machineIDSource, expectedError string }{
		"configured site":    {site: "a"},
		"label of a kubelet": {label: "a"},
		"no site":            {expectedError: "set the value site"},
		"no providerID":      {site: "a", machineIDSource: "providerID", expectedError: "change machineIDSource"},
	} {
		fake := newFakeAPIServer()
		fake.node = fmt.Sprintf(`{"metadata": {"labels": {"zone": %q}}, "spec": {"taints": [{"key": %q}]}}`, test.label, uninitializedTaint)
		local := newIdleAgent(t, fake)
		local.options.site, local.options.machineIDSource = test.site, test.machineIDSource
		if err := local.prepareSettings(t.Context()); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, "a", local.settings.Site, name)
		}
	}
}
