package refill_test

import (
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

var overloadSeedEnd = flag.Uint64("overload-seed-end", 384, "exclusive end of the seeds of TestOverloadEndsWithTheSearchesOnEverySeed")

var busySeedCount = flag.Uint64("busy-seed-count", 128, "number of seeds of TestStartAmongBusyHostsThatAllOrderIsServed")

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

// These seeds use cluster version 4, whose change counts add to the load.
func TestOverloadEndsWithTheSearchesOnEverySeed(t *testing.T) {
	for seed := uint64(128); seed < *overloadSeedEnd; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := simulator.Options{Seed: seed, FoundingVersion: replica.Version4}
			err := allocateAfterSearches(t, options, 20*time.Second)
			require.NoError(t, err, "a start beside free addresses, 5 s after the load has ended")
		})
	}
}

// The hosts have had recent starts, so all of them order the released addresses at once.
func TestStartAmongBusyHostsThatAllOrderIsServed(t *testing.T) {
	for seed := range *busySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/24"}, 8, 8, 8)
			fillEvenly(t, cluster)
			cluster.Network.CPUShare = 0.002
			sites[0][7].ReleaseAll()
			cluster.RunFor(2 * time.Second)
			var result error
			isDone := false
			enqueueRequest(cluster, sites[0][2], func(err error) { result, isDone = err, true })
			require.True(t, cluster.RunUntil(time.Minute, func() bool { return isDone }))
			require.NoError(t, result)
		})
	}
}

// countDuringSlowGrant returns the increase of a host's counters during a start that waits for a grant. Messages to
// that host take replyDelay, and those to the only donor take grantDelay.
func countDuringSlowGrant(t *testing.T, replyDelay, grantDelay time.Duration) map[string]uint64 {
	cluster, _, others := startWithMatchmakers(t, "10.32.0.0/24", 16)
	host, donor := others[0], others[1]
	fillEvenly(t, cluster)
	cluster.RunFor(time.Minute)
	// With more free addresses in the site, the host would order a reserve.
	releaseContainers(donor, 5)
	cluster.RunFor(2 * time.Second)
	require.Zero(t, refilltest.CountFree(host))
	cluster.InterceptMessage = func(message *simulator.Message) {
		switch message.To {
		case donor:
			cluster.AfterFunc(grantDelay, message.Deliver)
		case host:
			cluster.AfterFunc(replyDelay, message.Deliver)
		default:
			message.Deliver()
		}
	}
	initial := maps.Clone(host.Counters)
	require.NoError(t, host.AllocateNext().Wait().Err)
	increase := make(map[string]uint64)
	for name, count := range host.Counters {
		increase[name] = count - initial[name]
	}
	require.EqualValues(t, 1, increase["refill.requests_waited"])
	return increase
}

func TestOrderThatASlowMatchmakerHasAcceptedIsNotRepeated(t *testing.T) {
	increase := countDuringSlowGrant(t, 10*time.Millisecond, 60*time.Millisecond)
	require.Zero(t, increase["refill.requests_timed_out"])
}

func TestOrderThatASlowMatchmakerHasAcceptedCausesNoSearch(t *testing.T) {
	increase := countDuringSlowGrant(t, 25*time.Millisecond, 280*time.Millisecond)
	require.Zero(t, increase["refill.queries_flooded"])
	require.Zero(t, increase["refill.probes_sent"])
}
