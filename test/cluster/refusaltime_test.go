package cluster_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/sendtime"
	"ringlet/internal/testing/testbed/cluster"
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

// allocateDuringPause sends a request with its send time at the start of a pause of host, and returns the reply.
func allocateDuringPause(t *testing.T, host *cluster.Host, id string) (reply string, latency time.Duration) {
	require.NoError(t, host.Pause())
	startTime := time.Now()
	connection, err := new(net.Dialer).DialContext(t.Context(), "unix", api.GetSocketPath(host.RuntimeDirectory))
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "PUT %s%s HTTP/1.0\r\nContent-Length: 0\r\n%s: %s\r\n\r\n",
		api.AllocationPrefix, id, sendtime.Header, sendtime.FormatNow())
	require.NoError(t, err)
	time.Sleep(1400 * time.Millisecond)
	require.NoError(t, host.Resume())
	content, err := io.ReadAll(connection)
	require.NoError(t, err)
	return string(content), time.Since(startTime)
}

// Without the send time, every attempt takes 2.25 s. A busy machine only adds to that.
func TestRequestWithItsSendTimeIsRefusedWithinTwoSecondsDespiteAPause(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	host := f.FindHost("a1")
	f.requireWholeBlockUsable(host)
	requireTimelyRefusal := func() {
		var latencies []time.Duration
		for len(latencies) == 0 || (len(latencies) < 10 && slices.Min(latencies) >= 2*time.Second) {
			reply, latency := allocateDuringPause(t, host, "late")
			require.Contains(t, reply, "no_space")
			latencies = append(latencies, latency)
		}
		require.Less(t, slices.Min(latencies), 2*time.Second)
	}
	requireTimelyRefusal()
	peers := []*cluster.Host{f.FindHost("a2"), f.FindHost("a3")}
	for _, peer := range peers {
		require.NoError(t, peer.Kill())
	}
	requireTimelyRefusal()
	for _, peer := range peers {
		require.NoError(t, peer.Start(f.newContext()))
	}
	require.NoError(t, f.WaitUntilServing(f.newContext()))
}
