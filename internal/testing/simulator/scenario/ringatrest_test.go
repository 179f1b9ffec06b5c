package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// The minute covers the reuse delay of the last release, and promisedTimeout after it.
func TestRingIsConstantAMinuteAfterUnevenLoad(t *testing.T) {
	t.Parallel()
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/20", IsLarge: true}, 25, 25)
	for range 20 {
		for _, loaded := range cluster.Hosts {
			for _, id := range loaded.ListContainers() {
				if cluster.Random.IntN(3) == 0 {
					loaded.Release(id)
				}
			}
			startCount := 10
			if cluster.Random.IntN(15) == 0 {
				startCount = 150
			}
			for range startCount {
				loaded.AllocateNext()
			}
		}
		cluster.RunFor(2 * time.Second)
	}
	cluster.RunFor(time.Minute)
	countBefore := cluster.SumCounters()["refill.fragments_returned"]
	cluster.RunFor(promisedTimeout)
	require.Equal(t, countBefore, cluster.SumCounters()["refill.fragments_returned"], "fragments were returned after an idle minute")
}
