package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// After a long downtime only a witness's answer lets a host serve, and that must repeat the ID of the request.
func TestWitnessOfTheOtherReleaseConfirmsARebootedHost(t *testing.T) {
	t.Parallel()
	for name, upgradedNames := range map[string][]string{"old witnesses": {"a1"}, "upgraded witnesses": {"a2", "a3"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startReleasedCluster(t, 3)
			for _, upgradedName := range upgradedNames {
				f.upgradeHost(f.FindHost(upgradedName))
			}
			host := f.FindHost("a1")
			f.startContainers(host, 3)
			require.NoError(t, host.Kill())
			f.ageDisk(host)
			require.NoError(t, host.Reboot(f.newContext()))
			require.NoError(t, host.WaitUntilServing(f.newContext()))
			f.startContainers(host, 3)
			f.requireAllocationsKept(host)
		})
	}
}
