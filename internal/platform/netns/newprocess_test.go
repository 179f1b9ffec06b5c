package netns

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The parent of such a process may have exited unread, so only this PID leads to its namespace.
func TestScanVisitsAProcessThatStartedAfterTheListing(t *testing.T) {
	runIsolated(t, func() {
		lastPID, err := readLastNumber("/proc/loadavg")
		require.NoError(t, err)
		child := exec.Command("sleep", "600")
		child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		require.NoError(t, child.Start())
		var visitedPaths []string
		isComplete, err := new(processTable).visitAssignedAfter(lastPID, func(path string, _ uint64) error {
			visitedPaths = append(visitedPaths, path)
			return nil
		})
		require.NoError(t, err)
		require.True(t, isComplete)
		require.Contains(t, visitedPaths, fmt.Sprintf("/proc/%d/ns/net", child.Process.Pid))
	})
}
