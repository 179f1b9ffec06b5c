package kubernetes

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

const otherClusterID = "0123456789abcdef"

func (f *fakeAPIServer) editObjects(edit func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	edit()
}

func (f *fakeAPIServer) setRecord(id string) {
	f.editObjects(func() { f.data[recordName] = map[string]string{clusterIDField: id} })
}

func (f *fakeAPIServer) getRecordAndKey() (fields [2]string) {
	f.editObjects(func() { fields = [2]string{f.data[recordName][clusterIDField], f.data["ringlet-key"][keyField]} })
	return fields
}

func (n *testNode) mountKey() {
	require.NoError(n.t, os.WriteFile(n.directory+"/cluster.key", []byte(strings.Repeat("cd", 32)), 0o600))
}

func (p *testPod) waitForStatus(t *testing.T, check func(*assert.CollectT, api.Status)) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		status, err := p.getStatus(t.Context())
		require.NoError(collector, err)
		check(collector, status)
	}, time.Minute, 20*time.Millisecond)
}

func (p *testPod) waitUntilItExpectsOtherCluster(t *testing.T) {
	t.Helper()
	p.waitUntilItExpectsCluster(t, otherClusterID)
}

func (p *testPod) waitUntilItExpectsCluster(t *testing.T, clusterID string) {
	t.Helper()
	p.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Contains(t, status.Explanation, clusterID) })
}

func TestPodThatWasCutOffWhileReadyPreventsANewClusterAndANewKey(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	fake.pods = `{"status": {"conditions": [{"type": "Ready", "status": "False"}, {"type": "ContainersReady", "status": "True"}]}}`
	local := newIdleAgent(t, fake)
	local.client = client.New("/nonexistent")
	require.ErrorContains(t, local.prepareKeys(t.Context()), "a cluster exists")
	require.Empty(t, fake.getRecordAndKey())

	listener, err := net.Listen("tcp", local.options.formatPeerEndpoint(local.options.hostIP))
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, local.findCluster(t.Context(), api.Status{}), errRestart)
	require.NoError(t, local.findCluster(t.Context(), api.Status{}))
	require.Contains(t, local.LastWarning, "a cluster exists")
}

func TestTheRecordOverridesASavedClusterID(t *testing.T) {
	fake := newFakeAPIServer()
	fake.setRecord("recorded")
	local := newIdleAgent(t, fake)
	require.NoError(t, local.options.writeSettings(settings{Site: "a", ClusterID: "saved"}))
	require.NoError(t, local.prepareSettings(t.Context()))
	require.Equal(t, "recorded", local.settings.ClusterID)

	fake.retryAfter, local.options.recordFile = "0", t.TempDir()+"/record"
	require.NoError(t, os.WriteFile(local.options.recordFile, []byte("mounted"), 0o600))
	require.NoError(t, local.prepareSettings(t.Context()))
	require.Equal(t, "mounted", local.settings.ClusterID)
}

func TestMemberRestoresEmptiedObjectsAndServesOnlyInTheRecordedCluster(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	node := newTestNode(t, fake, 1, buildExecutables(t))
	running := node.startPod(podSpec{}).waitUntilReady(t)
	expected := fake.getRecordAndKey()
	fake.editObjects(func() { fake.data = map[string]map[string]string{recordName: {}, "ringlet-key": {}} })
	require.Eventually(t, func() bool { return fake.getRecordAndKey() == expected }, time.Minute, 20*time.Millisecond)

	requireWithdrawal := func() {
		running.waitForLog(t, "but --cluster-id is")
		require.NoFileExists(t, running.options.networkConfigFile)
		require.NoFileExists(t, running.options.readyFile)
	}
	fake.setRecord(otherClusterID)
	requireWithdrawal()
	fake.setRecord(expected[0])
	running.waitUntilReady(t).stop()

	fake.setRecord(otherClusterID)
	running = node.startPod(podSpec{})
	requireWithdrawal()
}

func TestLoserOfTheFoundingIsResetAfterARestart(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer("Running")
	fake.refusesRecord = true
	node := newTestNode(t, fake, 1, buildExecutables(t))
	loser := node.startPod(podSpec{})
	loser.waitForLog(t, "founded the cluster")
	loser.stop()
	fake.setRecord(otherClusterID)
	node.startPod(podSpec{}).waitUntilItExpectsOtherCluster(t)
}

func TestClusterIDThatWasNeverJoinedEndsWithItsPod(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.mountKey()
	wrong := node.startPod(podSpec{configure: func(o *options) { o.clusterID = otherClusterID }})
	wrong.waitUntilItExpectsOtherCluster(t)
	require.Eventually(t, func() bool { return wrong.options.readSettings().Site != "" }, time.Minute, 20*time.Millisecond)
	wrong.stop()
	node.startPod(podSpec{}).waitUntilReady(t)
}
