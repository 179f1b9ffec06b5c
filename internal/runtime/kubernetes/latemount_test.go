package kubernetes

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/testing/prerequisite"
)

// startPodBeforeMount moves the node's data directory away, and back after the daemon's first failure.
func (n *testNode) startPodBeforeMount(t *testing.T, revision string) *testPod {
	dataDirectory, disk := n.directory+"/data", n.directory+"/disk"
	require.NoError(t, os.Rename(dataDirectory, disk))
	// The script stands for the mount record.
	started := n.startPod(podSpec{ringletScript: inDryRun + " || [ -e " + dataDirectory + "/state.log ] || exit 9", configure: setRevision(revision)})
	started.waitForLog(t, "the daemon has failed")
	require.NoError(t, os.Rename(disk, dataDirectory))
	return started
}

func newNodeWithSavedRevision(t *testing.T) *testNode {
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.mountKey()
	node.startPod(podSpec{configure: setRevision("1")}).waitUntilReady(t).stop()
	return node
}

func TestForeignNodeIsWithdrawnAfterALateMount(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	node.fake.setRecord(otherClusterID)
	foreign := node.startPodBeforeMount(t, "2")
	require.Eventually(t, func() bool {
		log := readFile(foreign.logPath)
		_, err := os.Stat(foreign.options.networkConfigFile)
		return strings.Contains(log, "no previous pod runs") || (err != nil && strings.Contains(log, "but --cluster-id is"))
	}, time.Minute, supervisor.TickInterval)
	require.NotContains(t, readFile(foreign.logPath), "no previous pod runs")
}

func TestNodeKeepsItsSiteAfterALateMount(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	node.fake.editObjects(func() { node.fake.node = `{"metadata": {"labels": {"zone": "relabelled"}}}` })
	require.True(t, node.startPodBeforeMount(t, "1").waitForReadinessOrLog(t, "relabelled"))
}

func TestNoFallbackRunsInAnotherClusterThanTheRecordedOne(t *testing.T) {
	local := newIdleAgent(t, newFakeAPIServer())
	local.pod.Revision, local.record.recordedID = "2", "recorded"
	for clusterID, mayRun := range map[string]bool{"recorded": true, "earlier": false} {
		require.NoError(t, os.WriteFile(local.options.dataDirectory+"/kubernetes-revision.json", []byte(`{"variables": ["RINGLET_CLUSTER_ID=`+clusterID+`"]}`), 0o600))
		require.Equal(t, mayRun, local.loadFallback() != nil, clusterID)
	}
}

func TestBadUpgradeHaltsAfterTheRuntimeDirectoryWasEmptied(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.startPod(podSpec{}).waitUntilReady(t)
	require.NoError(t, exec.Command("find", previous.options.runtimeDirectory, "-name", "agent*", "-delete").Run())
	previous.waitForLog(t, "emptied")
	node.waitForAllocation()
	node.startPod(podSpec{ringletScript: "exit 9"}).waitForLog(t, "dry run")
	node.waitForAllocation()
}

func TestDeletedPluginIsInstalledAgain(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	pod := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t)).startPod(podSpec{}).waitUntilReady(t)
	path := pod.options.pluginDirectory + "/ringlet-veth"
	require.NoError(t, os.Remove(path))
	require.Eventually(t, func() bool { return nodefs.HasMarker(path) }, 6*supervisor.CheckInterval, 10*time.Millisecond)
}
