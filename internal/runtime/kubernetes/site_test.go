package kubernetes

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

func (f *fakeAPIServer) relabelNode(site string, isThrottling bool) {
	f.editObjects(func() {
		if f.node = `{"metadata": {"labels": {"zone": "` + site + `"}}}`; isThrottling {
			f.retryAfter = "1"
		}
	})
}

func (n *testNode) runOffline(running *testPod, subcommand string) {
	offline := newOfflineCommand(running.options)
	offline.SetArgs([]string{
		n.executableDirectory + "/ringlet", subcommand, "--data-dir", running.options.dataDirectory,
		"--runtime-dir", running.options.runtimeDirectory, "--location-dir", n.getLocationDirectory(),
	})
	require.NoError(n.t, offline.ExecuteContext(n.t.Context()))
}

// readFirstSite returns the site of the first daemon that answers. It ends the throttling once a daemon has refused to start.
func (n *testNode) readFirstSite(running *testPod) (site string) {
	require.Eventually(n.t, func() bool {
		if strings.Contains(readFile(running.logPath), "site is not known yet") {
			n.fake.editObjects(func() { n.fake.retryAfter = "" })
		}
		status, err := running.getStatus(n.t.Context())
		site = status.Site
		return err == nil
	}, time.Minute, 20*time.Millisecond)
	return site
}

func TestResetNodeAvoidsItsFormerSiteWhileTheAPIServerIsThrottling(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	running := node.startPod(podSpec{}).waitUntilReady(t)
	node.fake.relabelNode("b", true)
	node.runOffline(running, "reset")
	require.Equal(t, "b", node.readFirstSite(running))
}

func TestWaitingDaemonFollowsTheLabelOfItsNode(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running", "Running"), 1, buildExecutables(t))
	node.mountKey()
	node.fake.setRecord(otherClusterID)
	waiting := node.startPod(podSpec{})
	require.Equal(t, "a", node.readFirstSite(waiting))
	node.fake.relabelNode("b", false)
	waiting.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Equal(t, "b", status.Site) })
}

func TestWaitingFallbackFollowsTheLabelOfItsNode(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	require.NoError(t, os.RemoveAll(node.directory+"/run/mirror"))
	require.NoError(t, os.Remove(node.directory+"/data/state.log"))
	failing := node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("2")})
	require.Equal(t, "a", node.readFirstSite(failing))
	node.fake.relabelNode("b", false)
	failing.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Equal(t, "b", status.Site) })
}

func TestRestartOfADaemonDoesNotWaitForAHungAPIServer(t *testing.T) {
	t.Parallel()
	fake := newFakeAPIServer()
	local := newIdleAgent(t, fake)
	fake.isHung.Store(true)
	// The record's mount is outdated, and an earlier attempt to read the label has failed.
	local.settings.ClusterID, local.record.recordedID, local.label.retryTime = otherClusterID, otherClusterID, time.Now()
	local.server.RequestTimeout = 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	local.refreshAfterFailure(ctx)
	local.label.prepareVariables(ctx, false, "")
	require.NoError(t, ctx.Err())
}

func TestNodeJoinsTheSiteOfALabelThatItCannotRead(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running", "Pending"), 1, buildExecutables(t))
	node.mountKey()
	waiting := node.startPod(podSpec{})
	require.Equal(t, "a", node.readFirstSite(waiting))
	node.fake.relabelNode("b", true)
	_, err := client.Post[api.InitResult](t.Context(), waiting.client, api.InitPath, api.InitRequest{IsStandalone: true, WithoutToken: true})
	require.NoError(t, err)
	var violation error
	if site := node.readFirstSite(waiting); site != "b" {
		violation = fmt.Errorf("the node has joined site %q, but its label is b", site)
	}
	knownbug.ExpectFailure(t, "N332", violation, `has joined site "a"`)
}

func TestNodeThatWaitsForAQuorumFollowsItsLabel(t *testing.T) {
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 2)
	pods[1].stop()
	fake := nodes[0].fake
	fake.editObjects(func() { fake.podStates = []string{"Ready", "Pending", "Running"} })
	node := newTestNode(t, fake, 3, nodes[0].executableDirectory)
	node.mountKey()
	waiting := node.startPod(podSpec{})
	waiting.waitForStatus(t, func(t *assert.CollectT, status api.Status) {
		assert.NotEmpty(t, status.ClusterID)
		assert.Empty(t, status.HostID)
	})
	waiting.stop()
	fake.relabelNode("b", false)
	commandDirectory := t.TempDir()
	relabelled := node.startPod(podSpec{configure: func(values *options) { values.commandDirectory = commandDirectory }})
	require.Equal(t, "a", node.readFirstSite(relabelled))
	// The agent installs the command once it has seen a status.
	require.Eventually(t, func() bool { return nodefs.HasMarker(commandDirectory + "/ringlet") }, time.Minute, 20*time.Millisecond)
	fake.editObjects(func() { fake.podStates = []string{"Ready", "Ready", "Running"} })
	nodes[1].startPod(podSpec{})
	status, err := relabelled.waitUntilReady(t).getStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "b", status.Site)
	pods[0].waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Equal(t, 3, status.MemberCount) })
	require.NoFileExists(t, relabelled.options.getSiteChangePath())
}

// A corrupt state stands for one from another machine, since the daemon sets both aside.
func TestNodeWhoseStateIsSetAsideJoinsTheSiteOfItsLabel(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		podSpec
		isThrottling bool
	}{
		"API server answers":      {podSpec{configure: setRevision("1")}, false},
		"API server answers late": {podSpec{configure: setRevision("1")}, true},
		"fallback":                {podSpec{ringletScript: "exit 9", configure: setRevision("2")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newNodeWithSavedRevision(t)
			require.NoError(t, os.RemoveAll(node.directory+"/run/mirror"))
			require.NoError(t, os.WriteFile(node.directory+"/data/state.log", []byte(strings.Repeat("corrupt", 1000)), 0o600))
			node.fake.relabelNode("b", test.isThrottling)
			require.Equal(t, "b", node.readFirstSite(node.startPod(test.podSpec)))
		})
	}
}

func TestAdoptedStateKeepsItsSiteOnARelabelledNode(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	original := newNodeWithSavedRevision(t)
	node := newTestNode(t, original.fake, 1, original.executableDirectory)
	node.mountKey()
	require.NoError(t, os.Remove(node.directory+"/data"))
	require.NoError(t, os.Rename(original.directory+"/data", node.directory+"/data"))
	node.fake.relabelNode("b", false)
	running := node.startPod(podSpec{configure: setRevision("1")})
	require.Equal(t, "b", node.readFirstSite(running))
	require.Eventually(t, func() bool { return running.options.readSettings().Site == "b" }, time.Minute, supervisor.TickInterval)
	node.runOffline(running, "adopt-state")
	running.waitUntilReady(t).waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Equal(t, "a", status.Site) })
	require.Equal(t, "a", running.options.readSettings().Site)
}
