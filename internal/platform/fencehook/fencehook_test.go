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

func runScript(t *testing.T, script string, timeout time.Duration) ([]hostid.ID, error) {
	hook := Hook{Path: filepath.Join(t.TempDir(), "fence hook"), Timeout: timeout}
	require.NoError(t, os.WriteFile(hook.Path, []byte("#!/bin/sh\n"+script), 0o700))
	return hook.FindDestroyed(t.Context(), []Host{{ID: queriedID.String()}, {ID: "0000000a-3-000000000000000c"}})
}

func TestOnlyPrintedAndQueriedIdentitiesAreEvidence(t *testing.T) {
	destroyed, err := runScript(t, `printf '\n 0000000A-3-000000000000000B\r\n0000000a-3-00000000000000ff\n'`+"\n"+printQueriedID, time.Minute)
	require.NoError(t, err)
	require.Equal(t, []hostid.ID{queriedID}, destroyed)
}

func TestIrregularRunIsNoEvidence(t *testing.T) {
	for expected, script := range map[string]string{
		`exit status 3; standard error: "no inventory\n"`: "echo no inventory >&2; exit 3",
		"the output exceeds":                              "head -c 2000000 /dev/zero",
		`output line 2 is "a-7"`:                          "echo a-7",
	} {
		destroyed, err := runScript(t, printQueriedID+script, time.Minute)
		require.ErrorContains(t, err, expected)
		require.Empty(t, destroyed)
	}
}

func TestTimeoutIsNoEvidence(t *testing.T) {
	destroyed, err := runScript(t, printQueriedID+"sleep 3600", 200*time.Millisecond)
	require.ErrorContains(t, err, "timeout after 200ms")
	require.Empty(t, destroyed)
}
