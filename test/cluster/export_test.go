package cluster_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/localapi"
)

// Site b has lost four of its seven hosts, which are all voters, and site a runs out of space.
func TestSiteWithoutQuorumKeepsItsFreeAddresses(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3, 7)
	requesters, survivors := f.listRunningHosts()[:3], f.listRunningHosts()[3:6]
	for _, host := range f.listRunningHosts()[6:] {
		require.NoError(t, host.Kill())
	}
	sumFree := func() (freeCount int) {
		for _, host := range survivors {
			freeCount += f.getStatus(host).FreeCount
		}
		return freeCount
	}
	initialCount := sumFree()
	for range 3 {
		f.exhaustSpace(requesters...)
	}
	require.GreaterOrEqual(t, sumFree(), initialCount*9/10)
	// A survivor that has noticed the loss offers nothing, so only a static request is certain to start an export.
	owned := f.startContainer(survivors[0], netip.Addr{})
	require.Equal(t, localapi.OK, owned.Outcome, owned.Message)
	f.releaseContainers(survivors[0])
	require.NotEqual(t, localapi.OK, f.startContainer(requesters[0], owned.Address).Outcome)
	var output string
	for _, host := range survivors {
		f.startContainers(host, 40)
		status, err := host.RunCommand(t.Context(), "status")
		require.NoError(t, err)
		output += status
	}
	require.Contains(t, output, "Pending exports")
}
