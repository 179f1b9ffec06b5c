package cluster_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/localapi"
)

// A host that hears from its peers uses all of its time. A busy machine only adds to
// that, so the fastest refusal is an upper bound on the daemon's own waits.
func TestRefusalInAFullBlockArrivesWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	host := f.FindHost("a1")
	f.requireWholeBlockUsable(host)
	var durations []time.Duration
	for range 5 {
		startTime := time.Now()
		reply := f.startContainer(host, netip.Addr{})
		durations = append(durations, time.Since(startTime))
		require.Equal(t, localapi.Outcome("no_space"), reply.Outcome, reply.Message)
	}
	require.Less(t, slices.Min(durations), 2*time.Second)
}
