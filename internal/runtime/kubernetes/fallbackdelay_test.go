package kubernetes

import (
	"testing"
	"time"

	"ringlet/internal/runtime/kubernetes/supervisor"

	"github.com/stretchr/testify/require"
)

// The lock's holder stands for a previous pod whose killed daemon is slow to exit.
func TestFallbackLeavesThePreviousPodItsRestartDelay(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	previous, err := supervisor.OpenLock(node.directory + "/run")
	require.NoError(t, err)
	defer previous.Close()
	require.NoError(t, previous.TakeOver(t.Context(), time.Minute))
	next := node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("2")})
	next.waitForLog(t, "the rollout halts")
	time.Sleep(fallbackDelay)
	releaseTime := time.Now()
	previous.Release()
	next.waitForLog(t, "no previous pod runs")
	require.Greater(t, time.Since(releaseTime), restartDelay)
	node.waitForAllocation()
}
