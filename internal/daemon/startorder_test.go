package daemon_test

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/verification"
)

// delayNextStart runs action while the next start of host is blocked, after its node has started and before its socket
// exists. The start reads a file there, which this function replaces with a FIFO.
func delayNextStart(t *testing.T, host *daemontest.Host, action func()) {
	path := filepath.Join(host.Config.Storage.DataDirectory, "gc-observations.json")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	go func() {
		fifo, err := os.OpenFile(path, os.O_WRONLY, 0)
		if assert.NoError(t, err) {
			defer fifo.Close()
			assert.NoError(t, os.Remove(path))
			action()
			_, _ = fifo.WriteString("{}")
		}
	}()
}

func TestPeersGetNoProcessorTimeBeforeTheSocketExists(t *testing.T) {
	t.Parallel()
	seed, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer seed.Close()
	awaitDial := func(timeout time.Duration) error {
		_ = seed.SetDeadline(time.Now().Add(timeout))
		socket, err := seed.Accept()
		if err == nil {
			_ = socket.Close()
		}
		return err
	}
	host := daemontest.NewHost(t, "a-1", testCIDR).Start()
	host.Stop()
	host.Config.Seeds = []string{seed.Addr().String()}
	delayNextStart(t, host, func() {
		assert.NoFileExists(t, api.GetSocketPath(host.Config.Storage.RuntimeDirectory))
		assert.ErrorIs(t, awaitDial(time.Second), os.ErrDeadlineExceeded)
	})
	host.Start()
	require.NoError(t, awaitDial(time.Minute))
}

// The disk may predate a second member, which cannot connect during the start.
func TestSlowStartDoesNotUseUpTheWaitForWitnesses(t *testing.T) {
	t.Parallel()
	host := daemontest.StartCluster(t, testCIDR, "a-1")[0]
	host.Config.Listen = host.Daemon.Endpoint() // A probe of the previous endpoint would also delay the confirmation.
	host.Stop()
	delayNextStart(t, host, func() { time.Sleep(3 * verification.WitnessTimeout) })
	rebootHost(t, host)
	require.Equal(t, string(node.Verifying), host.GetOverview().State)
	host.WaitUntilServing()
}
