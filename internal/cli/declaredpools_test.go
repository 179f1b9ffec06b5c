package cli_test

import (
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api/poolagent"
)

// startPoolAgent returns a runtime directory without a daemon, whose agent gives one reply to every request.
func startPoolAgent(t *testing.T, statusCode int, reply string) (directory string) {
	directory = t.TempDir()
	listener, err := net.Listen("unix", filepath.Join(directory, poolagent.SocketName))
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(statusCode)
			_, _ = io.WriteString(writer, reply)
		}))
	}()
	return directory
}

func TestPoolRemoveRefusesAPoolThatTheChartMayDeclare(t *testing.T) {
	removePool := func(name, directory string) string {
		return runCommand(t, 1, "pool", "remove", name, "--runtime-dir", directory)
	}
	connected := startPoolAgent(t, http.StatusOK, `["batch", "payments"]`)
	require.Contains(t, removePool("payments", connected), "the chart's value pools declares")
	require.Contains(t, removePool("pay", connected), "cannot reach the daemon")
	require.Contains(t, removePool("payments", t.TempDir()), "cannot reach the daemon")
	isolated := startPoolAgent(t, http.StatusServiceUnavailable, `{"code": "operation_failed", "message": "timeout"}`)
	require.Contains(t, removePool("payments", isolated), "cannot tell whether")
}
