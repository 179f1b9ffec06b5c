package kubernetes

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
)

func formatReadyPod(nodeName, revision, secretName string) string {
	return fmt.Sprintf(`{"metadata": {"labels": {"controller-revision-hash": %q}}, "status": {"conditions": [{"type": "Ready", "status": "True"}]},
		"spec": {"nodeName": %q, "containers": [{"args": ["--peer-port=16790", "--metrics-port=0", "--key-secret=%s"],
		"env": [{"name": "NODE_NAME"}, {"name": "RINGLET_REUSE_DELAY", "value": "7s"}]}]}}`, revision, nodeName, secretName)
}

// removeSavedRevision leaves the files that an agent of commit a80d4a5 writes.
func (p *testPod) removeSavedRevision(t *testing.T) {
	p.stop()
	require.NoError(t, os.Remove(p.options.getSavedRevisionPath()))
}

func newNodeOfEarlierRelease(t *testing.T) *testNode {
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.startPod(podSpec{configure: setRevision("1")}).waitUntilReady(t).removeSavedRevision(t)
	return node
}

func TestFirstUpgradeHasAFallbackAfterAReboot(t *testing.T) {
	t.Parallel()
	node := newNodeOfEarlierRelease(t)
	node.fake.editObjects(func() {
		node.fake.podsOfOtherNodes = formatReadyPod("n2", "2", "other-key") + "," + formatReadyPod("n3", "1", "ringlet-key")
	})
	next := node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("2")})
	node.waitForAllocation()
	require.NoFileExists(t, next.options.readyFile)
	require.Equal(t, "1", next.options.loadRevision().Revision)
	require.Contains(t, next.options.loadRevision().Variables, "RINGLET_REUSE_DELAY=7s")
}

func formatControllerRevision(number int, revisionArgument string) string {
	return fmt.Sprintf(`{"metadata": {"labels": {"controller-revision-hash": "%[1]d"}}, "revision": %[1]d, "data": {"spec": {"template": {"spec": {"containers": [
		{"args": ["--peer-port=16790", "--metrics-port=0", %[2]q], "env": [{"name": "RINGLET_REUSE_DELAY", "value": "%[1]ds"}]}]}}}}}`, number, revisionArgument)
}

// The node is the only one, so no other pod has the previous settings.
func TestFirstUpgradeOfASingleNodeHasAFallbackAfterAReboot(t *testing.T) {
	t.Parallel()
	for name, retryAfter := range map[string]string{"API server answers": "", "API server answers late": "0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newNodeOfEarlierRelease(t)
			node.mountKey()
			node.fake.editObjects(func() {
				node.fake.retryAfter = retryAfter
				node.fake.controllerRevisions = []string{formatControllerRevision(1, ""), formatControllerRevision(2, ""),
					formatControllerRevision(3, "--revision=$(POD_REVISION)"), formatControllerRevision(4, "--revision=$(POD_REVISION)")}
			})
			next := node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("4")})
			next.waitForLog(t, "the daemon has failed")
			node.fake.editObjects(func() { node.fake.retryAfter = "" })
			node.waitForAllocation()
			require.NoFileExists(t, next.options.readyFile)
			require.Contains(t, next.options.loadRevision().Variables, "RINGLET_REUSE_DELAY=2s")
		})
	}
}

func TestCorrectedKeyIsAcceptedAfterRebootsDuringTheFirstUpgrade(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 3)
	nodes[0].fake.editObjects(func() { nodes[0].fake.podsOfOtherNodes = formatReadyPod("n3", "1", "ringlet-key") })
	for index := range 2 {
		pods[index].removeSavedRevision(t)
		pods[index] = nodes[index].startPod(newWrongKeySpec(t))
	}
	pods[0].waitForNeighbor(t)
	corrected := nodes[0].startPod(podSpec{})
	require.True(t, corrected.waitForReadinessOrLog(t, "do not match"))
	corrected.waitForNeighbor(t)
}
