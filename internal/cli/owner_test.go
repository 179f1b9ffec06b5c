package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/prerequisite"
)

func TestOfflineCommandsRefuseTheDirectoryOfAnotherUser(t *testing.T) {
	host, directory := daemontest.NewHost(t, "a-1", "10.32.0.0/24"), t.TempDir()
	if err := os.Chown(directory, os.Geteuid()+1, -1); err != nil {
		prerequisite.ReportMissing(t, "cannot change a directory's owner: %v", err)
	}
	for _, command := range []string{"adopt-state", "reset"} {
		require.Contains(t, runOnHost(t, host, 1, command, "--data-dir", directory), "as the daemon's user")
	}
}
