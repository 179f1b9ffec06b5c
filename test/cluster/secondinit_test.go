package cluster_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestInitOnACutOffReinstalledSeedFoundsNothing(t *testing.T) {
	t.Parallel()
	f, seed := startClusterWithOneSeed(t)
	require.NoError(t, seed.EraseState())
	f.isolateHosts(seed.Name)
	require.NoError(t, seed.Start(f.newContext()))
	var violation error
	if output, err := seed.RunCommand(f.newContext(), "init"); err == nil {
		require.Contains(t, output, "Founded cluster")
		violation = errors.New("init founded a second cluster on the block")
	}
	knownbug.ExpectFailure(t, "K8", violation)
}
