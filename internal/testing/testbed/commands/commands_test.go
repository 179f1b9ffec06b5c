package commands

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/checker"
	"ringlet/internal/testing/testbed/trace"
)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		os.Exit(m.Run())
	}
	switch os.Args[1] {
	case "daemon":
		log.Fatal(runMockDaemon(os.Args[2:]))
	case "replay":
		os.Exit(Execute(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
}

const mockTrace = `{"cidr":"10.32.0.0/22","hosts":[{"name":"h0","site":"a"},{"name":"h1","site":"a"},{"name":"h2","site":"b"},{"name":"h3","site":"b"}]}
{"at_ms":0,"op":"allocate","host":"h0","container":"kept"}
{"at_ms":0,"op":"allocate","host":"h1","container":"with space"}
{"at_ms":0,"op":"allocate","host":"h2","container":"short"}
{"at_ms":0,"op":"release","host":"h2","container":"short"}
{"at_ms":0,"op":"allocate","host":"h3","container":"released-while-down"}
{"at_ms":10,"op":"partition","groups":[["a"],["b"]]}
{"at_ms":2000,"op":"reboot","host":"h0"}
{"at_ms":2000,"op":"kill","host":"h3"}
{"at_ms":2000,"op":"release","host":"h3","container":"released-while-down"}
{"at_ms":2000,"op":"pause","host":"h1"}
{"at_ms":2010,"op":"allocate","host":"h1","container":"started-while-paused"}
`

func TestReplayDetectsPlantedDefects(t *testing.T) {
	for defect, expectedFailures := range map[string][]string{
		"none":            nil,
		"shared-range":    {checker.Uniqueness, checker.Refusal},
		"no-persistence":  {checker.Durability},
		"ignored-release": {checker.SpaceReturn},
	} {
		t.Run(defect, func(t *testing.T) {
			t.Parallel()
			command := exec.Command(os.Args[0], "replay", "-", "--json", "--allow-slow-refusals", "--ringlet", os.Args[0],
				"--work-dir", t.TempDir(), "--daemon-env", defectVariable+"="+defect)
			var diagnostics bytes.Buffer
			command.Stdin, command.Stderr = strings.NewReader(mockTrace), &diagnostics
			output, _ := command.Output()

			var result checker.Report
			require.NoError(t, json.Unmarshal(output, &result), diagnostics.String())
			var failures, examples []string
			for _, verdict := range result.Verdicts {
				if verdict.Result == checker.Fail {
					failures, examples = append(failures, verdict.Name), append(examples, verdict.Examples...)
				}
			}
			require.Equal(t, expectedFailures, failures, examples)
			require.Equal(t, min(1, len(expectedFailures)), command.ProcessState.ExitCode())
			require.Equal(t, 5, result.OpCounts["allocate"])
			require.Equal(t, 1, result.Latency.HostDownCount)
		})
	}
}

func executeCommand(t *testing.T, arguments ...string) (exitCode int, output, diagnostics *bytes.Buffer) {
	output, diagnostics = &bytes.Buffer{}, &bytes.Buffer{}
	return Execute(t.Context(), arguments, nil, output, diagnostics), output, diagnostics
}

func TestGenerateFlagsOverridePreset(t *testing.T) {
	exitCode, output, diagnostics := executeCommand(t, "generate", "herd-1s", "--hosts", "9", "--site-weights", "1,2", "--cidr", "10.9.0.0/20")
	require.Zero(t, exitCode, diagnostics)
	reader, err := trace.NewReader(output)
	require.NoError(t, err)
	header := reader.Header()
	require.Equal(t, "10.9.0.0/20", header.CIDR.String())
	require.Equal(t, trace.Host{Name: "b-006", Site: "b"}, header.Hosts[8])
	require.EqualValues(t, 1000, header.Bursts[0].Duration)
}

func TestInvalidArgumentsNameTheCause(t *testing.T) {
	tracePath := filepath.Join(t.TempDir(), "trace.jsonl")
	require.NoError(t, os.WriteFile(tracePath, []byte(mockTrace), 0o600))
	for arguments, expected := range map[string]string{
		"generate nonsense":                       `unknown preset "nonsense"`,
		"generate --fill 50":                      "fill is 50, expected 0 to 1",
		"bench --machine-index 1":                 "need --machines",
		"demo --ringlet " + tracePath + ".absent": "ringlet executable not found",
		"check " + tracePath:                      `must have op "begin"`,
		fmt.Sprintf("replay %[1]s --history %[1]s --network proxy", tracePath): "is the trace itself",
	} {
		exitCode, _, diagnostics := executeCommand(t, strings.Fields(arguments)...)
		require.EqualValues(t, exitFailure, exitCode, arguments)
		require.Contains(t, diagnostics.String(), expected)
	}
}
