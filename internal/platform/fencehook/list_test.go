package fencehook

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listDestroyed(t *testing.T, contents string, machineIDs ...string) []string {
	path, input := filepath.Join(t.TempDir(), "list"), Input{}
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	for _, machineID := range machineIDs {
		input.Hosts = append(input.Hosts, Host{ID: machineID, MachineID: machineID})
	}
	lines, err := AnswerFromList(input, path)
	require.NoError(t, err)
	return lines
}

func TestListHasNoSizeLimit(t *testing.T) {
	for _, lineEnd := range []string{"\n", "\r"} {
		require.Equal(t, []string{"last"}, listDestroyed(t, strings.Repeat(strings.Repeat("0", 32)+lineEnd, 600_000)+"last", "last", "other"))
	}
}

func TestListEntryMatchesNoOtherMachine(t *testing.T) {
	require.Equal(t, []string{"東京-07", "rack/7"}, listDestroyed(t, "東京-07\nRack/7\n", "東京-07", "大阪-07", "rack/7", "rack:7", "rack_7"))
}
