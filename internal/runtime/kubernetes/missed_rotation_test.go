package kubernetes

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

func TestNodeAcceptsAKeyThatWasRotatedInAnotherSecret(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	nodes, pods := startLinkedNodes(t, 2)
	oldKey, newKey := strings.TrimSpace(readFile(pods[0].options.keyFile))+"\n", strings.Repeat("ef", 32)+"\n"
	keyFile := t.TempDir() + "/cluster.key"
	rotated := podSpec{configure: func(o *options) { o.revision, o.keySecretName, o.keyFile = "2", "second-key", keyFile }}
	for _, keys := range []string{oldKey + newKey, newKey + oldKey, newKey} {
		pods[1].stop()
		require.NoError(t, os.WriteFile(keyFile, []byte(keys), 0o600))
		pods[1] = nodes[1].startPod(rotated).waitUntilReady(t)
	}
	pods[0].waitForStatus(t, func(t *assert.CollectT, status api.Status) { assert.Zero(t, status.NeighborCount) })

	next := nodes[0].startPod(rotated)
	isRefused := func() bool { return strings.Contains(readFile(next.logPath), "do not match") }
	require.Eventually(t, func() bool {
		_, err := os.Stat(next.options.readyFile)
		return err == nil || isRefused()
	}, 2*time.Minute, tickInterval)
	var violation error
	if isRefused() {
		violation = errors.New("the new pod refuses the cluster's current key")
		// The documented recovery: update the previous Secret, and delete the new pod.
		require.NoError(t, os.WriteFile(pods[0].options.keyFile, []byte(newKey), 0o600))
		pods[0].waitForNeighbor(t)
		next.stop()
		nodes[0].startPod(rotated).waitUntilReady(t)
	}
	knownbug.ExpectFailure(t, "N241", violation)
}
