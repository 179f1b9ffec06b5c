package companion

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/bird"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/prerequisite"
)

// listProblemsPerPoll runs a BIRD that has the routes, and returns what each poll finds for a neighbor with four CIDRs.
func listProblemsPerPoll(t *testing.T, ipv4Routes, ipv6Routes string) (problems [missingPollCount][]string) {
	prerequisite.RequirePrograms(t, "bird")
	directory, err := os.MkdirTemp("", "bird") // The path of t.TempDir is too long for a socket.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.WriteFile(directory+"/bird.conf", []byte("router id 192.0.2.1; ipv4 table spare; "+
		"protocol static { ipv4; "+ipv4Routes+" } protocol static { ipv6; "+ipv6Routes+" }"), 0o600))
	socketPath := directory + "/bird.ctl"
	process := exec.Command("bird", "-f", "-c", directory+"/bird.conf", "-s", socketPath)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	require.Eventually(t, func() bool {
		hasRoute, _ := bird.HasRoute(socketPath, netip.MustParseAddr("10.32.1.0"))
		return hasRoute
	}, time.Minute, 10*time.Millisecond)
	neighbor := api.HostRoutes{Host: api.Host{Name: "b"}}
	for _, cidr := range []string{"10.32.1.0/24", "10.32.2.7/32", "fd00::100/120", "fd00::207/128"} {
		neighbor.CIDRs = append(neighbor.CIDRs, netip.MustParsePrefix(cidr))
	}
	var state bgpState
	for index := range problems {
		state.missingRoutes, err = findMissingRoutes(socketPath, []api.HostRoutes{neighbor}, state.missingRoutes)
		require.NoError(t, err)
		problems[index] = state.checkNeighborRoutes()
	}
	return problems
}

func TestLastingLackOfANeighborsRouteIsAProblem(t *testing.T) {
	for _, test := range []struct{ ipv4Routes, ipv6Routes, expected string }{
		{"route 10.32.1.0/24 blackhole;", "route ::/0 blackhole;", `10.32.2.7/32 of the host "b"`},
		{"route 10.32.0.0/12 blackhole;", "route fd00::100/120 blackhole;", "fd00::207/128"},
		{"route 10.32.1.0/24 blackhole; route 10.32.2.7/32 blackhole;", "route fd00::/64 blackhole;", ""},
	} {
		problems := listProblemsPerPoll(t, test.ipv4Routes, test.ipv6Routes)
		require.Empty(t, problems[missingPollCount-2])
		if last := problems[missingPollCount-1]; test.expected == "" {
			require.Empty(t, last)
		} else {
			require.Len(t, last, 1)
			require.Contains(t, last[0], test.expected)
		}
	}
}

// The router has rejected the neighbor's routes, and announces only a default route.
func TestRejectedRouteBehindADefaultRouteIsAProblem(t *testing.T) {
	var violation error
	if len(listProblemsPerPoll(t, "route 0.0.0.0/0 blackhole;", "route ::/0 blackhole;")[missingPollCount-1]) == 0 {
		violation = errors.New("no problem is reported")
	}
	knownbug.ExpectFailure(t, "N452", violation, "no problem is reported")
}
