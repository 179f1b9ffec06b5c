package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An upgraded host founds a second domain for site b, whose old daemons then regain their quorum.
func TestOldDaemonsExchangeSpaceWithASecondDomainOfTheirSite(t *testing.T) {
	t.Parallel()
	f := startFourthReleaseCluster(t, 3, 3)
	stopped := f.Hosts()[4:]
	f.upgradeHost(f.FindHost("a1"))
	for _, host := range stopped {
		require.NoError(t, host.Kill())
	}
	joiner := f.startServing(f.addHost("b4"))
	f.exhaustSpace(joiner)
	for _, host := range stopped {
		f.startServing(host)
	}
	f.requireWholeBlockUsable(joiner)
	f.releaseContainers(joiner)
	f.requireWholeBlockUsable(stopped[0])
}
