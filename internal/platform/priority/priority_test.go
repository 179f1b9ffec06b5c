//go:build amd64 || arm64

package priority

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

func TestOnlyAddAndDelRunWithRealTimePriority(t *testing.T) {
	prerequisite.RequireRoot(t)
	if err := exec.Command("chrt", "--rr", "1", "true").Run(); err != nil {
		prerequisite.ReportMissing(t, "this test requires a cgroup with a real-time budget: %v", err)
	}
	path := filepath.Join(t.TempDir(), "ringlet-veth")
	script := `go build -trimpath -ldflags "$(../../../packaging/plugin-ldflags.sh)" -o "$0" ringlet/cmd/ringlet-veth`
	output, err := exec.Command("sh", "-ec", script, path).CombinedOutput()
	require.NoError(t, err, "%s", output)

	for command, expected := range map[string]uint32{"ADD": unix.SCHED_RR, "DEL": unix.SCHED_RR, "GC": unix.SCHED_NORMAL} {
		plugin := exec.Command(path)
		plugin.Env = []string{"CNI_COMMAND=" + command}
		input, err := plugin.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, plugin.Start())
		// A write beyond the pipe's capacity returns only once the plugin is reading its configuration.
		_, err = input.Write(make([]byte, 1<<20+1))
		require.NoError(t, err)
		policies := listPolicies(t, plugin.Process.Pid)
		require.NoError(t, input.Close())
		require.Error(t, plugin.Wait())
		require.Equal(t, []uint32{expected}, slices.Compact(policies), command)
	}
}

func listPolicies(t *testing.T, processID int) (policies []uint32) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	require.NoError(t, err)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		require.NoError(t, err)
		attributes, err := unix.SchedGetAttr(threadID, 0)
		require.NoError(t, err)
		policies = append(policies, attributes.Policy)
	}
	return policies
}
