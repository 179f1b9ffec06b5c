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

// The deadline passes while the daemon does not run, although the caller has done its part in time.
func TestExpiredDeadlineDoesNotFailAReadySocket(t *testing.T) {
	t.Chdir(t.TempDir())
	listener, err := ListenUnix("socket")
	require.NoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("unix", "socket")
	require.NoError(t, err)
	defer caller.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	current := newConnectionTable(1).addConnection(accepted)
	defer current.Close()
	expired, buffer := time.Now().Add(-time.Second), make([]byte, 16)

	_, err = io.WriteString(caller, "request")
	require.NoError(t, err)
	require.NoError(t, current.SetReadDeadline(expired))
	count, err := current.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "request", string(buffer[:count]))

	require.NoError(t, current.SetWriteDeadline(expired))
	_, err = current.Write([]byte("reply"))
	require.NoError(t, err)

	require.NoError(t, current.SetReadDeadline(expired))
	_, err = current.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestTimeoutOfAValidRequestIsNotReportedAsInvalid(t *testing.T) {
	request := formatRequest("PUT", "/v1/allocations/a", `{"name": "web"}`)
	for _, receivedBytes := range []int{1, 10, len(request) - 5} {
		server, service := newTestServer(1)
		pipe, _ := net.Pipe()
		input := io.MultiReader(strings.NewReader(request[:receivedBytes]), iotest.ErrReader(os.ErrDeadlineExceeded))
		connection := &memoryConnection{Conn: pipe, input: input}
		_ = server.http.ServeConn(server.connections.addConnection(connection)) // The reply reports the error.
		status, body := readResponse(t, bufio.NewReader(&connection.output))
		require.Equal(t, fasthttp.StatusServiceUnavailable, status, "after %d bytes: %s", receivedBytes, body)
		require.Contains(t, body, `"not_ready"`)
		require.Empty(t, service.changedIDs)
	}
}
