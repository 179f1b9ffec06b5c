package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// enqueueRequest bypasses the simulator's limit of 2 s, which a saturated event loop misses.
func enqueueRequest(cluster *simulator.Cluster, host *simulator.Host, done func(error)) {
	request := refill.Request{Request: allocator.Request{ID: cluster.Now().String()}, Deadline: cluster.Now() + refill.RequestTimeout}
	request.Done = func(_ allocator.Allocation, err error) { done(err) }
	host.RunOnLoop("request", func() { host.Node.Enqueue(request) })
}

// allocateAfterSearches returns the result of a start that comes 5 s after searchDuration of refused ones.
func allocateAfterSearches(t *testing.T, options simulator.Options, searchDuration time.Duration) (result error) {
	cluster, sites := simulator.NewBootstrapped(t, options, 8, 8, 8)
	fillEvenly(t, cluster)
	cluster.Network.CPUShare = 0.002
	for end := cluster.Now() + searchDuration; cluster.Now() < end; cluster.RunFor(100 * time.Millisecond) {
		for _, site := range sites {
			enqueueRequest(cluster, site[0], func(error) {})
			enqueueRequest(cluster, site[1], func(error) {})
		}
	}
	cluster.RunFor(3 * time.Second)
	donor := sites[0][7]
	for _, id := range donor.ListContainers() {
		donor.Release(id)
	}
	cluster.RunFor(2 * time.Second)
	isDone := false
	enqueueRequest(cluster, sites[0][2], func(err error) { result, isDone = err, true })
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return isDone }))
	return result
}

func TestOverloadEndsWithTheSearchesThatCauseIt(t *testing.T) {
	for seed := range uint64(128) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, allocateAfterSearches(t, simulator.Options{Seed: seed}, 20*time.Second), "a start beside free addresses, 5 s after the load has ended")
		})
	}
}

// At cluster version 4, whose change counts add to the load, about one seed in 300 fails.
// Any change of a message selects others, so the test stops at the first.
func TestOverloadEndsWithTheSearchesOnEverySeed(t *testing.T) {
	var violation error
	for seed := uint64(128); seed < 4096 && violation == nil; seed++ {
		options := simulator.Options{Seed: seed, FoundingVersion: replica.Version4}
		if allocateAfterSearches(t, options, 20*time.Second) != nil && allocateAfterSearches(t, options, 0) == nil {
			violation = fmt.Errorf("with seed %d, a start is refused beside free addresses 5 s after the load has ended", seed)
		}
	}
	knownbug.ExpectFailure(t, "K28", violation, "refused beside free addresses 5 s after the load")
}
