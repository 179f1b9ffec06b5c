package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

func TestHostThatChangesItsSiteAfterAnsweringInitHasTheSiteOfItsDomain(t *testing.T) {
	for isDecided, expectedSite := range map[bool]string{true: "a", false: "b"} {
		cluster := simulator.NewForTest(t, simulator.Options{SeedHostCount: 1})
		hosts := cluster.AddHosts("a", 3)
		seed, changed := hosts[0], hosts[2]
		cluster.RunFor(time.Second)
		founding := seed.Init()
		require.True(t, cluster.RunUntil(time.Minute, changed.Node.Founder.HasVoted))
		if isDecided {
			require.True(t, cluster.RunUntil(time.Minute, func() bool { return seed.Node.Replica.Genesis() != nil }))
		} else {
			seed.CutPower()
			cluster.RunFor(time.Second)
		}
		require.Nil(t, changed.Node.Replica.Genesis())
		changed.CutPower()
		conflictCount := 0
		changed.Config.Site, changed.Config.KeepsStoredSite, changed.Config.HandleSiteConflict = "b", true, func() { conflictCount++ }
		changed.Start()
		if !isDecided {
			seed.Start()
			cluster.RunFor(10 * time.Second)
			founding = seed.Init()
		}
		require.NoError(t, founding.Wait().Err)
		require.True(t, cluster.RunUntil(time.Minute, changed.IsServing))
		require.Equal(t, map[bool]int{true: 1}[isDecided], conflictCount)

		cluster.RunFor(time.Second)
		changed.CutPower()
		changed.Start()
		require.True(t, cluster.RunUntil(time.Minute, changed.IsServing))
		require.Equal(t, expectedSite, changed.Node.Peer().Site)
		require.Equal(t, changed.ID().Domain, changed.Node.Replica.ListSiteEpochs(expectedSite)[0].Domain)
	}
}
