package cli_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/clusterkey"
)

func TestInitOnAnyHostUsesTheTokenOfKeygen(t *testing.T) {
	t.Parallel()
	seed := daemontest.NewHost(t, "a-1", "10.32.0.0/24")
	seed.Config.KeyFile = filepath.Join(t.TempDir(), "key")
	runCommand(t, 0, "keygen", seed.Config.KeyFile)
	require.FileExists(t, seed.Config.KeyFile+".token")
	other := daemontest.NewHost(t, "a-2", "10.32.0.0/24", seed.Start())
	keys, err := clusterkey.ReadFile(seed.Config.KeyFile)
	require.NoError(t, err)
	require.NoError(t, keys.ReplaceFile(other.Config.KeyFile))
	require.Empty(t, clusterkey.FindTokens(other.Config.KeyFile))
	require.Contains(t, runOnHost(t, other.Start(), 0, "init"), "Founded cluster")
	seed.WaitUntilServing()
	require.NoFileExists(t, seed.Config.KeyFile+".token")
}

func TestKeyAddDeletesTheTokenOfTheAddedKey(t *testing.T) {
	t.Parallel()
	host, path := daemontest.NewHost(t, "a-1", "10.32.0.0/24"), filepath.Join(t.TempDir(), "new.key")
	runCommand(t, 0, "keygen", path)
	runOnHost(t, host, 0, "key", "add", path, "--key-file", host.Config.KeyFile)
	require.NoFileExists(t, path+".token")
}
