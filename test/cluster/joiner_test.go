package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The successor's only peer has no quorum, and has missed the rounds that the predecessor answered.
func TestReclaimWaitsForAJoinerWhosePeerHadAnOutdatedEpoch(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 5)
	peer, operator, wiped := f.FindHost("a1"), f.FindHost("a2"), f.FindHost("a5")
	previousID := f.getStatus(wiped).HostID
	f.isolateHosts(peer.Name)
	for _, name := range []string{"a6", "a7"} {
		f.startServing(f.addHost(name))
		f.waitForActiveMember(operator, f.FindHost(name))
	}
	require.NoError(t, wiped.Kill())
	require.NoError(t, wiped.EraseState())
	f.isolateHosts(peer.Name, wiped.Name)
	require.NoError(t, wiped.Start(f.newContext()))
	f.waitForOutput(wiped, `"joining"`, "status", "--json")
	require.NoError(t, wiped.Kill())
	require.NoError(t, f.Heal())
	f.waitForActiveMember(operator, peer)
	_, err := operator.RunCommand(f.newContext(), "reclaim", previousID, "--destroyed")
	require.ErrorContains(t, err, "went silent before it had joined")
}
