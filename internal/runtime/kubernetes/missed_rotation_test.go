package kubernetes

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/testing/prerequisite"
)

// rotateKeyInAnotherSecret replaces running with a pod that has only a new key, and returns its podSpec.
func (n *testNode) rotateKeyInAnotherSecret(t *testing.T, running *testPod) podSpec {
	oldKey, newKey := strings.TrimSpace(readFile(running.options.keyFile))+"\n", strings.Repeat("ef", 32)+"\n"
	keyFile := t.TempDir() + "/cluster.key"
	rotated := podSpec{configure: func(o *options) { o.revision, o.keySecretName, o.keyFile = "2", "second-key", keyFile }}
	for _, keys := range []string{oldKey + newKey, newKey + oldKey, newKey} {
		running.stop()
		require.NoError(t, os.WriteFile(keyFile, []byte(keys), 0o600))
		running = n.startPod(rotated).waitUntilReady(t)
	}
	return rotated
}

func TestNodeAcceptsAKeyThatWasRotatedInAnotherSecret(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 2)
	rotated := nodes[1].rotateKeyInAnotherSecret(t, pods[1])
	pods[0].waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Zero(t, status.NeighborCount) })

	setOtherPods := func(secretNames ...string) {
		var items []string
		for index, name := range secretNames {
			items = append(items, formatReadyPod(fmt.Sprint("n", index+2), name))
		}
		nodes[0].fake.editObjects(func() { nodes[0].fake.podsOfOtherNodes = strings.Join(items, ",") })
	}
	setOtherPods("second-key", "ringlet-key")
	early := nodes[0].startPod(rotated)
	require.False(t, early.waitForReadinessOrLog(t, "do not match"), "half of the other nodes must not suffice")
	early.stop()

	setOtherPods("second-key")
	next := nodes[0].startPod(rotated)
	require.True(t, next.waitForReadinessOrLog(t, "do not match"))
	next.waitForNeighbor(t)
}

func TestNodeWithANeighborRefusesTheKeyOfMostNodes(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, _ := startLinkedNodes(t, 2)
	nodes[0].fake.editObjects(func() { nodes[0].fake.podsOfOtherNodes = formatReadyPod("n3", "other-key") })
	require.False(t, nodes[0].startPod(newWrongKeySpec(t)).waitForReadinessOrLog(t, "do not match"))
}

// The first node has the same files as after a reboot with a wrong Secret, but here the original key is the wrong one.
func TestRollbackToARetiredKeyHaltsOnANodeThatMissedTheRotation(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 2)
	pods[0].stop()
	rotated := nodes[1].rotateKeyInAnotherSecret(t, pods[1])
	rebooted := nodes[0].startPod(rotated)
	rebooted.waitForNeighbor(t)
	require.False(t, nodes[0].startPod(podSpec{}).waitForReadinessOrLog(t, "this one reaches none"))
	rebooted.waitForNeighbor(t)
}

func formatReadyPod(nodeName, secretName string) string {
	return fmt.Sprintf(`{"status": {"conditions": [{"type": "Ready", "status": "True"}]},
		"spec": {"nodeName": %q, "containers": [{"args": ["--key-secret=%s"]}]}}`, nodeName, secretName)
}
