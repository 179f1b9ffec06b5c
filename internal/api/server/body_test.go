package server

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

func TestTruncatedBodyAllocatesNothing(t *testing.T) {
	for _, request := range []string{
		formatRequest("PUT", "/v1/allocations/a", " {} "),
		"PUT /v1/allocations/a HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n \r\n2\r\n{}\r\n0\r\n\r\n",
	} {
		for length := range strings.Index(request, "}") + 2 {
			_, changedIDs := serveInput(request[:length])
			require.Empty(t, changedIDs, "%q", request[:length])
		}
		_, changedIDs := serveInput(request + request)
		require.Equal(t, []string{"a", "a"}, changedIDs)
	}
}

func TestBodyOfRefusedRequestIsNotParsedAsRequest(t *testing.T) {
	for _, target := range []string{"/unknown", api.AllocationsPath, api.AllocationPrefix + "a"} {
		for _, offset := range []int{0, maxSmallBodyBytes, maxSmallBodyBytes + 1} {
			body := strings.Repeat(" ", offset) + formatRequest("DELETE", api.AllocationPrefix+"b", "")
			_, changedIDs := serveInput(formatRequest("PUT", target, body))
			require.Empty(t, changedIDs, "target %s, offset %d", target, offset)
		}
	}
}

func TestLargeBodiesAreLimitedInSizeAndCount(t *testing.T) {
	server, _ := newTestServer(api.MaxConnectionCount)
	server.AddRoute("POST", "/large", func(request *fasthttp.RequestCtx) error { return WriteJSON(request, len(request.PostBody())) })
	server.AllowLargeBodies("/large")
	openConnection := func() net.Conn {
		clientEnd, serverEnd := net.Pipe()
		t.Cleanup(func() { _ = clientEnd.Close() })
		go func() { _ = server.http.ServeConn(server.connections.addConnection(serverEnd)) }()
		return clientEnd
	}
	requireReply := func(connection net.Conn, input, expected string) {
		go func() { _, _ = io.WriteString(connection, input) }() // A refusal interrupts the write.
		_, body := readResponse(t, bufio.NewReader(connection))
		require.Contains(t, body, expected)
	}
	request := formatRequest("POST", "/large", strings.Repeat(" ", 100_000))
	var unfinished net.Conn
	for range maxLargeBodyCount {
		unfinished = openConnection()
		_, err := io.WriteString(unfinished, request[:len(request)-1])
		require.NoError(t, err)
	}
	requireReply(openConnection(), request, "limit of 2 concurrent bodies")
	requireReply(openConnection(), formatRequest("POST", "/large", strings.Repeat(" ", 777)), "777")
	requireReply(unfinished, " ", "100000")
	requireReply(openConnection(), request, "100000")
	requireReply(openConnection(), formatRequest("POST", "/large", strings.Repeat(" ", api.MaxBodyBytes+1)), "too large")
}
