package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

func TestDeletedPodServesWhileItCannotListItsSuccessor(t *testing.T) {
	t.Parallel()
	for name, listPods := range map[string]http.HandlerFunc{
		"unschedulable successor": func(writer http.ResponseWriter, request *http.Request) {
			pending := `{"metadata": {"name": "next"}, "spec": {"affinity": {"nodeAffinity": {"requiredDuringSchedulingIgnoredDuringExecution":
				{"nodeSelectorTerms": [{"matchFields": [{"key": "metadata.name", "operator": "In", "values": ["n1"]}]}]}}}}}`
			if request.FormValue("fieldSelector") == "spec.nodeName=n1" {
				pending = ""
			}
			fmt.Fprintf(writer, `{"items": [%s]}`, pending)
		},
		"role of an older chart": func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1) > 2*absentSuccessorCheckCount {
					cancel()
				}
				listPods(writer, request)
			}))
			defer server.Close()
			local := newAgent(t, newFakeAPIServer())
			local.server.url, local.options.podName = server.URL, "previous"
			var violation error
			if local.waitForSuccessor(ctx, local.server); ctx.Err() == nil {
				violation = errors.New("the deleted pod stopped without a ready successor")
			}
			knownbug.ExpectFailure(t, "N227", violation)
		})
	}
}

func TestFirstUpgradeHasAFallbackAfterAReboot(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.startPod(podSpec{configure: func(o *options) { o.commandDirectory = o.pluginDirectory }}).waitUntilReady(t)
	previous.stop()
	// An agent of commit a80d4a5 does not write this file.
	require.NoError(t, os.Remove(previous.options.getSavedRevisionPath()))
	next := node.startPod(podSpec{ringletScript: "exit 9", configure: func(o *options) { o.revision, o.commandDirectory = "2", o.pluginDirectory }})
	hasFallback := func() bool { return strings.Contains(readFile(next.logPath), "no previous pod runs") }
	require.Eventually(t, func() bool {
		return hasFallback() || strings.Count(readFile(next.logPath), "the daemon has failed") > 1
	}, time.Minute, tickInterval)
	var violation error
	if !hasFallback() {
		violation = errors.New("the pod restarts its failing daemon instead of running the previous one")
	}
	knownbug.ExpectFailure(t, "N227", violation)
}

func TestCNIVersionThatAChainedPluginLacksHaltsTheRollout(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	plugin := "#!/bin/sh\n" + `echo '{"cniVersion": "0.4.0", "supportedVersions": ["0.4.0"]}'`
	require.NoError(t, os.WriteFile(node.directory+"/plugins/bandwidth", []byte(plugin), 0o700))
	node.startPod(podSpec{configure: editNetworkConfig("1.0.0", "0.4.0")}).waitUntilReady(t)
	next := node.startPod(podSpec{})
	var violation error
	require.Eventually(t, func() bool {
		if _, err := os.Stat(next.options.readyFile); err == nil {
			violation = errors.New("the pod is ready with cniVersion 1.0.0, which the plugin bandwidth lacks")
		}
		return violation != nil || strings.Contains(readFile(next.logPath), "the rollout halts")
	}, 2*time.Minute, tickInterval)
	knownbug.ExpectFailure(t, "N75", violation)
}

// The second pod stands for a member whose container has just restarted.
func TestForeignNodeStaysUnreadyWhileNoPodIsReady(t *testing.T) {
	t.Parallel()
	node := newNodeOfEarlierInstallation(t)
	node.fake.setRecord("")
	node.fake.editObjects(func() { node.fake.podStates = []string{"Running", "Running"} })
	var violation error
	if node.startPod(podSpec{}).waitForReadinessOrLog(t, "waiting for a ready pod") {
		violation = errors.New("the node has recorded the cluster of an earlier installation")
	}
	knownbug.ExpectFailure(t, "N226", violation)
}

func TestBlockAddWithoutAnAgentRefusesANewServiceCIDR(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t)
	require.NoError(t, os.Remove(api.GetServiceCIDRSocketPath(node.directory+"/run")))
	// The throttling extends the time until the agent's next read.
	node.fake.editObjects(func() { node.fake.serviceCIDR, node.fake.retryAfter = "203.0.113.0/24", "200" })
	var violation error
	if runToCompletion(exec.Command(node.executableDirectory+"/ringlet", "block", "add", "203.0.113.0/24", "--runtime-dir", node.directory+"/run")) == nil {
		violation = errors.New("block add accepted the ServiceCIDR 203.0.113.0/24")
	}
	knownbug.ExpectFailure(t, "N133", violation)
}
