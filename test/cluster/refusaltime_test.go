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

// A daemon that does not notice the pause takes 2.2 s in every attempt. A busy machine only adds to that.
func TestRefusalAfterAShortPauseOfAnIdleDaemonArrivesWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	const idleTime, pause = time.Second, 800 * time.Millisecond
	f := startCluster(t, 3)
	host, owner := f.FindHost("a1"), f.FindHost("a2")
	address := listOwnedRanges(t, host, owner)[0].Last.Prev()
	require.NoError(t, owner.Kill())
	var durations []time.Duration
	for len(durations) == 0 || (len(durations) < 10 && slices.Min(durations) >= 2*time.Second) {
		time.Sleep(idleTime)
		require.NoError(t, host.Pause())
		startTime, replies := time.Now(), make(chan localapi.Reply, 1)
		go func() { replies <- f.startContainer(host, address) }()
		time.Sleep(pause)
		require.NoError(t, host.Resume())
		reply := <-replies
		durations = append(durations, time.Since(startTime))
		require.Equal(t, localapi.NotReady, reply.Outcome, reply.Message)
		require.Contains(t, reply.Message, "does not own the address")
	}
	require.Less(t, slices.Min(durations), 2*time.Second)
	f.startServing(owner)
}
