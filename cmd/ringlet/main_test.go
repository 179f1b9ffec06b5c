package main

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// childVariable makes the test executable behave as the ringlet executable.
const childVariable = "RINGLET_TEST_CHILD"

const socketPath = "run/ringlet.sock"

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
	}
	m.Run()
}

func newCommand(t testing.TB, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), childVariable+"=1", "RINGLET_CONFIG=ringlet.toml", "NOTIFY_SOCKET=notify.sock")
	return command
}

func runCommand(t testing.TB, arguments ...string) string {
	output, err := newCommand(t, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// prepareHost configures a host in a new working directory. The result starts its
// daemon, waits for the notification to systemd, and returns the process and its log.
func prepareHost(t testing.TB) (startDaemon func() (*exec.Cmd, *bufio.Scanner)) {
	t.Chdir(t.TempDir())
	const config = `
cidr = "10.32.0.0/20"
listen = "127.0.0.1:0"
key-file = "key"
data-dir = "data"
runtime-dir = "run"
log-format = "json"
`
	require.NoError(t, os.WriteFile("ringlet.toml", []byte(config), 0o600))
	runCommand(t, "keygen", "key")
	systemd, err := net.ListenPacket("unixgram", "notify.sock")
	require.NoError(t, err)
	t.Cleanup(func() { _ = systemd.Close() })
	require.NoError(t, systemd.SetDeadline(time.Now().Add(time.Minute)))
	return func() (*exec.Cmd, *bufio.Scanner) {
		daemon := newCommand(t, "daemon", "--scan", "off")
		log, err := daemon.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, daemon.Start())
		notification := make([]byte, 64)
		length, _, err := systemd.ReadFrom(notification)
		require.NoError(t, err)
		require.Equal(t, "READY=1", string(notification[:length]))
		return daemon, bufio.NewScanner(log)
	}
}

func TestDaemonProcessHandlesSignalsAndNotifiesSystemd(t *testing.T) {
	startDaemon := prepareHost(t)
	killed, _ := startDaemon()
	runCommand(t, "init")
	require.Equal(t, "10.32.0.9\n", runCommand(t, "allocate", "web-1", "--address", "10.32.0.9"))
	require.NoError(t, killed.Process.Kill())
	require.Error(t, killed.Wait())

	daemon, log := startDaemon()
	require.NoError(t, daemon.Process.Signal(syscall.SIGHUP))
	for !strings.Contains(log.Text(), `"msg":"reloaded the keys"`) {
		require.True(t, log.Scan(), "the daemon exited on SIGHUP")
	}
	require.Equal(t, "10.32.0.9\n", runCommand(t, "allocate", "web-1"))
	require.NoError(t, daemon.Process.Signal(syscall.SIGTERM))
	require.NoError(t, daemon.Wait())
	require.NoFileExists(t, socketPath)
}
