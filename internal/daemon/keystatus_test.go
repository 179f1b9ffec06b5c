package daemon_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/clusterkey"
)

func TestKeyStatusGroupsHostsByTheirLoadedKeys(t *testing.T) {
	hosts := daemontest.StartCluster(t, "10.32.0.0/24", "a-1", "a-2", "a-3")
	oldKeys, newKeys := clusterkey.Keyring{{1}}, clusterkey.Keyring{{1}, {2}}
	for _, host := range hosts[1:] {
		require.NoError(t, newKeys.ReplaceFile(host.Config.KeyFile))
	}
	_, err := client.Post[api.KeyList](t.Context(), hosts[1].Client, api.KeysReloadPath, nil)
	require.NoError(t, err)

	status, err := client.Post[api.KeyStatus](t.Context(), hosts[0].Client, api.KeyStatusPath, nil)
	require.NoError(t, err)
	fingerprintsByHost := map[string][]string{}
	for _, group := range status.Groups {
		for _, host := range group.Hosts {
			fingerprintsByHost[host.Name] = group.Fingerprints
		}
	}
	require.Equal(t, map[string][]string{
		"a-1": oldKeys.ListFingerprints(), "a-2": newKeys.ListFingerprints(), "a-3": oldKeys.ListFingerprints(),
	}, fingerprintsByHost)
}
