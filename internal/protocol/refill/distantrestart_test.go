package refill_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// restartBesideADistantSite restarts a host that its own site has just lost, and returns a completed start that
// needs the other site's addresses.
func restartBesideADistantSite(t *testing.T, roundTrip time.Duration, seed uint64) *simulator.Call[block.Offset] {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18", Seed: seed, InterSiteDelay: roundTrip / 2}, 10, 4)
	cluster.RunFor(10 * time.Second)
	host := sites[0][9]
	cluster.Isolate(sites[0][:9]...)
	cluster.RunFor(3 * time.Second)
	host.Crash()
	cluster.RunFor(100 * time.Millisecond)
	host.Start()
	cluster.RunFor(10 * time.Millisecond)
	for range host.Node.Allocator.Counts().Free {
		host.AllocateNext()
	}
	return host.AllocateNext().Wait()
}

// At a round trip of 260 ms, about 35% of the restarts have a refusal, and about 60% without either part of the fix
// of N664. maxRefusalCount is over three standard deviations from both, so the result does not depend on the seeds.
func TestRestartedHostGetsAddressesOverItsFirstDistantLink(t *testing.T) {
	t.Parallel()
	const seedCount, maxRefusalCount = 160, 78
	var refusalCount atomic.Int32
	t.Cleanup(func() { require.LessOrEqual(t, int(refusalCount.Load()), maxRefusalCount) })
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if call := restartBesideADistantSite(t, 260*time.Millisecond, seed); call.Err != nil {
				refusalCount.Add(1)
				require.GreaterOrEqual(t, call.Latency, refill.RequestTimeout-refill.DeadlineMargin, call.Err)
			}
		})
	}
}

func TestRestartedHostGetsAddressesFromADistantSiteAfterEveryRestart(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(1); seed <= 60 && err == nil; seed++ {
		err = restartBesideADistantSite(t, 260*time.Millisecond, seed).Err
	}
	knownbug.ExpectFailure(t, "N664", err, "has no free address")
}

func TestRestartedHostGetsAddressesFromASite400MillisecondsAway(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N664", restartBesideADistantSite(t, 400*time.Millisecond, 1).Err, "has no free address")
}
