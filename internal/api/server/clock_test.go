package server

import (
	"bufio"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

// controlTime makes clock advance, and complete its probes, only when the test says so.
func controlTime(clock *arrivalClock) (advance func(time.Duration)) {
	var now atomic.Int64
	clock.getSystemTime, clock.startProbe = func() time.Duration { return time.Duration(now.Load()) }, func() {}
	return func(duration time.Duration) { now.Add(int64(duration)) }
}

func TestARequestArrivedAfterTheLastProbeWasDue(t *testing.T) {
	clock := newArrivalClock()
	advance := controlTime(clock)
	advance(time.Hour)
	require.Equal(t, time.Hour, clock.estimateArrival(), "an idle server reads a request at once")
	advance(600 * time.Millisecond)
	require.Equal(t, time.Hour, clock.estimateArrival())
	clock.completeProbe()
	require.Equal(t, time.Hour+probeInterval, clock.estimateArrival())

	advance(probeInterval)
	clock.completeProbe()
	require.False(t, clock.pauses.IsEnabled, "an idle server must not probe")
}

func TestTheClockOmitsAPauseButNotStarvation(t *testing.T) {
	clock := newArrivalClock()
	advance := controlTime(clock)
	clock.beginRequest()
	for _, gap := range []time.Duration{probeInterval, 700 * time.Millisecond, 10 * time.Second, 1700 * time.Millisecond} {
		advance(gap)
		clock.completeProbe()
	}
	now, pausedTime := clock.readTime()
	require.Equal(t, probeInterval+2400*time.Millisecond, now)
	require.Equal(t, 10*time.Second, pausedTime)
}

func TestRequestAtTheEndOfAPauseHasTimeForAGrant(t *testing.T) {
	for pause := time.Duration(0); pause < 3*time.Second; pause += 50 * time.Millisecond {
		clock := newArrivalClock()
		advance := controlTime(clock)
		clock.estimateArrival()
		advance(pause)
		arrival := clock.estimateArrival()
		now, _ := clock.readTime()
		require.LessOrEqual(t, now-arrival, 600*time.Millisecond, "after a pause of %s", pause)
	}
}

func TestIdleServerCountsAShortPauseTowardTheDeadline(t *testing.T) {
	const refusalLatency = 1450 * time.Millisecond
	for pause := time.Duration(0); pause < 3*time.Second; pause += 50 * time.Millisecond {
		for idleTime := time.Duration(0); idleTime <= idleReadInterval; idleTime += 100 * time.Millisecond {
			for _, isReadingFirst := range []bool{false, true} {
				clock := newArrivalClock()
				controlTime(clock)(idleTime + pause)
				if isReadingFirst {
					clock.readTime()
				}
				age := idleTime + pause - clock.estimateArrival()
				require.LessOrEqual(t, age, min(pause, maxUnreadTime))
				if pause <= 1100*time.Millisecond {
					require.Less(t, pause+refusalLatency-age, 2*time.Second, "after a pause of %s", pause)
				}
			}
		}
	}
}

// slowListener lets time pass after each accept.
type slowListener struct {
	*net.UnixListener
	passTime func()
}

func (l slowListener) Accept() (net.Conn, error) {
	defer l.passTime()
	return l.UnixListener.Accept()
}

func TestTheLatencyIncludesTheTimeInTheBacklog(t *testing.T) {
	const connectionCount, acceptTime = 4, 100 * time.Millisecond
	server, _ := newTestServer(connectionCount)
	advance, latencies := controlTime(server.connections.clock), make(chan time.Duration, 1)
	server.AddRoute(fasthttp.MethodPut, "/latency", func(request *fasthttp.RequestCtx) error {
		latency, _ := GetCaller(request).MeasureDelays()
		latencies <- latency
		return nil
	})
	t.Chdir(t.TempDir())
	listener, err := ListenUnix("socket")
	require.NoError(t, err)
	var last net.Conn
	for range connectionCount {
		last, err = net.Dial("unix", "socket")
		require.NoError(t, err)
		defer last.Close()
	}
	sendRequest := func() {
		_, err := io.WriteString(last, formatRequest("PUT", "/latency", ""))
		require.NoError(t, err)
	}
	sendRequest()
	t.Cleanup(server.Start(slowListener{listener.(*net.UnixListener), func() {
		advance(acceptTime)
		server.connections.clock.completeProbe()
	}}))
	require.GreaterOrEqual(t, <-latencies, (connectionCount-1)*acceptTime)

	readResponse(t, bufio.NewReader(last))
	advance(probeInterval)
	server.connections.clock.completeProbe()
	advance(time.Minute)
	sendRequest()
	require.Zero(t, <-latencies, "the time that a connection is idle does not count")
}

func TestTheClockNoticesAPauseLateInARequest(t *testing.T) {
	clock := newArrivalClock()
	advance := controlTime(clock)
	clock.beginRequest()
	advance(probeInterval)
	clock.completeProbe()
	advance(10 * time.Second)
	_, pausedTime := clock.readTime()
	require.Equal(t, 10*time.Second, pausedTime)
}

func TestProbingContinuesAfterALateProbeOrARecentRequest(t *testing.T) {
	clock := newArrivalClock()
	advance := controlTime(clock)
	clock.estimateArrival()
	advance(2 * probeInterval)
	clock.completeProbe()
	require.True(t, clock.pauses.IsEnabled, "the probe was late")
	advance(probeInterval)
	clock.estimateArrival()
	clock.completeProbe()
	require.True(t, clock.pauses.IsEnabled, "a request has just arrived")
}
