package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// N451. The depots do not reach each other, and end with over a third of the hub's members.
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
	require.True(t, cluster.WaitForQuiescence(10*time.Minute))
}
