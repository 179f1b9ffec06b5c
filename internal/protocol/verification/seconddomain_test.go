package verification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	requireUnconfirmedUntilStale(t, cluster, restored)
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
	requireUnconfirmedUntilStale(t, cluster, restored)
}

// The second domain has three hosts, so it borrows no voter. The image is of a host of either domain.
func TestSmallerDomainOfASiteConfirmsNoImage(t *testing.T) {
	t.Parallel()
	for _, isJoinerRestored := range []bool{false, true} {
		cluster, firstDomain, joiners := startSiteWithTwoDomains(t)
		restored := firstDomain[1]
		if isJoinerRestored {
			restored = joiners[0]
		}
		cluster.Isolate(joiners[1:2]...)
		if !isJoinerRestored {
			cluster.Isolate(joiners[2:]...)
		}
		image := copyBeforeGrants(t, cluster, restored, firstDomain[0])
		restored.CutPower()
		cluster.ReplaceCuts(func() {
			if isJoinerRestored {
				cluster.Isolate(joiners[:2]...)
			} else {
				cluster.Isolate(restored, joiners[1], joiners[2])
			}
		})
		restored.RestoreOldDisk(image)
		requireUnconfirmedUntilStale(t, cluster, restored)
	}
}

func TestSiteWithTwoDomainsRecoversFromAPowerFailureWithoutTheSmallerOnesQuorum(t *testing.T) {
	t.Parallel()
	cluster, firstDomain, joiners := startSiteWithTwoDomains(t)
	for _, host := range cluster.Hosts {
		host.CutPower()
	}
	rebooted := slices.Concat(firstDomain[:4], joiners[:1])
	rebootAfterLongDowntime(rebooted...)
	cluster.RunFor(30 * time.Second)
	for _, host := range rebooted {
		require.NoError(t, host.Node.CheckConfirmed(), "%s", host)
	}
}

func startSiteWithTwoDomains(t *testing.T) (cluster *simulator.Cluster, firstDomain, joiners []*simulator.Host) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7, 3)
	cluster.SetSeeds(sites[1]...)
	joiners = cluster.AddHosts("a", 3)
	cluster.Isolate(slices.Concat(sites[1], joiners)...)
	cluster.RunFor(time.Minute)
	for _, joiner := range joiners {
		require.NoError(t, joiner.AllocateNext().Wait().Err)
	}
	cluster.Heal()
	cluster.RunFor(time.Minute)
	require.NotEqual(t, sites[0][0].ID().Domain, joiners[0].ID().Domain)
	requireVoters(t, joiners[0], joiners)
	return cluster, sites[0], joiners
}

func requireUnconfirmedUntilStale(t *testing.T, cluster *simulator.Cluster, restored *simulator.Host) {
	t.Helper()
	requireUnconfirmedFor(t, cluster, restored, time.Minute)
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, restored)
}

func requireVoters(t *testing.T, member *simulator.Host, expected []*simulator.Host) {
	voters := member.Node.Replica.Epoch(member.ID().Domain).Voters
	for _, host := range expected {
		require.True(t, voters.Contains(host.ID().Node), "%s is not among the voters %v", host, voters)
	}
}
