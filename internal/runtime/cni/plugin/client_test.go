package plugin

import (
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddRepeatsARequestWhoseGrantIsPending(t *testing.T) {
	daemon := mockDaemon{directory: t.TempDir()}
	listener, err := net.Listen("unix", filepath.Join(daemon.directory, socketName))
	require.NoError(t, err)
	defer listener.Close()
	var requestCount atomic.Int32
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			reply := allocationReply
			if requestCount.Add(1) <= 2 {
				writer.WriteHeader(http.StatusServiceUnavailable)
				reply = `{"code": "not_ready", "cause": "grant_pending", "message": "retry at once"}`
			}
			_, _ = io.WriteString(writer, reply)
		}))
	}()
	require.Contains(t, requireResult(t, daemon.formatConfig("", ""), nil), "10.32.0.9")
}
