package fence

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/topology"
)

func TestHookReportsOnlyDestroyedHosts(t *testing.T) {
	directory := t.TempDir()
	queryHook := func() []string {
		var output strings.Builder
		query := `{"hosts":[{"id":"old-x","name":"x"},{"id":"new-x","name":"x"},{"id":"id-y","name":"y"},{"id":"id-z","name":"unknown"}]}`
		require.NoError(t, RunHook(directory, strings.NewReader(query), &output))
		return strings.Fields(output.String())
	}
	inventory, err := NewInventory(directory, "unused")
	require.NoError(t, err)
	require.NoError(t, inventory.AddHosts(topology.Host{Name: "x", Machine: 1}, topology.Host{Name: "y", Machine: 0}))
	require.Empty(t, queryHook())

	require.NoError(t, inventory.MarkDestroyed("x", "old-x"))
	require.Equal(t, []string{"old-x", "new-x"}, queryHook())

	require.NoError(t, inventory.AddHosts(topology.Host{Name: "x", Machine: 1}))
	require.Equal(t, []string{"old-x"}, queryHook(), "a host that reuses the name is not destroyed")

	require.NoError(t, os.WriteFile(filepath.Join(directory, destroyedMachinesFile), []byte("0\r\n\r\n"), 0o600))
	require.Equal(t, []string{"old-x", "id-y"}, queryHook())
}

func TestHostOfAnotherMachineStaysDestroyedWhenItsNameIsReused(t *testing.T) {
	directory := t.TempDir()
	inventory, err := NewInventory(directory, "unused")
	require.NoError(t, err)
	require.NoError(t, inventory.MarkDestroyedAt("x", time.Unix(0, 200)))
	require.NoError(t, inventory.AddHosts(topology.Host{Name: "x", Machine: 1}))

	var output strings.Builder
	query := `{"hosts":[{"id":"old-x","name":"x","machine_id":"x-199"},{"id":"new-x","name":"x","machine_id":"x-200"}]}`
	require.NoError(t, RunHook(directory, strings.NewReader(query), &output))
	require.Equal(t, "old-x\n", output.String())
}
