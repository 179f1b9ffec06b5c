package refill_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// startNearlyFullSite returns 200 hosts with 10 free addresses each, in an order that depends on random.
func startNearlyFullSite(t *testing.T, random *rand.Rand) (cluster *simulator.Cluster, matchmakers, others []*simulator.Host) {
	const freeCountPerHost = 10
	cluster, matchmakers, others = startWithMatchmakers(t, "10.32.0.0/20", 200)
	for _, host := range cluster.FilterHosts((*simulator.Host).IsServing) {
		for range refilltest.CountFree(host) - freeCountPerHost {
			host.AllocateNext()
		}
	}
	cluster.RunFor(20 * time.Second)
	for _, hosts := range [][]*simulator.Host{others, matchmakers} {
		random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	}
	return cluster, matchmakers, others
}

// runBurstThroughFailure starts 50 containers a second on two hosts for 8 s. After 3 s, it pauses a quarter
// of the site's other hosts and 9 of its 15 matchmakers. freeCount is what the running hosts have left.
func runBurstThroughFailure(t *testing.T, seed uint64) (refusedCount, freeCount int) {
	const pausedMatchmakerCount, startInterval = 9, 20 * time.Millisecond
	cluster, matchmakers, others := startNearlyFullSite(t, rand.New(rand.NewPCG(seed, 0)))
	runningCount := len(others) * 3 / 4
	var starts []*simulator.Call[block.Offset]
	for elapsed := time.Duration(0); elapsed < 8*time.Second; elapsed += startInterval {
		if elapsed == 3*time.Second {
			for _, host := range slices.Concat(others[runningCount:], matchmakers[:pausedMatchmakerCount]) {
				host.Pause()
			}
		}
		starts = append(starts, others[0].AllocateNext(), others[1].AllocateNext())
		cluster.RunFor(startInterval)
	}
	for _, start := range starts {
		if start.Wait().Err != nil {
			refusedCount++
		}
	}
	for _, host := range others[:runningCount] {
		freeCount += refilltest.CountFree(host)
	}
	return refusedCount, freeCount
}

// With these seeds, a host's first four matchmakers are paused.
func TestBurstIsServedAlthoughManyMatchmakersFallSilent(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{11, 14, 16} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			refusedCount, freeCount := runBurstThroughFailure(t, seed)
			require.Zero(t, refusedCount, "the running hosts have %d free addresses", freeCount)
		})
	}
}

// The epoch without the matchmakers that leave reaches the bursting hosts seconds later.
func TestBurstIsServedAlthoughManyMatchmakersLeave(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 0))
	cluster, matchmakers, others := startNearlyFullSite(t, random)
	leaving := slices.Concat(others[155:], matchmakers[:10])
	random.Shuffle(len(leaving), func(i, j int) { leaving[i], leaving[j] = leaving[j], leaving[i] })
	for _, host := range leaving {
		releaseContainers(host, len(host.ListContainers()))
	}
	cluster.Network.CPUShare = 0.05
	var starts []*simulator.Call[block.Offset]
	for step := range 300 {
		for count := 0; step >= 50 && count < 10 && len(leaving) > 0; count, leaving = count+1, leaving[1:] {
			leaving[0].Leave()
		}
		starts = append(starts, others[0].AllocateNext(), others[1].AllocateNext())
		cluster.RunFor(20 * time.Millisecond)
	}
	for _, start := range starts {
		require.NoError(t, start.Wait().Err)
	}
}
