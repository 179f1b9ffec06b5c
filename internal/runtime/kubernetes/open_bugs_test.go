package kubernetes

import (
	"errors"
	"testing"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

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
