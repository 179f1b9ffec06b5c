package cluster_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/daemon"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/testbed/cluster"
)

// reinstallHost leaves host only its key and its settings.
func (f *fixture) reinstallHost(host *cluster.Host) {
	require.NoError(f.t, host.EraseState())
	require.NoError(f.t, os.RemoveAll(host.Flags["key-file"]+daemon.FoundingRecordSuffix))
}

func TestInitOnACutOffFounderThatHasLostItsDataDirectoryFoundsNothing(t *testing.T) {
	t.Parallel()
	f, seed := startClusterWithOneSeed(t)
	expected := f.getClusterID(seed)
	require.NoError(t, seed.EraseState())
	f.isolateHosts(seed.Name)
	require.NoError(t, seed.Start(f.newContext()))
	_, err := seed.RunCommand(f.newContext(), "init")
	require.ErrorContains(t, err, "belonged to cluster "+expected)
	require.NoError(t, f.Heal())
	require.NoError(t, seed.WaitUntilServing(f.newContext()))
	require.Equal(t, expected, f.getClusterID(seed))
}

func TestInitOnACutOffReinstalledSeedFoundsNothing(t *testing.T) {
	t.Parallel()
	f, seed := startClusterWithOneSeed(t)
	f.reinstallHost(seed)
	f.isolateHosts(seed.Name)
	require.NoError(t, seed.Start(f.newContext()))
	var violation error
	if output, err := seed.RunCommand(f.newContext(), "init"); err == nil {
		require.Contains(t, output, "Founded cluster")
		violation = errors.New("init founded a second cluster on the block")
	}
	knownbug.ExpectFailure(t, "K8", violation)
}

// These are the steps of docs/migration.md.
func TestForgottenImportIsRepeatedAsTheRefusalAdvises(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1)
	host := f.FindHost("a1")
	require.NoError(t, host.Kill())
	_, err := host.RunCommand(f.newContext(), "reset", "--data-dir", host.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, host.Start(f.newContext()))
	_, err = host.RunCommand(f.newContext(), "init", "--import")
	require.ErrorContains(t, err, "`init --import` will import them, delete that file")
	require.NoError(t, os.Remove(host.Flags["key-file"]+daemon.FoundingRecordSuffix))
	output, err := host.RunCommand(f.newContext(), "init", "--import")
	require.NoError(t, err)
	require.Contains(t, output, "Founded cluster")
}
