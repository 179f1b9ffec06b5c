package claims_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// Both matchmakers of the large site count its pinned addresses, so the first last resort gets only some of the 5.
func TestExportOfALastResortDoesNotDelayTheNextOne(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint("ownerIndex=", index), func(t *testing.T) {
			cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/26", InterSiteDelay: 60 * time.Millisecond}, 4, 1, 1)
			cluster.RunFor(refilltest.SettleTime)
			host, largeSiteOwner, smallSiteOwner := sites[1][0], sites[0][index], sites[2][0]
			owners := []*simulator.Host{largeSiteOwner, largeSiteOwner, smallSiteOwner, smallSiteOwner, smallSiteOwner}
			for _, owner := range owners {
				require.NoError(t, owner.Claim(refilltest.FindLowestFree(owner)).Wait().Err)
			}
			for range 3 {
				host.AllocateMany(cluster.CountUnusedAddresses())
			}
			require.Zero(t, cluster.CountUnusedAddresses())
			largeSiteOwner.ReleaseAll()
			smallSiteOwner.ReleaseAll()
			cluster.RunFor(time.Minute)
			cluster.RequireFullAllocation(host)
		})
	}
}
