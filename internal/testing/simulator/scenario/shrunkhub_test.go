package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// The campaign connects its depots in this state, as the manual asks of an operator.
func TestDepotsComeToRestAfterTheirHubHasShrunk(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1})
	hub := cluster.AddHosts("a", 6)
	for _, site := range []string{"b", "c"} {
		cluster.Network.AddDepot(site, depotKilobitsPerSecond)
		cluster.AddHosts(site, 2)
	}
	cluster.Bootstrap()
	require.True(t, cluster.WaitForQuiescence(time.Minute))
	for _, leaver := range hub[3:] {
		require.NoError(t, leaver.Leave().Wait().Err)
		leaver.Destroy()
	}
	cluster.RequireConvergence(30 * time.Second)
	var violation error
	if !cluster.WaitForQuiescence(10 * time.Minute) {
		violation = errors.New("an idle cluster still sends frames")
	}
	knownbug.ExpectFailure(t, "N451", violation, "still sends frames")
}
