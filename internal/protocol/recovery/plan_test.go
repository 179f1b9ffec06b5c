package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/testing/simulator"
)

// startDecidingSite returns a cluster whose site a decides the address plan.
func startDecidingSite(t *testing.T) (cluster *simulator.Cluster, a, b []*host) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 4)
	require.Equal(t, sites[0][0].ID().Domain, sites[0][0].Node.Replica.Plan().Domain)
	return cluster, sites[0], sites[1]
}

func requireBlocks(t *testing.T, cluster *simulator.Cluster, expected string) {
	for _, running := range cluster.FilterHosts((*host).IsRunning) {
		require.Equal(t, expected, running.Node.Replica.Plan().FormatPrefixes(), running)
	}
}

// restartTwice restarts each host from its log, and then from a snapshot.
func restartTwice(cluster *simulator.Cluster) {
	for range 2 {
		for _, restarted := range cluster.FilterHosts((*host).IsRunning) {
			restarted.Crash()
			restarted.Start()
			restarted.Disk.RequestSnapshot()
		}
		cluster.RunFor(10 * time.Second)
	}
}

// Only a host in repair knows the block that the destroyed site added.
func TestPlanIsHandedOverWithEveryBlockThatAnExistingHostKnows(t *testing.T) {
	cluster, a, b := startDecidingSite(t)
	operator, inRepair := b[0], b[3]
	cluster.Isolate(b[:3]...)
	a[0].AddBlock("10.8.0.0/26").Wait()
	require.Len(t, inRepair.Node.Replica.Plan().Entries, 2)
	simulator.DestroyHosts(a...)
	inRepair.CutPower()
	cluster.Heal()
	requireWait(t, recoverWithIdentities(cluster, operator), api.WaitUnsettledMember, inRepair.String())
	require.ErrorIs(t, operator.AddBlock("10.9.0.0/26").Wait().Err, planning.ErrDecidingDomainClosed)

	inRepair.Start()
	require.NoError(t, operator.Recover().Wait().Err)
	require.NoError(t, operator.AddBlock("10.9.0.0/26").Wait().Err)
	requireAllSpace(t, cluster, operator)
	requireBlocks(t, cluster, "10.32.0.0/24, 10.8.0.0/26, 10.9.0.0/26")
}

// The last frames of a destroyed host reach a host that has acknowledged the closure and is then cut off.
func TestLatePlanOfAClosedDomainIsReplaced(t *testing.T) {
	cluster, a, b := startDecidingSite(t)
	operator, receiver := b[0], b[3]
	cluster.IsolateSite("a")
	// These rounds give the lost plan a revision above the epoch numbers of site b.
	for range 10 {
		a[4].Pause()
		cluster.RunFor(15 * time.Second)
		a[4].Resume()
		cluster.RunFor(5 * time.Second)
	}
	a[0].AddBlock("10.8.0.0/25").Wait()
	lost, lostDomain := a[0].Node.Replica, a[0].ID().Domain
	simulator.DestroyHosts(a...)
	operator.CloseUnreachableDomains().Wait()
	cluster.RunFor(10 * time.Second)
	cluster.Isolate(receiver)
	receiver.RunOnLoop("late frames", func() {
		require.NoError(t, receiver.Node.Replica.StorePlan(lost.Plan(), replica.Local))
		require.NoError(t, receiver.Node.Replica.StoreEpoch(lost.Epoch(lostDomain), replica.Local))
		require.NoError(t, receiver.Node.Replica.MergeRecords(slices.Collect(lost.Ring().Ranges(lost.Ring().Span())), replica.Local))
	})
	receiver.AllocateNext().Wait()
	receiver.CutPower()
	require.NoError(t, recoverWithIdentities(cluster, operator).Wait().Err)
	require.NoError(t, operator.AddBlock("10.9.0.0/26").Wait().Err)

	cluster.Heal()
	receiver.Start()
	cluster.RunFor(30 * time.Second)
	restartTwice(cluster)
	requireBlocks(t, cluster, "10.32.0.0/24, 10.9.0.0/26")
	requireAllSpace(t, cluster, receiver)
}

// The inventory omits a site that is only cut off, and both sides then add a block.
func TestHostWithAContainerInAForkedBlockRaisesTheAlarmAndAllocatesNothing(t *testing.T) {
	cluster, a, b := startDecidingSite(t)
	cluster.IsolateSite("a")
	for _, omitted := range a {
		omitted.ExcludeFromLedger()
	}
	require.NoError(t, recoverWithOnly(b[0], b...).Wait().Err)
	a[0].AddBlock("10.8.0.0/25").Wait()
	require.NoError(t, a[0].Claim(cluster.Block.Size()+100).Wait().Err)
	require.NoError(t, b[0].AddBlock("10.9.0.0/26").Wait().Err)

	cluster.Heal()
	cluster.RunFor(time.Minute)
	restartTwice(cluster)
	require.Contains(t, a[0].Node.Overlay.ExplainForeignCluster(), "10.8.0.0/25")
	require.Error(t, a[0].AllocateNext().Wait().Err)
	require.NotEmpty(t, b[0].CheckFleet().Wait().Result.Alarmed)

	a[0].ReleaseAll()
	cluster.RunFor(3 * time.Minute)
	require.True(t, b[0].CheckFleet().Wait().Result.HasPassed)
	restartTwice(cluster)
	requireBlocks(t, cluster, "10.32.0.0/24, 10.9.0.0/26")
	requireAllSpace(t, cluster, b[0])
}

// The deciding site's only host has left, and the voters that it borrowed are destroyed.
func TestEmptyDecidingSiteWithoutAQuorumIsReportedAndRecovered(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true, SeedHostCount: 1}, 1)
	b, decidingDomain := cluster.AddHosts("b", 9), sites[0][0].ID().Domain
	cluster.RunFor(time.Minute)
	require.NoError(t, sites[0][0].Leave().Wait().Err)
	cluster.RunFor(time.Minute)
	for _, voter := range b[0].Node.Replica.Epoch(decidingDomain).Voters {
		cluster.FindHost(voter.Node).Destroy()
	}
	cluster.SetSeeds(cluster.FilterHosts((*host).IsRunning)...)
	cluster.RunFor(time.Minute)
	joiner := cluster.AddHost("a")
	cluster.RunFor(time.Minute)
	require.True(t, joiner.IsServing())

	require.Regexp(t, "ringlet recover.*the address plan cannot change", joiner.Node.Reclaimer.ListMissingQuorums()["a"])
	check := joiner.CheckFleet().Wait().Result
	require.True(t, check.HasFindings && check.IsPlanBlocked)
	require.Equal(t, []string{"a"}, check.SitesWithoutQuorum)
	require.NoError(t, joiner.Recover().Wait().Err)
	require.NoError(t, joiner.AddBlock("10.48.0.0/26").Wait().Err)
	require.True(t, joiner.CheckFleet().Wait().Result.HasPassed)
}
