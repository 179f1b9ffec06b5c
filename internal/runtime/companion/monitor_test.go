package companion

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/netip"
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
			fmt.Fprint(connection, "1002-device1 Device --- up 20:00:00.000\n \n"+rows+"0000 \n")
		}
	}()
	return path
}

func pollOnce(t *testing.T, bgpSocket, runtimeDirectory string) *Monitor {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var monitor Monitor
	monitor.Run(ctx, bgpSocket, runtimeDirectory, func() []api.HostRoutes { return nil })
	return &monitor
}

func formatSession(family string, importedCount int) string {
	return fmt.Sprintf(" first BGP --- up 20:00:00.000 Established\n  Channel %s\n   Routes: %d imported\n \n",
		family, importedCount)
}

func TestEstablishedSessionsWithoutTheRoutesOfAFamilyAreAProblem(t *testing.T) {
	ipv4Only := []netip.Prefix{netip.MustParsePrefix("10.32.0.0/12")}
	dualStack := []netip.Prefix{ipv4Only[0], netip.MustParsePrefix("fd00:32::/64")}
	ipv4, emptyIPv4, ipv6 := formatSession("ipv4", 2), formatSession("ipv4", 0), formatSession("ipv6", 2)
	for name, test := range map[string]struct {
		rows          string
		blocks        []netip.Prefix
		expectsRoutes bool
		expected      string
	}{
		"both families":          {ipv4 + ipv6, dualStack, true, ""},
		"one router with routes": {ipv4 + emptyIPv4, ipv4Only, true, ""},
		"no reachable peer":      {emptyIPv4, ipv4Only, false, ""},
		"no IPv6 session":        {ipv4, dualStack, false, "no BGP session carries IPv6"},
		"no IPv4 session":        {ipv6, dualStack, true, "no BGP session carries IPv4"},
		"rejected IPv4 routes":   {emptyIPv4 + ipv6, dualStack, true, "announce no IPv4 route"},
		"rejected IPv6 routes":   {ipv4 + formatSession("ipv6", 0), dualStack, true, "announce no IPv6 route"},
	} {
		t.Run(name, func(t *testing.T) {
			monitor := pollOnce(t, serveProtocols(t, test.rows), t.TempDir())
			problems := monitor.ListRouteProblems(test.blocks, test.expectsRoutes)
			if test.expected == "" {
				require.Empty(t, problems)
				return
			}
			require.Len(t, problems, 1)
			require.Contains(t, problems[0], test.expected)
		})
	}
}

func TestEachWayToLackABGPSessionIsAProblem(t *testing.T) {
	established := formatSession("ipv4", 1)
	require.Empty(t, pollOnce(t, "", t.TempDir()).ListRouteProblems(nil, true))
	require.Empty(t, pollOnce(t, serveProtocols(t, established), t.TempDir()).ListRouteProblems(nil, true))
	require.Contains(t, pollOnce(t, t.TempDir()+"/absent", t.TempDir()).ListRouteProblems(nil, true)[0], "BIRD does not answer")
	for rows, expected := range map[string]string{
		"": "has no BGP session",
		established + " second BGP --- start 20:00:00.000 Idle No link\n": "the BGP session second is down (Idle No link)",
	} {
		t.Run(expected, func(t *testing.T) {
			problems := pollOnce(t, serveProtocols(t, rows), t.TempDir()).ListRouteProblems(nil, true)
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
