package kubernetes

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

func TestUnresponsiveDaemonFailsOnlyAfterItsTimeout(t *testing.T) {
	local := newIdleAgent(t, newFakeAPIServer())
	local.client, local.options.readyFile = client.New(t.TempDir()), filepath.Join(t.TempDir(), "ready")
	require.NoError(t, local.setReadiness(true))
	unexpired, expired := time.Now().Add(time.Hour), time.Now().Add(-2*supervisor.LivenessTimeout)

	checkSilentDaemon := func(state supervisor.Daemon) error { return local.checkDaemon(t.Context(), &daemon{Daemon: state}) }

	local.pod.PreviousStatus.State, local.pod.PreviousStatus.NeighborCount = "serving", 1
	require.NoError(t, checkSilentDaemon(supervisor.Daemon{StartTime: unexpired}))
	require.ErrorContains(t, checkSilentDaemon(supervisor.Daemon{StartTime: expired}), "does not answer")

	local.pod.PreviousStatus = api.Status{}
	require.NoError(t, checkSilentDaemon(supervisor.Daemon{AnswerTime: unexpired}))
	require.FileExists(t, local.options.readyFile)
	require.ErrorContains(t, checkSilentDaemon(supervisor.Daemon{AnswerTime: expired}), "no answer for")
	require.NoFileExists(t, local.options.readyFile)
}

func TestOnlyANewNonemptySecretReplacesTheKeys(t *testing.T) {
	local := newIdleAgent(t, newFakeAPIServer())
	local.options.keyFile = filepath.Join(t.TempDir(), "key")
	previous, next := strings.Repeat("01", 32), strings.Repeat("02", 32)
	for _, step := range []struct {
		mounted, expected string
		isChanged         bool
	}{{previous, previous, true}, {previous, previous, false}, {"", previous, false}, {"malformed", previous, false}, {next, next, true}} {
		require.NoError(t, os.WriteFile(local.options.keyFile, []byte(step.mounted), 0o600))
		require.Equal(t, step.isChanged, local.keys.copyMountedKeys())
		require.Equal(t, step.expected, string(local.keys.file.Contents))
	}
}

func TestSavedSettingsApplyWithoutTheAPIServerButValuesOverrideThem(t *testing.T) {
	fake := newFakeAPIServer()
	fake.retryAfter = "0"
	local := newIdleAgent(t, fake)
	require.Error(t, local.prepareSettings(t.Context()))
	require.NoError(t, local.options.writeSettings(settings{Site: "saved", ClusterID: "1"}))
	require.NoError(t, local.prepareSettings(t.Context()))
	require.Equal(t, settings{Site: "saved", ClusterID: "1"}, local.settings)
	local.options.site, local.options.clusterID = "configured", "2"
	require.NoError(t, local.prepareSettings(t.Context()))
	require.Equal(t, settings{Site: "configured", ClusterID: "2"}, local.settings)
}

func TestPodIsNotReadyWhileAnotherDaemonAnswers(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.startPod(podSpec{}).waitUntilReady(t)
	// A new lock lets the next pod start its daemon beside the running one.
	for _, name := range []string{"agent.lock", "agent-request.lock"} {
		path := previous.options.runtimeDirectory + "/" + name
		require.NoError(t, os.Rename(path, path+".old"))
	}
	require.False(t, node.startPod(podSpec{}).waitForReadinessOrLog(t, "the daemon has failed"))
}

func TestResetNodeJoinsTheSiteOfItsCurrentLabel(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	running := node.startPod(podSpec{}).waitUntilReady(t)
	node.fake.relabelNode("b", false)
	node.runOffline(running, "reset")
	running.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Equal(t, "b", status.Site) })
}

func TestAnotherAllocatorNeverServesTheNode(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	earlier, later, multus := node.directory+"/10-containerd-net.conflist", node.directory+"/87-podman.conflist", node.directory+"/00-multus.conf"
	writeConfig := func(path string) {
		require.NoError(t, os.WriteFile(path, []byte(`{"plugins": [{"type": "bridge", "ipam": {"type": "host-local"}}]}`), 0o600))
	}
	waitForFile := func(path string, isExpected bool) {
		require.Eventually(t, func() bool { _, err := os.Stat(path); return (err == nil) == isExpected }, time.Minute, supervisor.TickInterval, path)
	}
	writeConfig(earlier)
	writeConfig(later)
	node.fake.retryAfter = "0"
	running := node.startPod(podSpec{})
	running.waitForLog(t, "10-containerd-net.conflist")
	require.NoFileExists(t, earlier)
	require.NoFileExists(t, later)
	node.fake.editObjects(func() { node.fake.retryAfter = "" })
	running.waitUntilReady(t)
	require.FileExists(t, later)
	writeConfig(earlier)
	waitForFile(earlier, false)

	require.NoError(t, os.WriteFile(multus, []byte(`{"type": "multus", "delegates": [{"type": "bridge"}]}`), 0o600))
	waitForFile(running.options.readyFile, false)
	running.waitForLog(t, "00-multus.conf")
	require.NoError(t, os.WriteFile(multus, []byte(`{"type": "multus", "delegates": [{"type": "ringlet-veth"}]}`), 0o600))
	running.waitUntilReady(t)
	require.NoError(t, os.Remove(multus))

	node.fake.setRecord(otherClusterID)
	waitForFile(later, false)
}

func TestMigrationKeepsThePreviousAllocatorsConfigUntilTheImportHasFinished(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.directory + "/05-previous.conflist"
	require.NoError(t, os.WriteFile(previous, []byte(`{"plugins": [{"type": "ptp", "ipam": {"type": "host-local"}}]}`), 0o600))
	running := node.startPod(podSpec{configure: func(o *options) { o.needsImport = true }})
	running.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Equal(t, "importing", status.State) })
	require.FileExists(t, previous)
}
