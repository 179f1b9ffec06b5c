package server

import (
	"bufio"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

const largeReplyBytes = 2 << 20

// socketFixture is a server with the routes /large and /blocked, on a real socket.
type socketFixture struct {
	*Server
	t *testing.T
	// entered receives a value from each request for /blocked, which then waits for unblocked.
	entered, unblocked chan struct{}
}

func startSocketFixture(t *testing.T, maxConnectionCount int) socketFixture {
	t.Chdir(t.TempDir())
	listener, err := ListenUnix("socket")
	require.NoError(t, err)
	server, _ := newTestServer(maxConnectionCount)
	f := socketFixture{server, t, make(chan struct{}), make(chan struct{})}
	server.AcceptEmptyHost()
	server.AddRoute("GET", "/large", func(request *fasthttp.RequestCtx) error {
		return WriteJSON(request, strings.Repeat("a", largeReplyBytes))
	})
	server.AddRoute("GET", "/blocked", func(request *fasthttp.RequestCtx) error {
		f.entered <- struct{}{}
		<-f.unblocked
		return WriteJSON(request, "unblocked")
	})
	t.Cleanup(server.Start(listener))
	return f
}

func (f socketFixture) openConnection(input string) net.Conn {
	connection, err := net.Dial("unix", "socket")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	f.resetDeadline(connection)
	_, _ = io.WriteString(connection, input) // A refused connection may be closed already.
	return connection
}

// resetDeadline limits the duration of the next request on connection.
func (f socketFixture) resetDeadline(connection net.Conn) {
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(20*time.Second)))
}

func (f socketFixture) readBody(connection net.Conn) string {
	_, body := readResponse(f.t, bufio.NewReader(connection))
	return body
}

func TestOldestIdleConnectionMakesRoomForANewOne(t *testing.T) {
	listRequest := formatRequest("GET", api.AllocationsPath, "")
	for name, input := range map[string]string{
		"silent":            "",
		"unfinished header": listRequest[:20],
		"unfinished body":   strings.TrimSuffix(formatRequest("PUT", api.AllocationPrefix+"a", "{}"), "}"),
	} {
		t.Run(name, func(t *testing.T) {
			f := startSocketFixture(t, 2)
			oldest, newer := f.openConnection(input), f.openConnection("")
			require.Contains(t, f.readBody(f.openConnection(listRequest)), "allocations")
			_, err := io.ReadAll(oldest)
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
			_, err = io.WriteString(newer, listRequest)
			require.NoError(t, err)
			require.Contains(t, f.readBody(newer), "allocations")
		})
	}
}

func TestRunningRequestIsNeverEvicted(t *testing.T) {
	f := startSocketFixture(t, 1)
	running := f.openConnection(formatRequest("GET", "/blocked", ""))
	<-f.entered
	require.Contains(t, f.readBody(f.openConnection("")), "limit of 1 running requests")
	close(f.unblocked)
	require.Contains(t, f.readBody(running), "unblocked")
}

func TestUnreadRepliesHoldBoundedMemory(t *testing.T) {
	const callerCount = 2 * maxUnreadBytes / largeReplyBytes
	f := startSocketFixture(t, api.MaxConnectionCount)
	var callers []net.Conn
	for range callerCount {
		caller := f.openConnection(formatRequest("GET", "/large", ""))
		_, err := caller.Read(make([]byte, 1))
		require.NoError(t, err)
		callers = append(callers, caller)
	}
	completeCount := 0
	for _, caller := range callers {
		if _, err := io.CopyN(io.Discard, caller, largeReplyBytes); err == nil {
			completeCount++
		}
	}
	require.Positive(t, completeCount)
	require.LessOrEqual(t, completeCount*largeReplyBytes, maxUnreadBytes)
}

func TestIdleConnectionKeepsNoLargeReply(t *testing.T) {
	const callerCount = 2 * maxUnreadBytes / largeReplyBytes
	f := startSocketFixture(t, api.MaxConnectionCount)
	var callers []net.Conn
	for range callerCount {
		caller := f.openConnection(formatRequest("GET", "/large", ""))
		require.Greater(t, len(f.readBody(caller)), largeReplyBytes)
		callers = append(callers, caller)
	}
	for _, caller := range callers {
		f.resetDeadline(caller)
		_, err := io.WriteString(caller, formatRequest("GET", api.AllocationsPath, ""))
		require.NoError(t, err)
		require.Contains(t, f.readBody(caller), "allocations")
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&memory)
	require.Less(t, memory.HeapAlloc, uint64(maxUnreadBytes))
}

func TestQueriesBeyondTheLimitDoNotDelayAllocations(t *testing.T) {
	f := startSocketFixture(t, api.MaxConnectionCount)
	defer close(f.unblocked)
	for range maxQueryCount {
		f.openConnection(formatRequest("GET", "/blocked", ""))
		<-f.entered
	}
	require.Contains(t, f.readBody(f.openConnection(formatRequest("PUT", api.AllocationPrefix+"web", ""))), "web")
	require.Contains(t, f.readBody(f.openConnection(formatRequest("GET", "/large", ""))), "concurrent queries")
}

func TestEmptyHostHeaderIsAccepted(t *testing.T) {
	f := startSocketFixture(t, 1)
	require.Contains(t, f.readBody(f.openConnection("GET /v1/allocations HTTP/1.1\r\nHost: \r\n\r\n")), "allocations")
}
