package bootstrap_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

func TestHostThatIsNoSeedAndKnowsAClusterPreventsInit(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{SeedHostCount: 1})
	hosts := cluster.AddHosts("a", 3)
	hosts[2].Config.ClusterID = 1
	hosts[2].Reinstall()
	cluster.RunFor(5 * time.Second)
	require.ErrorContains(t, hosts[0].Init().Wait().Err, "--cluster-id")
	require.Nil(t, hosts[0].Node.Replica.Genesis())
}
