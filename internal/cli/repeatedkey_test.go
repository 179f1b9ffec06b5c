package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/clusterkey"
)

func TestKeyRemoveRemovesEveryLineOfTheKey(t *testing.T) {
	host, kept, removed := daemontest.NewHost(t, "a-1", "10.32.0.0/24"), clusterkey.Key{1}, clusterkey.Key{2}
	require.NoError(t, clusterkey.Keyring{kept, removed, removed}.ReplaceFile(host.Config.KeyFile))
	runOnHost(t, host.Start(), 0, "key", "remove", removed.Fingerprint(), "--key-file", host.Config.KeyFile)
	keys, err := clusterkey.ReadFile(host.Config.KeyFile)
	require.NoError(t, err)
	require.Equal(t, clusterkey.Keyring{kept}, keys)
}
