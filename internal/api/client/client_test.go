package client

import (
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestResetConnectionIsNotReportedAsEOF(t *testing.T) {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "ringlet-")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", api.GetSocketPath(directory))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = connection.Read(make([]byte, 1))
			_ = connection.Close()
		}
	}()
	require.ErrorIs(t, New(directory).Release(t.Context(), "web"), syscall.ECONNRESET)
}
