package refill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// restartBesideADistantSite restarts a host that its own site has just lost, and returns the first refusal of a start that
// needs the other site's addresses. It considers the seeds on which the first link takes at most maxLinkDelay.
func restartBesideADistantSite(t *testing.T, roundTrip, maxLinkDelay time.Duration) error {
	linkedCount := 0
	for seed := range uint64(6) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18", Seed: seed + 1, InterSiteDelay: roundTrip / 2}, 10, 4)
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
		call := host.AllocateNext()
		cluster.RunFor(maxLinkDelay)
		if len(host.Node.Network.Neighbors()) == 0 {
			continue
		}
		if linkedCount++; call.Wait().Err != nil {
			return call.Err
		}
	}
	require.Positive(t, linkedCount)
	return nil
}

func TestRestartedHostGetsAddressesOverItsFirstDistantLink(t *testing.T) {
	t.Parallel()
	require.NoError(t, restartBesideADistantSite(t, 260*time.Millisecond, 800*time.Millisecond))
}

func TestRestartedHostGetsAddressesFromASite400MillisecondsAway(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "N664", restartBesideADistantSite(t, 400*time.Millisecond, 5*time.Second), "has no free address")
}
