package containers

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

func TestGuardRefusesWhileACurrentOrReleasedDaemonCannotScan(t *testing.T) {
	releasedPath := prerequisite.BuildReleasedExecutable(t, binaryDirectory)
	runIsolated(t, nil, func() {
		var hosts []*host
		for index, name := range []string{"operator", "current", "released"} {
			added := newHost(t, nil, "--cidr", fleetBlock, "--name", name, "--listen", "127.0.0.1:"+strconv.Itoa(6790+index),
				"--join", "127.0.0.1:6790,127.0.0.1:6791,127.0.0.1:6792")
			if name == "released" {
				added.arguments[slices.Index(added.arguments, filepath.Join(binaryDirectory, "ringlet"))] = releasedPath
			}
			added.start()
			hosts = append(hosts, added)
		}
		hosts[0].runRinglet("init")
		for _, failing := range hosts[1:] {
			failing.waitUntilServing()
			waitUntil(t, "the host has both links", func() bool { return strings.Contains(failing.readSocket("/v1/status"), `"neighbor_count":2`) })
		}
		// Without new descriptors a daemon keeps its links, but cannot read /proc.
		for _, failing := range hosts[1:] {
			require.NoError(t, unix.Prlimit(failing.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: 3}, nil))
		}
		require.Regexp(t, `no complete scan.*"current" \(.*"released" \(`, hosts[0].failRinglet("block", "add", addedBlock))
	})
}
