package server

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

const backlogCount = 4 * maxResumedCount

// startWithBacklog starts a server whose clock has had gap, with backlogCount requests in its listener. Each
// request sends its latency to started, and ends with an element of finish.
func startWithBacklog(t *testing.T, gap time.Duration) (started chan time.Duration, finish chan struct{}) {
	server, _ := newTestServer(backlogCount)
	origin := time.Now().Add(-gap)
	server.connections.clock.getSystemTime = func() time.Duration { return time.Since(origin) }
	started, finish = make(chan time.Duration, backlogCount), make(chan struct{})
	server.AddRoute(fasthttp.MethodPut, "/wait", func(request *fasthttp.RequestCtx) error {
		latency, _ := GetCaller(request).MeasureDelays()
		started <- latency
		<-finish
		return nil
	})
	t.Chdir(t.TempDir())
	listener, err := ListenUnix("socket")
	require.NoError(t, err)
	for range backlogCount {
		client, err := net.Dial("unix", "socket")
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		_, err = io.WriteString(client, formatRequest("PUT", "/wait", ""))
		require.NoError(t, err)
	}
	t.Cleanup(server.Start(listener))
	t.Cleanup(func() { close(finish) })
	return started, finish
}

// K17: hundreds of waiting requests delayed the handshakes with the matchmakers by up to a second.
func TestBacklogAfterAPauseWaitsForTheFirstRequestsAndKeepsItsDeadline(t *testing.T) {
	startTime := time.Now()
	started, _ := startWithBacklog(t, 10*time.Second)
	for range maxResumedCount {
		<-started
	}
	for range backlogCount - maxResumedCount {
		latency := <-started
		require.GreaterOrEqual(t, time.Since(startTime), resumeLimitDuration)
		require.Greater(t, latency, maxBacklogTime+(resumeLimitDuration-maxBacklogTime)/2)
	}
}

func TestBacklogAfterAPauseIsReadAsFastAsRequestsEnd(t *testing.T) {
	started, finish := startWithBacklog(t, 10*time.Second)
	for range backlogCount {
		require.Less(t, <-started, resumeLimitDuration)
		finish <- struct{}{}
	}
}

func TestBacklogWithoutAPauseIsReadAtOnce(t *testing.T) {
	started, _ := startWithBacklog(t, 0)
	for range backlogCount {
		require.Less(t, <-started, resumeLimitDuration)
	}
}
