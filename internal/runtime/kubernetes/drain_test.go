package kubernetes

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// serveNodeWatch answers an informer of one Node. It refuses a request for all Nodes.
func (f *fakeAPIServer) serveNodeWatch(writer http.ResponseWriter, request *http.Request) {
	name, isSelected := strings.CutPrefix(request.FormValue("fieldSelector"), "metadata.name=")
	if !isSelected {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	encodeNode := func() string {
		var node corev1.Node
		f.editObjects(func() { _ = json.Unmarshal([]byte(f.node), &node) })
		node.APIVersion, node.Kind, node.Name, node.ResourceVersion = "v1", "Node", name, "1"
		encoded, _ := json.Marshal(node)
		return string(encoded)
	}
	writer.Header().Set("Content-Type", "application/json")
	if request.FormValue("watch") == "" {
		fmt.Fprintf(writer, `{"apiVersion": "v1", "kind": "NodeList", "items": [%s]}`, encodeNode())
		return
	}
	for sentNode := ""; supervisor.SleepFor(request.Context(), supervisor.TickInterval); {
		if node := encodeNode(); node != sentNode {
			sentNode = node
			fmt.Fprintf(writer, `{"type": "MODIFIED", "object": %s}`, node)
			writer.(http.Flusher).Flush()
		}
	}
}

func TestAutoscalerTaintDrainsTheDaemon(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	pod := node.startPod(podSpec{})
	setTaint := func(key string) {
		node.fake.editObjects(func() {
			node.fake.node = fmt.Sprintf(`{"metadata": {"labels": {"zone": "a"}}, "spec": {"taints": [{"key": %q}]}}`, key)
		})
	}
	for _, key := range []string{"ToBeDeletedByClusterAutoscaler", "karpenter.sh/disrupted"} {
		setTaint(key)
		pod.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.True(t, status.IsDrained) })
		// Cluster Autoscaler puts this taint on each unneeded node, long before it decides.
		setTaint("DeletionCandidateOfClusterAutoscaler")
		pod.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.False(t, status.IsDrained) })
	}
	setTaint("karpenter.sh/disrupted")
	pod.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.True(t, status.IsDrainedByAutoscaler) })
	pod.stop()
	setTaint("removed")
	pod = node.startPod(podSpec{})
	pod.waitForStatus(t, func(t *assert.CollectT, status api.Status) {
		assert.True(t, status.ClusterID != "" && !status.IsDrained, "the next pod must cancel the saved drain")
	})

	_, err := client.Post[api.DrainResult](t.Context(), pod.client, api.DrainPath, nil)
	require.NoError(t, err)
	time.Sleep(2 * supervisor.CheckInterval)
	status, err := supervisor.GetStatus(t.Context(), pod.client)
	require.NoError(t, err)
	require.True(t, status.IsDrained, "the agent must not cancel an operator's drain")
}
