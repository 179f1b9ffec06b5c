package kubernetes

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/supervisor"
	"ringlet/internal/testing/prerequisite"
)

func TestRolledBackPodReturnsTheNodeToItsReadyPredecessor(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	deleted := node.startPod(podSpec{configure: func(o *options) { o.podName = "deleted" }}).waitUntilReady(t)
	node.fake.editObjects(func() { node.fake.pods = `{"status": {"conditions": [{"type": "Ready", "status": "True"}]}}` })
	defer node.fake.editObjects(func() { node.fake.pods = "" })
	predecessor, err := supervisor.OpenLock(deleted.options.runtimeDirectory)
	require.NoError(t, err)
	defer predecessor.Close()
	var hasStopped atomic.Bool
	go func() { deleted.stop(); hasStopped.Store(true) }()
	// As in yieldToSuccessor, the predecessor waits for the lock without requesting it.
	require.True(t, predecessor.Yield(t.Context(), time.Minute), "the deleted pod did not release the lock")
	assert.Eventually(t, hasStopped.Load, time.Minute, supervisor.TickInterval)
}

// The third pod stands for the previous one, which has the lock after `offline` or a restart of its container.
func TestUnreadyPodRequestsTheLockAgainAfterYieldingIt(t *testing.T) {
	prerequisite.RequireRoot(t)
	t.Parallel()
	node := newTestNode(t, newFakeAPIServer("Running"), 1, buildExecutables(t))
	previous := node.startPod(podSpec{}).waitUntilReady(t)
	next := node.startPod(podSpec{configure: func(o *options) { o.minReadyDuration, o.networkConfigFile = time.Hour, node.directory+"/next.conflist" }})
	require.Eventually(t, func() bool { return readFile(next.options.networkConfigFile) != "" }, time.Minute, supervisor.TickInterval)
	previous.stop()
	restarted := node.startPod(podSpec{}).waitUntilReady(t)
	restarted.waitForLog(t, "has taken over")
	node.waitForAllocation()
}

func TestNodeIsWithdrawnAfterItsFallbackHasLeft(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	next := node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("2")})
	node.waitForAllocation()
	require.FileExists(t, next.options.networkConfigFile)
	// The only host cannot leave, so this command leaves the files as a departure does.
	offline := newOfflineCommand(next.options)
	offline.SetArgs([]string{"sh", "-ec", `rm -r "$0/state.log" "$1/mirror"; touch "$2"`,
		next.options.dataDirectory, next.options.runtimeDirectory, api.GetLeftMarkerPath(next.options.dataDirectory)})
	require.NoError(t, offline.ExecuteContext(t.Context()))
	require.Eventually(t, func() bool { return readFile(next.options.networkConfigFile) == "" }, time.Minute, supervisor.TickInterval)
	next.waitForLog(t, errLeft.Error())
}
