package kubernetes

import (
	"errors"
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
	knownbug.ExpectFailure(t, "N75", violation, "unknown release of cri-dockerd")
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
	knownbug.ExpectFailure(t, "N228", violation, "the rollback to the original Secret has halted")
}
