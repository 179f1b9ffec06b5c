package server

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

// recordingService records the ID of each call that would change state.
type recordingService struct{ changedIDs []string }

func (s *recordingService) Allocate(id string, request api.AllocationRequest, _ Caller) (api.Allocation, error) {
	s.changedIDs = append(s.changedIDs, id)
	return api.Allocation{ID: id, Address: *cmp.Or(request.Address, new(netip.Addr))}, nil
}

func (s *recordingService) Release(id string, _ Caller) error {
	s.changedIDs = append(s.changedIDs, id)
	return nil
}

func (s *recordingService) GetAllocation(id string) (api.Allocation, error) {
	return api.Allocation{}, api.NewError(api.Code(id), "the ID selects the error code")
}

func (s *recordingService) ListAllocations() (api.AllocationList, error) {
	return api.AllocationList{}, nil
}

// memoryConnection supplies fixed input and collects the output.
type memoryConnection struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (c *memoryConnection) Read(buffer []byte) (int, error)  { return c.input.Read(buffer) }
func (c *memoryConnection) Write(buffer []byte) (int, error) { return c.output.Write(buffer) }
func (*memoryConnection) SetReadDeadline(time.Time) error    { return nil }
func (*memoryConnection) SetWriteDeadline(time.Time) error   { return nil }

func newTestServer(maxConnectionCount int) (*Server, *recordingService) {
	server, service := New(slog.New(slog.DiscardHandler), maxConnectionCount), &recordingService{}
	server.AddAllocationRoutes(service)
	return server, service
}

func serveInput(input string) (output *bufio.Reader, changedIDs []string) {
	server, service := newTestServer(1)
	pipe, _ := net.Pipe()
	connection := &memoryConnection{Conn: pipe, input: strings.NewReader(input)}
	_ = server.http.ServeConn(server.connections.addConnection(connection)) // The reply reports a malformed request.
	return bufio.NewReader(&connection.output), service.changedIDs
}

func formatRequest(method, target, body string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: ringlet\r\nContent-Length: %d\r\n\r\n%s", method, target, len(body), body)
}

func readResponse(t *testing.T, output *bufio.Reader) (status int, body string) {
	var response fasthttp.Response
	require.NoError(t, response.Read(output))
	return response.StatusCode(), string(response.Body())
}

// malformedRequests maps each request to a part of the expected message.
var malformedRequests = map[string]string{
	formatRequest("PUT", "/v1/allocations/", ""):                                "is empty",
	formatRequest("PUT", "/v1/allocations/"+strings.Repeat("a", 513), ""):       "the limit is 512",
	formatRequest("PUT", "/v1/allocations/"+strings.Repeat("a", 5000), ""):      "exceed 4096 bytes",
	formatRequest("PUT", "/v1/allocations/a%0Ab", ""):                           "not printable",
	formatRequest("DELETE", "/v1/allocations/a%FF", ""):                         "not printable",
	formatRequest("PUT", "/v1/allocations/100%", ""):                            "not percent-encoded",
	formatRequest("PUT", "/v1/allocations/a?address=10.32.0.9", ""):             "no query",
	formatRequest("POST", "/v1/allocations/a", ""):                              "does not support method",
	formatRequest("DELETE", "/v1/allocations", ""):                              "does not support method",
	formatRequest("PUT", "/v1/allocations/a", `{"ip": "10.32.0.9"}`):            "unknown field",
	formatRequest("PUT", "/v1/allocations/a", `{"address": ""}`):                "is empty",
	formatRequest("PUT", "/v1/allocations/a", `{"address": "10.32.0.256"}`):     "10.32.0.256",
	formatRequest("PUT", "/v1/allocations/a", `{"address": 9}`):                 "invalid JSON",
	formatRequest("PUT", "/v1/allocations/a", `{"address"`):                     "invalid JSON",
	formatRequest("PUT", "/v1/allocations/a", `{} {"address": "10.32.0.9"}`):    "unexpected data",
	formatRequest("PUT", "/v1/allocations/a", "{}"+strings.Repeat(" ", 5000)):   "too large",
	"PUT /v1/allocations/a HTTP/1.1\r\nHost: x\r\nContent-Length: many\r\n\r\n": "malformed HTTP",
	"allocate\r\n\r\n": "malformed HTTP",
}

func TestMalformedRequestsAreRefusedWithTheCause(t *testing.T) {
	for request, expected := range malformedRequests {
		output, changedIDs := serveInput(request)
		status, body := readResponse(t, output)
		var failure api.Error
		require.NoError(t, json.Unmarshal([]byte(body), &failure), body)
		require.Equal(t, 400, status, request)
		require.Equal(t, api.InvalidRequest, failure.Code)
		require.Contains(t, failure.Message, expected)
		require.Empty(t, changedIDs)
	}
}

func TestEachOutcomeHasItsHTTPStatus(t *testing.T) {
	for code, expected := range map[string]int{"not_found": 404, "address_in_use": 409, "no_space": 503, "not_ready": 503, "storage_failed": 503} {
		output, _ := serveInput(formatRequest("GET", api.AllocationPrefix+code, ""))
		status, _ := readResponse(t, output)
		require.Equal(t, expected, status, code)
	}
	output, changedIDs := serveInput(formatRequest("DELETE", "/v1/allocations/a//b/../c%2F", "") +
		formatRequest("PUT", "/v1/allocations/d", "\ufeff{\"address\": \"10.32.0.9\"}\r\n") + formatRequest("GET", "/v2/status", ""))
	for _, expected := range []int{204, 200, 404} {
		status, _ := readResponse(t, output)
		require.Equal(t, expected, status)
	}
	require.Equal(t, []string{"a//b/../c/", "d"}, changedIDs)
}

func FuzzLocalRequest(f *testing.F) {
	for request := range malformedRequests {
		f.Add(request)
	}
	f.Add(formatRequest("PUT", "/v1/allocations/cni%2Fpods%2Fabc%2Feth0", `{"address":"10.32.0.9"}`) + formatRequest("DELETE", "/v1/allocations/a", ""))
	f.Add("PUT /v1/allocations/a HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		_, changedIDs := serveInput(input)
		require.LessOrEqual(t, len(changedIDs), strings.Count(input, api.AllocationPrefix))
		for _, id := range changedIDs {
			require.NoError(t, api.ValidateID(id))
		}
	})
}

func TestSocketIsForItsOwnerAndReplacesOnlyASocket(t *testing.T) {
	t.Chdir(t.TempDir())
	defer syscall.Umask(syscall.Umask(0))
	for range 2 {
		listener, err := ListenUnix("socket")
		require.NoError(t, err)
		defer listener.Close()
		metadata, err := os.Stat("socket")
		require.NoError(t, err)
		require.Equal(t, fs.ModeSocket|0o600, metadata.Mode())
	}
	require.NoError(t, os.WriteFile("file", nil, 0o600))
	_, err := ListenUnix("file")
	require.ErrorContains(t, err, "is not a socket")
	_, err = ListenUnix(strings.Repeat("a", maxSocketPathBytes+1))
	require.ErrorContains(t, err, "shorter --runtime-dir")
}
