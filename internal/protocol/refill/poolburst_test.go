package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/simulator"
)

// saturatedShare is a third of the share of a core that the testbed's daemons have.
const saturatedShare = 0.005

// countRefusalsInBurst makes each of 24 saturated hosts start one container for each of 16 new pools within a second.
// Without namesPools, the containers take ordinary addresses.
func countRefusalsInBurst(t *testing.T, seed uint64, cpuShare float64, namesPools bool) (refusalCount int) {
	const poolCount = 16
	// Below saturatedShare, a request outlasts its deadline while the host lacks processor time (N658).
	options := simulator.Options{Seed: seed, CIDR: "10.32.0.0/19", AllowsLateReplies: cpuShare < saturatedShare}
	cluster, _ := simulator.NewBootstrapped(t, options, 8, 8, 8)
	for index := range poolCount {
		cidr := fmt.Sprintf("10.32.%d.0/24", 2*index+1)
		require.NoError(t, cluster.Hosts[0].AddPool(fmt.Sprint("pool-", index), cidr, "").Wait().Err)
	}
	cluster.RunFor(10 * time.Second)
	cluster.Network.CPUShare = cpuShare
	var calls []*simulator.Call[block.Offset]
	for index := range poolCount {
		pool := block.DefaultPool
		if namesPools {
			pool = fmt.Sprint("pool-", index)
		}
		for _, host := range cluster.Hosts {
			calls = append(calls, host.AllocateFrom(pool))
		}
		cluster.RunFor(time.Second / poolCount)
	}
	for _, call := range calls {
		if call.Wait().Err != nil {
			refusalCount++
		}
	}
	return refusalCount
}

func TestFirstStartsInManyPoolsOnSaturatedHostsAreServed(t *testing.T) {
	require.Zero(t, countRefusalsInBurst(t, 0, saturatedShare, true))
}

// Each host can handle 66 frames a second, and gossip takes about half of those.
func TestFirstStartsInManyPoolsOnStarvedHostsAreServed(t *testing.T) {
	t.Parallel()
	require.Zero(t, countRefusalsInBurst(t, 0, 0.002, false))
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Zero(t, countRefusalsInBurst(t, seed, 0.002, true))
		})
	}
}
