package pools

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/cni/plugin"
	"ringlet/internal/runtime/kubernetes/kubeapi"
)

const waitTimeout, pollInterval = 30 * time.Second, 10 * time.Millisecond

// objects is the state of a testNode's API server and daemon.
type objects struct {
	// annotations has each namespace's, and declarations is "" if the ConfigMap is absent.
	annotations  map[string]string
	declarations string
	// isDown fails each request to the API server, and isHung leaves it unanswered.
	isDown, isHung bool
	// readCount counts the requests for one namespace, except those of probeServer.
	readCount int
	// afterConfigMapRead, if not nil, edits the objects between a read of the ConfigMap and its reply.
	afterConfigMapRead func(*objects)

	status      api.Status
	allocations []api.Allocation
	// additions has the requests of `pool add`, which stay unanswered. waitingCount counts those whose caller waits.
	additions    []api.PoolAddition
	waitingCount int
}

// testNode has the real plugin and a Service, with a fake daemon and API server. Its watches send no event, so the
// view stays as it was at the start of the Service.
type testNode struct {
	t      *testing.T
	config Config
	server *httptest.Server
	*Service
	stop func()

	mutex   sync.Mutex
	objects objects
}

func formatDeclaration(name string, namespaces ...string) string {
	text, _ := json.Marshal([]map[string]any{{"name": name, "cidrs": []string{"10.32.1.0/24"}, "namespaces": namespaces}})
	return string(text)
}

func startNode(t *testing.T, initial objects) *testNode {
	t.Parallel()
	// The path of t.TempDir is too long for a socket.
	directory, err := os.MkdirTemp("", "pools")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	n := &testNode{t: t, objects: initial}
	n.objects.status.State = "serving"
	n.server = httptest.NewServer(http.HandlerFunc(n.serveKubernetes))
	t.Cleanup(n.server.Close)
	listener, err := net.Listen("unix", api.GetSocketPath(directory))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() { _ = http.Serve(listener, http.HandlerFunc(n.serveDaemon)) }()
	server, err := kubeapi.NewClient(&rest.Config{Host: n.server.URL, QPS: -1}, "kube-system")
	require.NoError(t, err)
	n.config = Config{
		Server: server, ConfigMapName: "ringlet-pools", Daemon: client.New(directory), Logger: slog.New(slog.DiscardHandler),
		DataDirectory: directory, RuntimeDirectory: directory, ResultDirectory: directory,
	}
	n.startAgent()
	t.Cleanup(func() { n.stop() })
	n.waitForView(func(state *viewState) bool {
		return state.isWatchOpen && (len(state.declarations) > 0) == strings.Contains(initial.declarations, "name")
	})
	return n
}

func (n *testNode) startAgent() {
	ctx, cancel := context.WithCancel(n.t.Context())
	n.Service = StartService(ctx, n.config)
	stopServing, err := n.Serve(ctx)
	require.NoError(n.t, err)
	n.stop = func() {
		stopServing()
		cancel()
	}
}

func (n *testNode) editObjects(edit func(*objects)) objects {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edit(&n.objects)
	return n.objects
}

func (n *testNode) getObjects() objects { return n.editObjects(func(*objects) {}) }

func (n *testNode) waitForView(condition func(*viewState) bool) {
	n.t.Helper()
	require.Eventually(n.t, func() (isMet bool) {
		n.view.inspect(func(state *viewState) { isMet = condition(state) })
		return isMet
	}, waitTimeout, pollInterval)
}

// stopServer ends the watches, and applies edit.
func (n *testNode) stopServer(edit func(*objects)) {
	n.editObjects(edit)
	n.server.CloseClientConnections()
	n.waitForView(func(state *viewState) bool { return !state.isWatchOpen })
}

func (n *testNode) serveKubernetes(writer http.ResponseWriter, request *http.Request) {
	name, isNamespaceRead := path.Base(request.URL.Path), strings.HasSuffix(path.Dir(request.URL.Path), "/namespaces")
	current := n.editObjects(func(o *objects) {
		if isNamespaceRead && name != "default" {
			o.readCount++
		}
	})
	formatNamespace := func(name string) string {
		return fmt.Sprintf(`{"metadata": {"name": %q, "annotations": {"ringlet/pool": %q}}}`, name, current.annotations[name])
	}
	configMap := fmt.Sprintf(`{"metadata": {"name": "ringlet-pools"}, "data": {"pools.json": %q}}`, current.declarations)
	_, hasNamespace := current.annotations[name]
	writer.Header().Set("Content-Type", "application/json")
	switch {
	case current.isHung:
		<-request.Context().Done()
	case current.isDown:
		writer.WriteHeader(http.StatusServiceUnavailable)
	case request.FormValue("watch") != "":
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	case name == "namespaces":
		var items []string
		for name := range current.annotations {
			items = append(items, formatNamespace(name))
		}
		fmt.Fprintf(writer, `{"kind": "NamespaceList", "apiVersion": "v1", "items": [%s]}`, strings.Join(items, ","))
	case name == "configmaps":
		fmt.Fprintf(writer, `{"kind": "ConfigMapList", "apiVersion": "v1", "items": [%s]}`, configMap)
	case isNamespaceRead && hasNamespace:
		fmt.Fprint(writer, formatNamespace(name))
	case name == "ringlet-pools" && current.declarations != "":
		if current.afterConfigMapRead != nil {
			n.editObjects(current.afterConfigMapRead)
		}
		fmt.Fprint(writer, configMap)
	default:
		writer.WriteHeader(http.StatusNotFound)
		fmt.Fprint(writer, `{"kind": "Status", "apiVersion": "v1", "status": "Failure", "code": 404, "reason": "NotFound"}`)
	}
}

// serveDaemon answers an allocation with the name of its pool as the gateway, which the plugin passes on.
func (n *testNode) serveDaemon(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case api.StatusPath:
		_ = json.NewEncoder(writer).Encode(n.getObjects().status)
	case api.AllocationsPath:
		_ = json.NewEncoder(writer).Encode(api.AllocationList{Allocations: n.getObjects().allocations})
	case api.PoolAddPath:
		var addition api.PoolAddition
		_ = json.NewDecoder(request.Body).Decode(&addition)
		n.editObjects(func(o *objects) { o.additions, o.waitingCount = append(o.additions, addition), o.waitingCount+1 })
		<-request.Context().Done()
		n.editObjects(func(o *objects) { o.waitingCount-- })
	default:
		var body struct{ Pool string }
		_ = json.NewDecoder(request.Body).Decode(&body)
		fmt.Fprintf(writer, `{"address": "10.32.0.9", "prefix_length": 12, "gateway": "pool:%s"}`, body.Pool)
	}
}

// startPod runs an ADD for the pod "web" with uid. It returns "pool:NAME", or the message of the error.
func (n *testNode) startPod(namespace, uid, annotation string) string {
	config := fmt.Sprintf(`{"cniVersion": "1.0.0", "name": "pods", "ipam": {"type": "ringlet-ipam", "runtimeDir": %q, "poolsFromAgent": true},
		"runtimeConfig": {"io.kubernetes.cri.pod-annotations": {"ringlet/pool": %q}}}`, n.config.RuntimeDirectory, annotation)
	variables := map[string]string{
		"CNI_COMMAND": "ADD", "CNI_CONTAINERID": "sandbox", "CNI_IFNAME": "eth0", "CNI_NETNS": os.DevNull,
		"CNI_ARGS": "IgnoreUnknown=1;K8S_POD_NAME=web;K8S_POD_NAMESPACE=" + namespace + ";K8S_POD_UID=" + uid,
	}
	var output strings.Builder
	plugin.RunIPAM(func(name string) string { return variables[name] }, strings.NewReader(config), &output)
	var result struct {
		Msg string
		IPs []struct{ Gateway string }
	}
	require.NoError(n.t, json.Unmarshal([]byte(output.String()), &result))
	if len(result.IPs) > 0 {
		return result.IPs[0].Gateway
	}
	return result.Msg
}
