package cluster_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/checker"
	"ringlet/internal/testing/testbed/network"
)

// newCommand prepares commandLine, whose first word is a built executable.
func newCommand(t *testing.T, directory, commandLine string) *exec.Cmd {
	words := strings.Fields(commandLine)
	command := exec.CommandContext(t.Context(), filepath.Join(os.Getenv(binaryDirectoryVariable), words[0]), words[1:]...)
	command.Dir, command.Stderr = directory, t.Output()
	return command
}

func requireCleanReport(t *testing.T, command *exec.Cmd) (report checker.Report) {
	output, runErr := command.Output()
	require.NoError(t, json.Unmarshal(output, &report), runErr)
	for _, verdict := range report.Verdicts {
		require.Empty(t, verdict.Examples, verdict.Name)
	}
	require.NoError(t, runErr)
	return report
}

func TestReplayOfEveryOp(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/every-op.jsonl")
	require.NoError(t, err)
	command := newCommand(t, t.TempDir(), "ringlet-testbed replay - --json --network proxy --site-delay 10ms --work-dir work")
	command.Stdin = bytes.NewReader(text)
	report := requireCleanReport(t, command)
	require.Len(t, report.OpCounts, 15)
	require.Equal(t, 1, report.Lifecycle.ReclaimMilliseconds.Count)
}

// Three drivers stand for three machines. One is killed with its daemons, and resumes.
func TestMultiMachineRunResumes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, newCommand(t, directory, "ringlet keygen key").Run())
	layout, reservation, err := network.ReserveLoopbackLayout()
	require.NoError(t, err)
	defer reservation.Close()
	common := fmt.Sprintf(`ringlet-testbed bench --hosts 9 --site-weights 2,1 --fill 0.2 --warm-up-per-second 100000
		--starts-per-minute 600000 --rest-time 0s --duration 10s --departures-per-hour 0 --splits sites --split-duration 3s
		--machines 127.%[1]d.1.1%%d --machine-sites a:2,b --base-port %[2]d --start-time %[3]d
		--init-allowance 5s --settle-timeout 15s --network proxy --key-file key`,
		layout.LoopbackOctet, layout.BasePort, time.Now().Unix()+3)
	startDriver := func(index int, extraFlags string) *exec.Cmd {
		driver := newCommand(t, directory, fmt.Sprintf("%s --machine-index %[2]d --work-dir work-%[2]d --history %[2]d.zst %s", common, index, extraFlags))
		require.NoError(t, driver.Start())
		return driver
	}
	drivers := []*exec.Cmd{startDriver(0, ""), startDriver(1, ""), startDriver(2, "")}

	require.Eventually(t, func() bool {
		journal, _ := os.ReadFile(filepath.Join(directory, "work-1", "journal.jsonl"))
		return bytes.Contains(journal, []byte(`"op":"partition"`))
	}, waitTimeout, pollInterval)
	require.NoError(t, drivers[1].Process.Kill())
	require.Error(t, drivers[1].Wait())
	drivers[1] = startDriver(1, "--resume")
	for _, driver := range drivers {
		require.NoError(t, driver.Wait())
	}

	report := requireCleanReport(t, newCommand(t, directory, "ringlet-testbed check --json 0.zst 1.zst 2.zst"))
	require.Equal(t, 9, report.FounderCount)
	require.Equal(t, 3, report.OpCounts["reboot"])
	require.Equal(t, 1, report.OpCounts["partition"])
}
