package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/testing/knownbug"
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

// A configuration tool copies the file of keygen, whose comment names the token.
func TestReloadDeletesTheTokenOfAProvisionedKey(t *testing.T) {
	t.Parallel()
	for name, hasCluster := range map[string]bool{"member": true, "waiting host": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host, path := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start(), filepath.Join(t.TempDir(), "new.key")
			if hasCluster {
				host.InitCluster()
			}
			runCommand(t, 0, "keygen", path)
			require.NoError(t, os.Rename(path, host.Config.KeyFile))
			_, err := client.Post[api.KeyList](t.Context(), host.Client, api.KeysReloadPath, nil)
			require.NoError(t, err)
			host.GetOverview() // The event loop serves this after the deletion.
			require.Equal(t, !hasCluster, len(clusterkey.FindTokens(host.Config.KeyFile)) > 0, "whether the token remains")
		})
	}
}

// A tool may copy only the key's line, and then no daemon finds the token.
func TestKeygenOnAMemberWritesNoToken(t *testing.T) {
	t.Parallel()
	host, directory := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start(), t.TempDir()
	runOnHost(t, host, 0, "keygen", directory+"/first.key")
	require.NotEmpty(t, clusterkey.FindTokens(directory+"/first.key"))
	host.InitCluster()
	require.Contains(t, runOnHost(t, host, 0, "keygen", directory+"/new.key"), "no founding token")
	require.FileExists(t, directory+"/new.key")
	require.NoFileExists(t, directory+"/new.key.token")
}

// checkTokenAfterRotation takes a stopped host. A configuration tool copies only the line of a
// new key, and installs the file of keygen when it provisions the host again. It returns an
// error if init then founds a cluster, after the loss of the state and of the files that match lostPattern.
func checkTokenAfterRotation(t *testing.T, host *daemontest.Host, dataDirectory, lostPattern string) error {
	path := filepath.Join(t.TempDir(), "new.key")
	runOnHost(t, host, 0, "keygen", path, "--data-dir", dataDirectory)
	keys, err := clusterkey.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, keys.ReplaceFile(host.Config.KeyFile))
	host.Start().WaitUntilServing()
	host.Stop()
	require.NoError(t, os.Rename(path, host.Config.KeyFile))
	lostPaths, err := filepath.Glob(filepath.Join(host.Config.Storage.LocationDirectory, lostPattern))
	require.NoError(t, err)
	for _, lostPath := range append(lostPaths, host.Config.Storage.DataDirectory, host.Config.Storage.RuntimeDirectory) {
		require.NoError(t, os.RemoveAll(lostPath))
	}
	if _, err = client.Post[api.InitResult](t.Context(), host.Start().Client, api.InitPath, nil); err == nil {
		return errors.New("the key of a founded cluster has a valid founding token")
	}
	require.ErrorContains(t, err, "no waiting host has the founding token")
	return nil
}

func TestRotationLeavesNoTokenOfAKeygenBesideAStoppedDaemon(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start()
	host.Stop()
	path := filepath.Join(t.TempDir(), "first.key")
	runOnHost(t, host, 0, "keygen", path, "--data-dir", host.Config.Storage.DataDirectory)
	require.NotEmpty(t, clusterkey.FindTokens(path), "a waiting host has no cluster")
	host.Start().InitCluster().Stop()
	require.NoError(t, checkTokenAfterRotation(t, host, host.Config.Storage.DataDirectory, "ringlet-*"))
}

// The empty directory stands for a machine that joins only after keygen.
func TestRotationLeavesNoTokenOfAKeygenWithoutAState(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start().InitCluster()
	host.Stop()
	require.NoError(t, checkTokenAfterRotation(t, host, t.TempDir(), "ringlet-location-*"))
}

func TestRotationLeavesNoTokenAfterTheLossOfTheLocationDirectory(t *testing.T) {
	t.Parallel()
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start().InitCluster()
	host.Stop()
	knownbug.ExpectFailure(t, "N438", checkTokenAfterRotation(t, host, t.TempDir(), "ringlet-*"), "has a valid founding token")
}

func TestMemberDeletesTheTokenOfARecordedKey(t *testing.T) {
	t.Parallel()
	host, path := daemontest.NewHost(t, "a-1", "10.32.0.0/24"), filepath.Join(t.TempDir(), "new.key")
	host.Start().InitCluster().Stop()
	runCommand(t, 0, "keygen", path)
	keys, err := clusterkey.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, keys.ReplaceFile(host.Config.KeyFile))
	host.Start().WaitUntilServing()
	host.Stop()
	require.FileExists(t, path+".token", "the key's line does not name the token")
	require.NoError(t, os.Rename(path, host.Config.KeyFile))
	host.Start().WaitUntilServing()
	require.NoFileExists(t, path+".token")
}
