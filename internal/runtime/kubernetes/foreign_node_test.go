package kubernetes

import (
	"os"
	"strings"
	"testing"
	"time"

	"ringlet/internal/runtime/kubernetes/supervisor"

	"github.com/stretchr/testify/require"
)

func TestRefusedNodeStaysRefusedWhileTheRecordIsEmpty(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	node := newTestNode(t, fake, 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t).stop()
	joinedID := fake.getRecordAndKey()[0]
	for _, recordedID := range []string{otherClusterID, "", ""} {
		fake.setRecord(recordedID)
		refused := node.startPod(podSpec{})
		refused.waitForLog(t, "but --cluster-id is")
		refused.stop()
		require.NoFileExists(t, refused.options.networkConfigFile)
		require.Equal(t, recordedID, fake.getRecordAndKey()[0])
	}
	fake.setRecord(joinedID)
	accepted := node.startPod(podSpec{}).waitUntilReady(t)
	require.Empty(t, accepted.options.readSettings().ConflictingID)
}

func TestStartingNodeWaitsForReadyPodsToRestoreTheRecord(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	node := newTestNode(t, fake, 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t).stop()
	fake.setRecord("")
	fake.editObjects(func() { fake.podStates = []string{"Running", "Ready"} })
	foreign := node.startPod(podSpec{})
	foreign.waitForLog(t, "waiting for a ready pod to restore")
	require.Empty(t, fake.getRecordAndKey()[0])
	fake.setRecord(otherClusterID)
	foreign.waitForLog(t, "but --cluster-id is")
	foreign.stop()
	require.False(t, foreign.pod.HasBeenReady)
}

func TestNodeOfAnotherInstallationWaitsWhileTheRecordIsDeleted(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	node := newTestNode(t, fake, 1, buildExecutables(t))
	node.startPod(podSpec{}).waitUntilReady(t).stop()
	joinedID := fake.getRecordAndKey()[0]
	deleteRecord := func() { fake.data[recordName], fake.podStates = nil, []string{"Running", "Ready"} }
	fake.editObjects(deleteRecord)
	node.startPod(podSpec{}).waitUntilReady(t).stop()

	fake.editObjects(func() { fake.installationCount++ })
	for range 2 {
		foreign := node.startPod(podSpec{})
		foreign.waitForLog(t, "predates this installation")
		foreign.stop()
		require.False(t, foreign.pod.HasBeenReady)
	}
	confirmed := node.startPod(podSpec{})
	confirmed.waitForLog(t, "predates this installation")
	fake.editObjects(func() { fake.data[recordName] = map[string]string{clusterIDField: joinedID} })
	confirmed.waitUntilReady(t).stop()
	fake.editObjects(deleteRecord)
	node.startPod(podSpec{}).waitUntilReady(t)
}

const servingPod = `{"metadata": {"name": "other"}, "status": {"conditions": [{"type": "ContainersReady", "status": "True"}]}}`

func newNodeOfEarlierInstallation(t *testing.T) *testNode {
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.mountKey()
	node.startPod(podSpec{}).waitUntilReady(t).stop()
	node.fake.editObjects(func() { node.fake.installationCount++; node.fake.secretCount++ })
	return node
}

// waitForReadinessOrLog reports whether the pod became ready before it logged message.
func (p *testPod) waitForReadinessOrLog(t *testing.T, message string) (isReady bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		_, err := os.Stat(p.options.readyFile)
		isReady = err == nil
		return isReady || strings.Contains(readFile(p.logPath), message)
	}, 2*time.Minute, 20*time.Millisecond)
	return isReady
}

func TestForeignNodeStaysUnreadyWithoutARecord(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*testing.T, *testNode){
		"state without an installation": func(t *testing.T, node *testNode) {
			nodeOptions := &options{dataDirectory: node.directory + "/data"}
			saved := nodeOptions.readSettings()
			saved.InstallationID = ""
			require.NoError(t, nodeOptions.writeSettings(saved))
			node.fake.data[recordName], node.fake.podStates = nil, []string{"Running", "Ready"}
		},
		"API server does not answer": func(_ *testing.T, node *testNode) { node.fake.retryAfter = "0" },
		"members are cut off": func(_ *testing.T, node *testNode) {
			node.fake.data[recordName], node.fake.podsOfOtherNodes = map[string]string{}, servingPod
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newNodeOfEarlierInstallation(t)
			node.fake.editObjects(func() { prepare(t, node) })
			foreign := node.startPod(podSpec{})
			require.False(t, foreign.waitForReadinessOrLog(t, "waiting for a ready pod"))
			node.fake.setRecord(otherClusterID)
			node.fake.editObjects(func() { node.fake.retryAfter = "" })
			foreign.waitForLog(t, "but --cluster-id is")
			foreign.stop()
			require.False(t, foreign.pod.HasBeenReady)
		})
	}
}

func TestConfirmedNodeStartsWithoutTheRecordAndTheAPIServer(t *testing.T) {
	t.Parallel()
	node := newNodeOfEarlierInstallation(t)
	node.startPod(podSpec{}).waitUntilReady(t).stop()
	node.fake.editObjects(func() { node.fake.retryAfter = "0" })
	node.startPod(podSpec{}).waitUntilReady(t)
}

// startPodWithClusterID starts a pod of a new revision whose --cluster-id differs from the node's cluster.
func (n *testNode) startPodWithClusterID() *testPod {
	return n.startPod(podSpec{configure: func(o *options) { o.revision, o.clusterID = "2", otherClusterID }})
}

func TestForeignNodeObeysTheClusterIDValueWithoutARecord(t *testing.T) {
	t.Parallel()
	for name, record := range map[string]map[string]string{"deleted record": nil, "empty record": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newNodeWithSavedRevision(t)
			node.fake.editObjects(func() { node.fake.installationCount++; node.fake.secretCount++; node.fake.data[recordName] = record })
			foreign := node.startPodWithClusterID()
			require.Eventually(t, func() bool {
				log := readFile(foreign.logPath)
				return strings.Contains(log, "no previous pod runs") || strings.Count(log, "the daemon has failed") > 1
			}, time.Minute, supervisor.TickInterval)
			foreign.stop()
			require.Empty(t, node.fake.getRecordAndKey()[0])
			require.NotContains(t, readFile(foreign.logPath), "no previous pod runs")
			require.Contains(t, readFile(foreign.logPath), "but --cluster-id is")
		})
	}
}

func TestMemberRunsTheFallbackDespiteAWrongClusterIDValue(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	node.fake.editObjects(func() { node.fake.data[recordName] = nil })
	node.startPodWithClusterID().waitForLog(t, "no previous pod runs")
	node.waitForAllocation()
}
