package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

func TestCNIVersionThatAnotherRuntimeLacksHaltsTheRollout(t *testing.T) {
	values := options{networkConfigFile: "10-ringlet.conflist", networkConfig: `{"cniVersion": "1.1.0"}`}
	var violation error
	// The Node names the release of Docker, and not that of cri-dockerd, which runs the plugins and may predate CNI 1.1.0.
	if values.checkRuntimeSupport("docker://20.10.24") == nil {
		violation = errors.New("cniVersion 1.1.0 is accepted for an unknown release of cri-dockerd")
	}
	knownbug.ExpectFailure(t, "N75", violation)
}

func TestRollbackRestoresTheKeyAfterEveryNodeHasRebooted(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 2)
	for index := range pods {
		pods[index].stop()
		pods[index] = nodes[index].startPod(newWrongKeySpec(t))
	}
	pods[0].waitForNeighbor(t)
	restored := nodes[0].startPod(podSpec{})
	var violation error
	if !restored.waitForReadinessOrLog(t, "this one reaches none") {
		violation = errors.New("the rollback to the original Secret has halted")
		nodes[0].waitForAllocation()
	}
	knownbug.ExpectFailure(t, "N228", violation)
}

// The second pod stands for a restarting member of commit a80d4a5, which writes no backup of the record.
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

// If a tool prunes every object of this chart, only the role of commit a80d4a5's chart remains. It reads no pods, and an EndpointSlice has no deletionTimestamp.
func TestDeletedPodStopsAtItsDeadlineAfterARollback(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	checkCount := 0
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path.Base(request.URL.Path) != "endpointslices" {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		if checkCount++; checkCount > absentSuccessorCheckCount {
			cancel()
		}
		fmt.Fprint(writer, `{"items": [{"endpoints": [{"nodeName": "n1", "targetRef": {"name": "previous"}, "conditions": {"terminating": true}},
			{"nodeName": "n1", "targetRef": {"name": "next"}}]}]}`)
	}))
	defer server.Close()
	local := newAgent(t, newFakeAPIServer())
	local.server.url, local.options.podName = server.URL, "previous"
	local.waitForSuccessor(ctx, local.server)
	var violation error
	if ctx.Err() != nil {
		violation = errors.New("the pod keeps serving after `kubectl delete pod --now`")
	}
	knownbug.ExpectFailure(t, "N261", violation)
}
