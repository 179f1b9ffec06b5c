package kubernetes

import (
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

func newWrongKeySpec(t *testing.T) podSpec {
	keyFile := t.TempDir() + "/cluster.key"
	require.NoError(t, os.WriteFile(keyFile, []byte(strings.Repeat("ab", 32)), 0o600))
	return podSpec{configure: func(o *options) { o.revision, o.keySecretName, o.keyFile = "2", "other-key", keyFile }}
}

// waitForNeighbor returns once the agent has completed a check of a daemon that has a neighbor.
func (p *testPod) waitForNeighbor(t *testing.T) {
	t.Helper()
	p.waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Positive(t, status.NeighborCount) })
	for range 2 {
		require.NoError(t, os.Remove(p.waitUntilReady(t).options.readyFile))
	}
	p.waitUntilReady(t)
}

func startLinkedNodes(t *testing.T, nodeCount int) (nodes []*testNode, pods []*testPod) {
	fake, executableDirectory := newFakeAPIServer(strings.Fields(strings.Repeat("Running ", nodeCount))...), buildExecutables(t)
	for index := range nodeCount {
		node := newTestNode(t, fake, index+1, executableDirectory)
		node.mountKey()
		nodes, pods = append(nodes, node), append(pods, node.startPod(podSpec{ringletScript: "echo $$ >" + node.directory + "/pid"}))
	}
	for _, started := range pods {
		started.waitForNeighbor(t)
	}
	return nodes, pods
}

func TestRollbackRestoresTheKeyOfRebootedNodes(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 3)
	for index := range 2 {
		pods[index].stop()
		pods[index] = nodes[index].startPod(newWrongKeySpec(t))
	}
	pods[0].waitForNeighbor(t)
	restored := nodes[0].startPod(podSpec{}).waitUntilReady(t)
	pods[0].stop()
	restored.waitForNeighbor(t)
	nodes[0].startPod(newWrongKeySpec(t)).waitForLog(t, "do not match")
}

func TestRollbackReplacesFallbacksThatShareAWrongKey(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 3)
	failing := newWrongKeySpec(t)
	// Only the fallback has the saved settings, which lack this one.
	configureKey := failing.configure
	failing.configure = func(o *options) { configureKey(o); o.site = "elsewhere" }
	for index := range 2 {
		pods[index].stop()
		pods[index] = nodes[index].startPod(failing)
	}
	pods[0].waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Positive(t, status.NeighborCount) })
	restored := nodes[0].startPod(podSpec{})
	require.True(t, restored.waitForReadinessOrLog(t, "do not match"))
	restored.waitForNeighbor(t)
}

func TestWrongKeyStaysRefusedAfterThePreviousDaemonEnds(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 2)
	next := nodes[0].startPod(newWrongKeySpec(t))
	next.waitForLog(t, "do not match")
	require.NoError(t, exec.Command("sh", "-c", `kill -KILL $(cat "$0")`, nodes[0].directory+"/pid").Run())
	pods[0].waitForLog(t, "the daemon has failed")
	nodes[0].waitForAllocation()
	require.NotContains(t, readFile(next.logPath), "no previous pod runs")

	pods[0].stop()
	next.waitForLog(t, "no previous pod runs")
	refusalCount := strings.Count(readFile(next.logPath), "do not match")
	require.Eventually(t, func() bool { return strings.Count(readFile(next.logPath), "do not match") > refusalCount }, 2*time.Minute, supervisor.TickInterval)
	require.NoFileExists(t, next.options.readyFile)
}

func TestDeletedPodFollowsAKeyRotationWithoutItsMount(t *testing.T) {
	t.Parallel()
	deleted, fingerprint := addKeyBesideDeletedPod(t, false)
	deleted.waitForLog(t, fingerprint)
}

// After a rollback or a sync of Argo CD, the role permits only the Secret of the newest values.
func TestDeletedPodFollowsAKeyRotationAfterAChangeOfKeySecret(t *testing.T) {
	t.Parallel()
	deleted, fingerprint := addKeyBesideDeletedPod(t, true)
	hasLogged := func(text string) bool { return strings.Contains(readFile(deleted.logPath), text) }
	require.Eventually(t, func() bool { return hasLogged(fingerprint) || hasLogged("would miss a key rotation") }, 2*time.Minute, supervisor.TickInterval)
	var violation error
	if !hasLogged(fingerprint) {
		violation = fmt.Errorf("the daemon lacks the key %s", fingerprint)
	}
	knownbug.ExpectFailure(t, "N377", violation, "the daemon lacks the key")
}

// addKeyBesideDeletedPod adds a key to the Secret, but not to the mount of a deleted pod that keeps serving.
func addKeyBesideDeletedPod(t *testing.T, forbidsSecret bool) (_ *testPod, fingerprint string) {
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	node.mountKey()
	deleted := node.startPod(podSpec{configure: func(o *options) { o.podName = "previous" }}).waitUntilReady(t)
	node.fake.editObjects(func() { node.fake.pods = `{"metadata": {"name": "next"}}` })
	node.fake.editObjects(func() { node.fake.forbidsSecret = forbidsSecret })
	t.Cleanup(func() { node.fake.editObjects(func() { node.fake.pods = "" }) })
	go deleted.stop()
	deleted.waitForLog(t, "keeps serving")
	addedKey := clusterkey.GenerateKey()
	keys := fmt.Appendf(nil, "%s\n%x\n", readFile(deleted.options.keyFile), addedKey[:])
	node.fake.editObjects(func() { node.fake.data["ringlet-key"][keyField] = base64.StdEncoding.EncodeToString(keys) })
	return deleted, addedKey.Fingerprint()
}
