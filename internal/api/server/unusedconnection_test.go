package server

import (
	"bufio"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

// The test reduces transferTimeout, and leaves idleTimeout unchanged.
func TestFirstRequestIsServedOnAConnectionThatWasUnusedForTheTransferTimeout(t *testing.T) {
	t.Chdir(t.TempDir())
	listener, err := ListenUnix("socket")
	require.NoError(t, err)
	server, _ := newTestServer(1)
	server.http.ReadTimeout = 50 * time.Millisecond
	t.Cleanup(server.Start(listener))
	fixture := socketFixture{Server: server, t: t}
	connection := fixture.openConnection("")
	replies := bufio.NewReader(connection)
	_, _ = replies.Peek(1) // It waits for an unrequested reply, or for the deadline of connection.

	fixture.resetDeadline(connection)
	_, _ = io.WriteString(connection, formatRequest("PUT", "/v1/allocations/a", "{}")) // The server may have closed connection.
	status, body := readResponse(t, replies)
	require.Equal(t, fasthttp.StatusOK, status, body)
}

func TestUnusedConnectionIsClosedWithoutAReply(t *testing.T) {
	server, _ := newTestServer(1)
	pipe, _ := net.Pipe()
	unused := &memoryConnection{Conn: pipe, input: iotest.ErrReader(os.ErrDeadlineExceeded)}
	current := server.connections.addConnection(unused)
	current.isUnused = true
	require.NoError(t, server.http.ServeConn(current))
	require.Empty(t, unused.output.String())
}

func TestTransferTimeoutOfAFirstRequestStartsAtItsFirstByte(t *testing.T) {
	pipe, _ := net.Pipe()
	current := newConnectionTable(1).addConnection(&memoryConnection{Conn: pipe, input: strings.NewReader("P")})
	current.isUnused = true
	require.NoError(t, current.SetReadDeadline(time.Now().Add(transferTimeout)))
	require.WithinDuration(t, time.Now().Add(idleTimeout), current.readDeadline.applied, transferTimeout/2)
	_, err := current.Read(make([]byte, 1))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(transferTimeout), current.readDeadline.applied, transferTimeout/2)
}
