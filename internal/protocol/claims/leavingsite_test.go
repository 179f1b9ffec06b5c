package claims_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// checkClaimsWhileSiteLeaves returns the first refusal of a request for a free address of a site whose hosts all leave at once.
func checkClaimsWhileSiteLeaves(t *testing.T, seed uint64, delay time.Duration) (refusal error) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/21", InterSiteDelay: delay}, 6, 6)
	cluster.RunFor(refilltest.SettleTime)
	var offsets []block.Offset
	for _, owner := range sites[1] {
		offsets = append(offsets, refilltest.FindLowestFree(owner))
	}
	var results []func() error
	for index := range 120 {
		if index == 20 {
			for _, host := range sites[1] {
				host.Leave()
			}
		}
		call := sites[0][index%6].Claim(offsets[index/7%6] + block.Offset(index+2))
		results = append(results, func() error { return call.Wait().Err })
		cluster.RunFor(50 * time.Millisecond)
	}
	for _, getResult := range results {
		refusal = cmp.Or(refusal, getResult())
	}
	return refusal
}

// N699: a leaving host granted nothing until rounds had replaced it as a voter.
func TestStaticRequestsAreServedWhileTheOwnersSiteLeaves(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		require.NoError(t, checkClaimsWhileSiteLeaves(t, seed+1, 10*time.Millisecond))
	}
}

// About two of three seeds have a refusal.
func TestStaticRequestsAreServedWhileADistantSiteLeaves(t *testing.T) {
	t.Parallel()
	var refusal error
	for seed := uint64(1); seed <= 24 && refusal == nil; seed++ {
		refusal = checkClaimsWhileSiteLeaves(t, seed, 150*time.Millisecond)
	}
	knownbug.ExpectFailure(t, "N699", refusal, "has not granted it")
}
