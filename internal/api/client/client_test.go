package client

import (
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

func listenInRuntimeDirectory(t *testing.T) (string, net.Listener) {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "ringlet-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", api.GetSocketPath(directory))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return directory, listener
}

func TestResetConnectionIsNotReportedAsEOF(t *testing.T) {
	directory, listener := listenInRuntimeDirectory(t)
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = connection.Read(make([]byte, 1))
			_ = connection.Close()
		}
	}()
	require.ErrorIs(t, New(directory).Release(t.Context(), "web"), syscall.ECONNRESET)
}

func TestAllocationIsRepeatedOnlyWhileItsGrantIsPending(t *testing.T) {
	directory, listener := listenInRuntimeDirectory(t)
	go func() {
		_ = fasthttp.Serve(listener, func(request *fasthttp.RequestCtx) {
			request.SetStatusCode(fasthttp.StatusServiceUnavailable)
			if request.ConnID() <= 2 {
				request.SetBodyString(`{"code": "not_ready", "cause": "grant_pending", "message": "pending"}`)
			} else {
				request.SetBodyString(`{"code": "no_space", "message": "final"}`)
			}
		})
	}()
	_, err := New(directory).Allocate(t.Context(), "web", netip.Addr{})
	require.ErrorContains(t, err, "final")
}
