package kubernetes

import (
	"os"
	"testing"
	"time"

	"ringlet/internal/runtime/kubernetes/supervisor"

	"github.com/stretchr/testify/require"
)

const backupName = recordName + "-backup"

func (f *fakeAPIServer) waitForBackup(t *testing.T, expectedID string) {
	t.Helper()
	require.Eventually(t, func() (isEqual bool) {
		f.editObjects(func() { isEqual = f.data[backupName][clusterIDField] == expectedID })
		return isEqual
	}, time.Minute, supervisor.TickInterval)
}

// emptyRecordOfStoppedCluster founds a cluster on a node of its own, and returns its ID.
func (n *testNode) emptyRecordOfStoppedCluster(t *testing.T) string {
	n.fake.setRecord("")
	member := newTestNode(t, n.fake, 1, n.executableDirectory)
	member.mountKey()
	member.startPod(podSpec{}).waitUntilReady(t).stop()
	defer n.fake.setRecord("")
	return n.fake.getRecordAndKey()[0]
}

func TestForeignNodeIsRefusedWhileEveryMemberRestarts(t *testing.T) {
	t.Parallel()
	node := newNodeOfEarlierInstallation(t)
	expectedID := node.emptyRecordOfStoppedCluster(t)
	foreign := node.startPod(podSpec{})
	require.False(t, foreign.waitForReadinessOrLog(t, "but --cluster-id is"))
	require.NoFileExists(t, foreign.options.networkConfigFile)
	require.Equal(t, expectedID, node.fake.getRecordAndKey()[0])
}

func TestNewNodeRecordsNoSecondClusterWhileEveryMemberRestarts(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.mountKey()
	expectedID := node.emptyRecordOfStoppedCluster(t)
	added := node.startPod(podSpec{})
	require.Eventually(t, func() bool { return node.fake.getRecordAndKey()[0] != "" }, time.Minute, supervisor.TickInterval)
	require.Equal(t, expectedID, node.fake.getRecordAndKey()[0])
	added.waitUntilItExpectsCluster(t, expectedID)
	require.NoFileExists(t, added.options.networkConfigFile)
}

func TestMemberWritesTheBackupAfterARefusalOrADeletion(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	fake.forbidsBackup = true
	node := newTestNode(t, fake, 1, buildExecutables(t))
	node.mountKey()
	node.startPod(podSpec{}).waitUntilReady(t).stop()
	// With current mounts, only the missing backup causes further requests.
	expectedID, recordFile := fake.getRecordAndKey()[0], node.directory+"/record"
	require.NoError(t, os.WriteFile(recordFile, []byte(expectedID), 0o600))
	node.startPod(podSpec{configure: func(o *options) { o.recordFile = recordFile }}).waitUntilReady(t)
	fake.editObjects(func() { fake.forbidsBackup = false })
	fake.waitForBackup(t, expectedID)
	fake.editObjects(func() { fake.data[recordName], fake.data[backupName] = map[string]string{}, nil })
	require.NoError(t, os.Remove(recordFile))
	fake.waitForBackup(t, expectedID)
}

func TestForeignNodeStaysUnreadyWhileNoPodIsReady(t *testing.T) {
	t.Parallel()
	node := newNodeOfEarlierInstallation(t)
	earlierID := node.fake.getRecordAndKey()[0]
	node.fake.setRecord("")
	foreign := node.startPod(podSpec{})
	require.False(t, foreign.waitForReadinessOrLog(t, "set the value clusterID"))
	foreign.stop()

	added := newTestNode(t, node.fake, 1, node.executableDirectory)
	added.mountKey()
	founder := added.startPod(podSpec{})
	require.False(t, founder.waitForReadinessOrLog(t, "a node has the state of cluster "+earlierID))
	founder.stop()
	require.Empty(t, node.fake.getRecordAndKey()[0])

	node.startPod(podSpec{configure: func(o *options) { o.clusterID = earlierID }}).waitUntilReady(t)
	require.Equal(t, earlierID, node.fake.getRecordAndKey()[0])
}

func TestReinstallationWithTheSameSecretFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.mountKey()
	expectedID := node.emptyRecordOfStoppedCluster(t)
	node.fake.editObjects(func() { node.fake.installationCount++ })
	node.startPod(podSpec{})
	require.Eventually(t, func() bool { return node.fake.getRecordAndKey()[0] != "" }, time.Minute, supervisor.TickInterval)
	require.Equal(t, expectedID, node.fake.getRecordAndKey()[0])
}
