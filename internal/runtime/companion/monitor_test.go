package companion

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

// serveProtocols answers one command as BIRD does, and returns the socket's path.
func serveProtocols(t *testing.T, rows string) string {
	path := fmt.Sprintf("@ringlet-test-bird-%d-%p", os.Getpid(), t)
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			fmt.Fprintln(connection, "0001 BIRD 2.0.12 ready.")
			bufio.NewScanner(connection).Scan()
			fmt.Fprint(connection, "1002-device1 Device --- up 20:00:00.000\n"+rows+"0000 \n")
		}
	}()
	return path
}

func pollOnce(t *testing.T, bgpSocket, runtimeDirectory string) *Monitor {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var monitor Monitor
	monitor.Run(ctx, bgpSocket, runtimeDirectory)
	return &monitor
}

func TestEachWayToLackABGPSessionIsAProblem(t *testing.T) {
	const established = " first BGP --- up 20:00:00.000 Established\n"
	require.Empty(t, pollOnce(t, "", t.TempDir()).ListRouteProblems())
	require.Empty(t, pollOnce(t, serveProtocols(t, established), t.TempDir()).ListRouteProblems())
	require.Contains(t, pollOnce(t, t.TempDir()+"/absent", t.TempDir()).ListRouteProblems()[0], "BIRD does not answer")
	for rows, expected := range map[string]string{
		"": "has no BGP session",
		established + " second BGP --- start 20:00:00.000 Idle No link\n": "the BGP session second is down (Idle No link)",
	} {
		t.Run(expected, func(t *testing.T) {
			problems := pollOnce(t, serveProtocols(t, rows), t.TempDir()).ListRouteProblems()
			require.Len(t, problems, 1)
			require.Contains(t, problems[0], expected)
		})
	}
}

func TestEachLineOfTheAgentIsANotice(t *testing.T) {
	directory := t.TempDir()
	require.Empty(t, pollOnce(t, "", directory).ListNotices())
	require.NoError(t, os.WriteFile(api.GetAgentNoticesPath(directory), []byte("first notice\nsecond\n"), 0o600))
	require.Equal(t, []string{"first notice", "second"}, pollOnce(t, "", directory).ListNotices())
}
