package fencehook

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
)

var queriedID = hostid.ID{Domain: 0xa, Epoch: 3, Node: 0xb}

const printQueriedID = "echo 0000000a-3-000000000000000b\n"

func runScript(t *testing.T, script string, timeout time.Duration) (Output, error) {
	hook := Hook{Path: filepath.Join(t.TempDir(), "fence hook"), Timeout: timeout}
	require.NoError(t, os.WriteFile(hook.Path, []byte("#!/bin/sh\n"+script), 0o700))
	return hook.Run(t.Context(), Input{
		[]Host{{ID: queriedID.String()}, {ID: "0000000a-3-000000000000000c"}},
		[]Host{{ID: "0000000a-3-000000000000000d"}, {ID: "0000000a-3-000000000000000e"}},
	})
}

func TestOnlyPrintedAndQueriedIdentitiesAreEvidence(t *testing.T) {
	output, err := runScript(t, `printf '\n 0000000A-3-000000000000000B\r\n0000000a-3-00000000000000ff\n'`+"\n"+printQueriedID, time.Minute)
	require.NoError(t, err)
	require.Equal(t, []hostid.ID{queriedID}, output.Destroyed)
}

func TestIrregularRunIsNoEvidence(t *testing.T) {
	for expected, script := range map[string]string{
		`exit status 3; standard error: "no inventory\n"`: "echo no inventory >&2; exit 3",
		"both as destroyed and as existing":               "echo 0000000a-3-000000000000000b exists",
		"alone or followed by":                            "echo 0000000a-3-000000000000000d running",
		"the output exceeds":                              "head -c 2000000 /dev/zero",
		`output line 2 is "a-7"`:                          "echo a-7",
	} {
		output, err := runScript(t, printQueriedID+script, time.Minute)
		require.ErrorContains(t, err, expected)
		require.Empty(t, output)
	}
}

func TestTimeoutIsNoEvidence(t *testing.T) {
	output, err := runScript(t, printQueriedID+"sleep 3600", 200*time.Millisecond)
	require.ErrorContains(t, err, "timeout after 200ms")
	require.Empty(t, output)
}

func TestActiveHostsNeedAnExplicitAnswer(t *testing.T) {
	output, err := runScript(t, `printf '0000000a-3-000000000000000c exists\n0000000A-3-000000000000000D\t Exists\r\n'`, time.Minute)
	require.NoError(t, err)
	require.Equal(t, Output{Existing: []hostid.ID{{Domain: 0xa, Epoch: 3, Node: 0xd}}, Unanswered: []Host{{ID: "0000000a-3-000000000000000e"}}}, output)
}

func TestListReportsOnlyNonemptyMachineIDsAsDestroyed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "list")
	input := Input{
		Hosts:       []Host{{ID: "listed", MachineID: "Zone/A"}, {ID: "empty"}, {ID: "unlisted", MachineID: "zone"}},
		ActiveHosts: []Host{{ID: "active", MachineID: "b"}, {ID: "mistaken", MachineID: "c"}},
	}
	_, err := AnswerFromList(input, path)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.WriteFile(path, []byte("\ufeffzone_a\r\n \r\n C \r\n"), 0o600))
	lines, err := AnswerFromList(input, path)
	require.NoError(t, err)
	require.Equal(t, []string{"listed", "active " + ExistsWord, "mistaken"}, lines)
}
