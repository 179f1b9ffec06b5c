package kubernetes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The lock's holder stands for a previous pod whose killed daemon is slow to exit.
func TestFallbackLeavesThePreviousPodItsRestartDelay(t *testing.T) {
	t.Parallel()
	node := newNodeWithSavedRevision(t)
	previous, err := openDaemonLock(node.directory + "/run")
	require.NoError(t, err)
	defer previous.Close()
	require.NoError(t, previous.takeOver(t.Context(), time.Minute))
	next := node.startPod(podSpec{ringletScript: "exit 9", configure: setRevision("2")})
	next.waitForLog(t, "the rollout halts")
	time.Sleep(fallbackDelay)
	releaseTime := time.Now()
	previous.releaseLock()
	next.waitForLog(t, "no previous pod runs")
	require.Greater(t, time.Since(releaseTime), restartDelay)
	node.waitForAllocation()
}
