package containers

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/prerequisite"
)

func TestGuardRefusesWhileAReleasedDaemonCannotScan(t *testing.T) {
	releasedPath := prerequisite.BuildReleasedExecutable(t, binaryDirectory)
	runIsolated(t, []string{"strace"}, func() {
		var hosts []*host
		for index, name := range []string{"operator", "current", "released"} {
			added := newHost(t, nil, "--cidr", fleetBlock, "--name", name, "--listen", "127.0.0.1:"+strconv.Itoa(6790+index),
				"--join", "127.0.0.1:6790,127.0.0.1:6791,127.0.0.1:6792")
			if name == "released" {
				added.arguments[slices.Index(added.arguments, filepath.Join(binaryDirectory, "ringlet"))] = releasedPath
			}
			added.startDaemon()
			hosts = append(hosts, added)
		}
		operator, released := hosts[0], hosts[2]
		operator.runRinglet("init")
		for _, member := range hosts {
			member.waitUntilServing()
		}
		// Only the scan enters a namespace.
		netnstest.Create(t, "/run", "container")
		tracer := startProcess(t, "strace", "--follow-forks", "--output", os.DevNull, "--attach", strconv.Itoa(released.Pid), "--trace=setns", "--inject=setns:error=EIO")
		waitUntil(t, "the scan fails", func() bool {
			output, _ := newCommand(operator.formatCommand("check")...).Output()
			return strings.Contains(string(output), "input/output error")
		})
		require.Regexp(t, `(?s)no complete scan.*"released" \(.*input/output error`, operator.failRinglet("block", "add", addedBlock))
		tracer.stopWithSignal(os.Interrupt)
		require.NotContains(t, operator.runRinglet("block", "add", addedBlock), "not checked")
	})
}
