package rollout

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"ringlet/internal/runtime/kubernetes/kubeapi"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"
)

func waitForSuccessorOfPreviousPod(ctx context.Context, t *testing.T, server *httptest.Server) {
	client, err := kubeapi.NewClient(&rest.Config{Host: server.URL, QPS: -1}, "kube-system")
	require.NoError(t, err)
	previous := Pod{Name: "previous", NodeName: "n1", Server: client, Logger: slog.New(slog.DiscardHandler)}
	previous.WaitForSuccessor(ctx, func() bool { return false })
}

func TestDeletedPodServesWhileItCannotListItsSuccessor(t *testing.T) {
	t.Parallel()
	const self = `{"metadata": {"name": "previous"}, "spec": {"containers": [{"resources": {"requests": {"cpu": "500m"}}}]}}`
	formatPendingPod := func(nodeName, cpu string) string {
		return fmt.Sprintf(`{"metadata": {"name": "next"}, "spec": {"containers": [{"resources": {"requests": {"cpu": %q}}}],
			"affinity": {"nodeAffinity": {"requiredDuringSchedulingIgnoredDuringExecution":
			{"nodeSelectorTerms": [{"matchFields": [{"key": "metadata.name", "operator": "In", "values": [%q]}]}]}}}}}`, cpu, nodeName)
	}
	for name, test := range map[string]struct {
		// A list of pods is forbidden without a pendingPod.
		pendingPod   string
		keepsServing bool
	}{
		"unschedulable successor":             {pendingPod: formatPendingPod("n1", "500"), keepsServing: true},
		"successor needs this pod's requests": {pendingPod: formatPendingPod("n1", "500m")},
		"unschedulable pod of another node":   {pendingPod: formatPendingPod("n2", "500")},
		"uninstallation":                      {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			checkCount := 0
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				items := test.pendingPod
				if request.FormValue("fieldSelector") == "spec.nodeName=n1" {
					if checkCount++; checkCount > absentSuccessorCheckCount {
						cancel()
					}
					if items != "" {
						items = self
					}
				}
				if items == "" {
					writer.WriteHeader(http.StatusForbidden)
				}
				fmt.Fprintf(writer, `{"items": [%s]}`, items)
			}))
			defer server.Close()
			waitForSuccessorOfPreviousPod(ctx, t, server)
			require.Equal(t, test.keepsServing, ctx.Err() != nil)
		})
	}
}

func TestDeletedPodStopsWhenItsGracePeriodIsShortened(t *testing.T) {
	t.Parallel()
	for deadline, keepsServing := range map[string]bool{"2000-01-01T00:00:00Z": false, "3000-01-01T00:00:00Z": true} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"items": [{"metadata": {"name": "previous", "deletionTimestamp": %q}}, {"metadata": {"name": "next"}}]}`, deadline)
		}))
		t.Cleanup(server.Close)
		ctx, cancel := context.WithTimeout(t.Context(), kubeapi.Timeout)
		waitForSuccessorOfPreviousPod(ctx, t, server)
		require.Equal(t, keepsServing, ctx.Err() != nil, deadline)
		cancel()
	}
}

// A starting API server answers 403 until it has read the RoleBindings.
func TestDeletedPodStopsOnlyAfterALastingDenial(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// The requests after the first one are forbidden, up to deniedCount.
		deniedCount  int
		keepsServing bool
	}{
		"restart of the API server": {deniedCount: 2 * absentSuccessorCheckCount, keepsServing: true},
		"uninstallation":            {deniedCount: math.MaxInt},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			var requestCount atomic.Int64
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				if index := int(requestCount.Add(1)) - 1; index > test.deniedCount {
					cancel()
				} else if index > 0 {
					writer.WriteHeader(http.StatusForbidden)
				}
				fmt.Fprint(writer, `{"items": [{"metadata": {"name": "next"}}]}`)
			}))
			defer server.Close()
			waitForSuccessorOfPreviousPod(ctx, t, server)
			require.Equal(t, test.keepsServing, ctx.Err() != nil)
		})
	}
}

func TestDeletedPodServesWhileANewSelectorMatchesNoNode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rack, status string
		keepsServing bool
	}{
		"mistyped selector":                {"mistyped", `{"observedGeneration": 2}`, true},
		"nodes are not counted yet":        {"mistyped", `{"observedGeneration": 1, "desiredNumberScheduled": 3}`, true},
		"selector matches other nodes":     {"b", `{"observedGeneration": 2, "desiredNumberScheduled": 1}`, false},
		"the last node has lost its label": {"a", `{"observedGeneration": 2}`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var checkCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.FormValue("fieldSelector") == "spec.nodeName=n1" && checkCount.Add(1) > absentSuccessorCheckCount {
					cancel()
				}
				// The reply serves as the list of pods and as the DaemonSet.
				fmt.Fprintf(writer, `{"items": [{"metadata": {"name": "previous"}, "spec": {"nodeSelector": {"rack": "a"}}}],
					"metadata": {"generation": 2}, "spec": {"template": {"spec": {"nodeSelector": {"rack": %q}}}}, "status": %s}`, test.rack, test.status)
			}))
			defer server.Close()
			waitForSuccessorOfPreviousPod(ctx, t, server)
			require.Equal(t, test.keepsServing, ctx.Err() != nil)
		})
	}
}
