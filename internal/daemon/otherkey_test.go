package daemon_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/clusterkey"
)

func TestMemberWithAnotherKeyIsListedUnderItsEndpoint(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")
	outdated := hosts[2]
	endpoint := outdated.Daemon.Endpoint()
	outdated.Stop()
	outdated.Config.Listen, outdated.Config.KeyFile = endpoint, outdated.Config.KeyFile+".other"
	require.NoError(t, clusterkey.Keyring{{2}}.CreateFile(outdated.Config.KeyFile))
	outdated.Start()
	waitForRefusal(t, hosts[:2], endpoint)
}

func TestOnlyADaemonThatDialsWithAnotherKeyBlocksAReclaim(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")
	destroyedID, unrelated := hosts[2].GetOverview().HostID, daemontest.NewHost(t, "x-1", "10.64.0.0/20")
	endpoint := hosts[2].Daemon.Endpoint()
	unrelated.Config.Listen, unrelated.Config.KeyFile = endpoint, unrelated.Config.KeyFile+".other"
	require.NoError(t, clusterkey.Keyring{{2}}.CreateFile(unrelated.Config.KeyFile))
	hosts[2].Stop()
	unrelated.Start()
	waitForRefusal(t, hosts[:2], endpoint)
	_, err := client.Post[api.ReclaimResult](t.Context(), hosts[0].Client, api.ReclaimPath, api.ReclaimRequest{Hosts: []string{destroyedID}, IsDestroyed: true})
	require.NoError(t, err)
}

func TestDialerOfAClusterOnAnotherBlockBlocksNoReclaim(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2", "a-3")
	destroyedID, unrelated := hosts[2].GetOverview().HostID, daemontest.StartCluster(t, "10.64.0.0/20", "x-1")[0]
	endpoint := hosts[2].Daemon.Endpoint()
	hosts[2].Stop()
	unrelated.Stop()
	unrelated.Config.Listen, unrelated.Config.KeyFile = endpoint, unrelated.Config.KeyFile+".other"
	unrelated.Config.Seeds = []string{hosts[0].Daemon.Endpoint(), hosts[1].Daemon.Endpoint()}
	require.NoError(t, clusterkey.Keyring{{2}}.CreateFile(unrelated.Config.KeyFile))
	unrelated.Start()
	// The host has both dialed the unrelated daemon and been dialed by it.
	hasBothRefusals := func(host *daemontest.Host) bool {
		refusals := slices.DeleteFunc(host.GetOverview().PeerProblems, func(problem api.PeerProblem) bool { return !problem.IsRefusal })
		return len(refusals) > 1 && slices.ContainsFunc(refusals, func(problem api.PeerProblem) bool { return problem.Endpoint == endpoint })
	}
	require.Eventually(t, func() bool { return slices.ContainsFunc(hosts[:2], hasBothRefusals) }, time.Minute, 10*time.Millisecond)
	_, err := client.Post[api.ReclaimResult](t.Context(), hosts[0].Client, api.ReclaimPath, api.ReclaimRequest{Hosts: []string{destroyedID}, IsDestroyed: true})
	require.NoError(t, err)
}

// waitForRefusal accepts any of peers, because only some hosts dial each member.
func waitForRefusal(t *testing.T, peers []*daemontest.Host, endpoint string) {
	listsRefusal := func(peer *daemontest.Host) bool {
		return slices.ContainsFunc(peer.GetOverview().PeerProblems, func(problem api.PeerProblem) bool { return problem.IsRefusal && problem.Endpoint == endpoint })
	}
	require.Eventually(t, func() bool { return slices.ContainsFunc(peers, listsRefusal) }, time.Minute, 10*time.Millisecond)
}
