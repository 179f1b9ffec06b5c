package refill_test

import (
	"fmt"
	"testing"

	"ringlet/internal/testing/simulator"
)

// runOnSeeds runs test on seedCount settled clusters in sequence, one for each random seed from 1.
func runOnSeeds(t *testing.T, seedCount uint64, cidr string, siteSizes []int, test func(*testing.T, *simulator.Cluster)) {
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: cidr}, siteSizes...)
			test(t, cluster)
		})
	}
}
