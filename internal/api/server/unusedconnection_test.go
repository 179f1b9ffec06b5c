package server

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/testing/knownbug"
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
	var violation error
	if status, body := readResponse(t, replies); status != fasthttp.StatusOK {
		violation = fmt.Errorf("the reply has status %d: %s", status, body)
	}
	knownbug.ExpectFailure(t, "N565", violation, "was not read within")
}
