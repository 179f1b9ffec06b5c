package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/testing/loopdisk"
)

func TestAdoptStateSyncsTheConfigFile(t *testing.T) {
	disk, host := loopdisk.Mount(t), daemontest.StartCluster(t, "10.32.0.0/24", "a-1")[0]
	host.Stop()
	path, expected := filepath.Join(disk.MountPoint, "ringlet.toml"), fmt.Sprintf("data-dir = %q\n", host.Config.Storage.DataDirectory)
	require.NoError(t, os.WriteFile(path, []byte(expected), 0o600))
	runCommand(t, 0, "adopt-state", "--config", path, "--runtime-dir", host.Config.Storage.RuntimeDirectory)
	disk.CutPower()
	disk.RestorePower()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}
