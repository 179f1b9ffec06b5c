package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
)

func TestDeadSiteIsAFinding(t *testing.T) {
	t.Parallel()
	// The site can suspend the hosts that stop first, but not the last one.
	for lastName, stopOrder := range map[string][]int{"b-3": {1, 2, 3}, "b-1": {3, 2, 1}} {
		t.Run(lastName, func(t *testing.T) {
			hosts := daemontest.StartCluster(t, testCIDR, "a-1", "b-1", "b-2", "b-3")
			for _, index := range stopOrder {
				hosts[index].Stop()
			}
			require.Regexp(t, `(?s)Sites without a quorum.*\n +site b`, runOnHost(t, hosts[0], 1, "check"))
			hosts[0].WaitUntil("three unreachable hosts", func(overview api.Overview) bool { return len(overview.UnreachableHosts) == 3 })
			members := runOnHost(t, hosts[0], 0, "members")
			require.Regexp(t, `a-1 +a +active.*(\nb-\d +b +(unreachable|suspended).*){3}`, members)
			require.Regexp(t, lastName+` +b +unreachable`, members)
		})
	}
}

func TestFullBlockSuggestsAddingOne(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, "10.32.0.0/30", "a-1")[0]
	host.MustAllocate("web-1")
	require.Contains(t, runOnHost(t, host, 1, "allocate", "web-2"), "ringlet block add CIDR")
	host.WaitUntil("no free space", func(overview api.Overview) bool {
		return !overview.Sites[0].IsFreeUnknown && overview.Sites[0].FreeEstimate == 0
	})
	require.Contains(t, runOnHost(t, host, 0, "status"), "ringlet block add CIDR")
}
