package cluster_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOriginalKeepsItsAllocationsAfterItsCloneWasConfirmed(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4)
	peer, original, clone := f.FindHost("a1"), f.FindHost("a4"), f.addHost("a5")
	previousID := f.getStatus(original).HostID
	f.isolateHosts(original.Name)
	f.installImage(clone, f.captureImage(original))
	f.startContainers(original, 13)
	expected, err := original.RunCommand(f.newContext(), "allocations", "--json")
	require.NoError(t, err)
	f.startServing(clone)
	require.Equal(t, previousID, f.getStatus(clone).HostID)
	f.waitUntil(func(t *assert.CollectT) {
		members, _ := peer.RunCommand(f.t.Context(), "members")
		require.Regexp(t, `(?m)^.*\ba5\b.*\bactive\b`, members)
	})

	require.NoError(t, clone.Kill())
	require.NoError(t, f.Heal())
	f.waitUntil(func(t *assert.CollectT) {
		status, _ := original.RunCommand(f.t.Context(), "status", "--json")
		require.Regexp(t, `"state": ?"serving"`, status)
		require.NotRegexp(t, `"host_id": ?"`+previousID, status)
		require.NoFileExists(t, filepath.Join(original.DataDirectory, "inherited-allocations"))
	})
	require.NoError(t, original.Kill())
	f.startServing(original)
	actual, err := original.RunCommand(f.newContext(), "allocations", "--json")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = peer.RunCommand(f.newContext(), "reclaim", previousID, "--destroyed", "--skip-silent")
	require.ErrorContains(t, err, "release any allocation")
}
