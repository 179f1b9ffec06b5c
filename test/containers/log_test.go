package containers

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDaemonExitsWhileNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	host := newHost(t, nil, "--cidr", fleetBlock, "--name", "a-001", "--listen", "127.0.0.1:0")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	pipeBytes, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1)
	require.NoError(t, err)
	command := newCommand(host.arguments...)
	command.Stderr = writer
	require.NoError(t, command.Start())
	killDaemon := func() { _ = command.Process.Kill() }
	defer killDaemon()
	waitForSuccess(t, host.formatCommand("init")...)
	for index := range pipeBytes / 400 {
		host.runRinglet("allocate", fmt.Sprintf("%0500d", index))
	}
	require.NoError(t, command.Process.Signal(unix.SIGTERM))
	defer time.AfterFunc(waitTimeout, killDaemon).Stop()
	require.NoError(t, command.Wait())
}
