package verification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// A host of site a joins while it reaches only site b. Its domain then borrows two voters of site a.
func TestBorrowedVotersOfASecondDomainConfirmNoImage(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7, 3)
	recipient, borrowed := sites[0][0], sites[0][5:]
	cluster.SetSeeds(sites[1]...)
	joiner := cluster.AddHost("a")
	cluster.Isolate(append(slices.Clone(sites[1]), joiner)...)
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	require.NoError(t, joiner.AllocateNext().Wait().Err)
	cluster.ReplaceCuts(func() { cluster.Isolate(sites[0][:5]...) })
	cluster.RunFor(time.Minute)
	cluster.Heal()
	cluster.RunFor(time.Minute)
	requireVoters(t, joiner, borrowed)

	restored := borrowed[0]
	cluster.Isolate(borrowed[1])
	image := copyBeforeGrants(t, cluster, restored, recipient)
	restored.CutPower()
	cluster.ReplaceCuts(func() { cluster.Isolate(borrowed...) })
	restored.RestoreOldDisk(image)
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "N637", findDuplicateUntilStale(cluster, restored, recipient), "has allocated offset")
}

// The only host of site c joins while it reaches only two hosts of site a, and borrows them as voters.
func TestBorrowedVotersOfADepotConfirmNoImageBesideItsJoiner(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 7)
	recipient, borrowed := hosts[0], hosts[5:]
	cluster.SetSeeds(borrowed[1])
	depot := cluster.AddHost("c")
	cluster.Isolate(hosts[:5]...)
	cluster.RunFor(25 * time.Second)
	cluster.Heal()
	cluster.RunFor(time.Minute)
	require.NoError(t, depot.AllocateNext().Wait().Err)
	requireVoters(t, depot, borrowed)

	restored := borrowed[0]
	cluster.Isolate(borrowed[1])
	image := copyBeforeGrants(t, cluster, restored, recipient)
	restored.CutPower()
	cluster.ReplaceCuts(func() { cluster.Isolate(borrowed...) })
	restored.RestoreOldDisk(image)
	requireUnconfirmedFor(t, cluster, restored, 15*time.Second)
	joiner := cluster.AddHost("c")
	cluster.ReplaceCuts(func() { cluster.Isolate(restored, borrowed[1], joiner) })
	knownbug.ExpectFailure(t, "N638", findDuplicateUntilStale(cluster, restored, recipient), "has allocated offset")
}

func requireVoters(t *testing.T, member *simulator.Host, expected []*simulator.Host) {
	voters := member.Node.Replica.Epoch(member.ID().Domain).Voters
	for _, host := range expected {
		require.True(t, voters.Contains(host.ID().Node), "%s is not among the voters %v", host, voters)
	}
}
