package cluster_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Only the image's row in the member table tells the joiners that it lacks allocations.
func TestHostsThatJoinedLaterProveAnImageStale(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4)
	founders, restored := f.listRunningHosts(), f.FindHost("a4")
	time.Sleep(2 * time.Second) // An image that lacked an answer to the first rounds would be stale by that.
	image := f.captureImage(restored)
	f.startContainers(restored, 3)
	time.Sleep(time.Second) // A count leaves within 250 ms.
	require.NoError(t, restored.Kill())
	f.waitUntil(func(t *assert.CollectT) {
		members, _ := f.FindHost("a1").RunCommand(f.t.Context(), "members")
		require.Regexp(t, `(?m)^.*\ba4\b.*\bsuspended\b`, members)
	})
	for _, name := range []string{"a5", "a6"} {
		f.waitForActiveMember(f.FindHost("a1"), f.startServing(f.addHost(name)))
	}
	for _, host := range founders[:3] {
		require.NoError(t, host.Kill())
	}

	f.installImage(restored, image)
	require.NoError(t, restored.Start(f.newContext()))
	f.waitUntil(func(t *assert.CollectT) {
		paths, _ := filepath.Glob(filepath.Join(restored.DataDirectory, "set-aside-*-stale"))
		require.Len(t, paths, 1)
	})
}

// After a long downtime, the one running peer may equally have been cut off since an old image was taken.
func TestRebootBesideARunningMinorityNeedsAnOperatorOnlyAfterALongDowntime(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 5)
	host := f.FindHost("a2")
	f.startContainers(host, 3)
	for _, name := range []string{"a2", "a3", "a4", "a5"} {
		require.NoError(t, f.FindHost(name).Kill())
	}
	require.NoError(t, host.Reboot(f.newContext()))
	f.waitForOutput(host, "serving", "status")
	f.startContainers(host, 3)

	require.NoError(t, host.Kill())
	f.ageDisk(host)
	require.NoError(t, host.Reboot(f.newContext()))
	f.waitForOutput(host, "its peers may be outdated", "status")
	f.runCommand(host, "confirm-state")
	f.waitForOutput(host, "serving", "status")
	f.startContainers(host, 3)
	f.requireAllocationsKept(host)
}
