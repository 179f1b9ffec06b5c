package kubernetes

import (
	"testing"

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
	require.Empty(t, accepted.options.loadSettings().ConflictingID)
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
	require.False(t, foreign.hasBeenReady)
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
		require.False(t, foreign.hasBeenReady)
	}
	confirmed := node.startPod(podSpec{})
	confirmed.waitForLog(t, "predates this installation")
	fake.editObjects(func() { fake.data[recordName] = map[string]string{clusterIDField: joinedID} })
	confirmed.waitUntilReady(t).stop()
	fake.editObjects(deleteRecord)
	node.startPod(podSpec{}).waitUntilReady(t)
}
