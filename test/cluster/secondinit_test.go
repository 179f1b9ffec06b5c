package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The host has only its key and its settings, like a reinstalled one.
func TestInitOnACutOffReinstalledSeedFoundsNothing(t *testing.T) {
	t.Parallel()
	f, seed := startClusterWithOneSeed(t)
	expected := f.getClusterID(seed)
	require.NoError(t, seed.EraseState())
	f.isolateHosts(seed.Name)
	require.NoError(t, seed.Start(f.newContext()))
	_, err := seed.RunCommand(f.newContext(), "init")
	require.ErrorContains(t, err, "no waiting host has the founding token")
	require.NoError(t, f.Heal())
	require.NoError(t, seed.WaitUntilServing(f.newContext()))
	require.Equal(t, expected, f.getClusterID(seed))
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
	require.ErrorContains(t, err, "`init --import` will import them, run `ringlet init --without-token`")
	output, err := host.RunCommand(f.newContext(), "init", "--import", "--without-token")
	require.NoError(t, err)
	require.Contains(t, output, "Founded cluster")
}
