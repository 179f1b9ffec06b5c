package daemon_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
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
	hosts[0].WaitUntil("it lists the refusal", func(overview api.Overview) bool {
		return slices.ContainsFunc(overview.PeerProblems, func(problem api.PeerProblem) bool { return problem.IsRefusal && problem.Endpoint == endpoint })
	})
}
