package planning_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

const (
	firstUsableCount   = 32 - 3
	unconfirmedBySiteB = `has confirmed it: "b"`
)

// startSites returns a cluster in which site a, the largest, decides the plan.
func startSites(t *testing.T, version replica.Version) (cluster *simulator.Cluster, a, b []*simulator.Host) {
	cluster = simulator.NewForTest(t, simulator.Options{CIDR: "10.32.0.0/27", FoundingVersion: version})
	a, b = cluster.AddHosts("a", 4), cluster.AddHosts("b", 3)
	cluster.Bootstrap()
	return cluster, a, b
}

func requireIdle(cluster *simulator.Cluster) {
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
}

func TestFullClusterAllocatesFromAnAddedBlockInEverySite(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	require.Equal(t, firstUsableCount, a[1].AllocateMany(firstUsableCount+1))
	require.NoError(t, b[0].AddBlock("10.8.0.0/26").Wait().Err)
	require.NoError(t, a[0].AddBlock("10.8.0.0/26").Wait().Err)
	for _, host := range slices.Concat(a, b) {
		require.Equal(t, 1, host.AllocateMany(1), host.String())
	}
	for _, host := range cluster.Hosts {
		host.Disk.RequestSnapshot()
		cluster.RunFor(time.Second)
		host.Reboot()
	}
	requireIdle(cluster)
	require.Equal(t, 64-3-7, cluster.CountUnusedAddresses())
	cluster.RequireFullAllocation(b[2])
}

func TestOnlyOneSideOfASplitAddsABlock(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	cluster.Partition(a, b)
	cutOff, deciding := b[0].AddBlock("10.8.0.0/25"), a[3].AddBlock("10.8.0.0/26")
	require.ErrorContains(t, deciding.Wait().Err, unconfirmedBySiteB)
	require.ErrorContains(t, cutOff.Wait().Err, `site "a" decides the address plan`)
	cluster.Heal()
	requireIdle(cluster)
	require.ErrorContains(t, b[0].AddBlock("10.8.0.0/25").Wait().Err, "the address plan is unchanged")
	require.Equal(t, "10.32.0.0/27, 10.8.0.0/26", b[1].Node.Replica.Plan().FormatPrefixes())
}

func TestConcurrentChangesAllTakeEffect(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	calls := []*simulator.Call[api.PlanChangeResult]{
		a[0].AddBlock("10.8.0.0/26"), b[0].AddBlock("10.9.0.0/29"), b[1].AddBlock("10.9.0.0/29"),
		a[2].ChangePlan(block.Change{IPv6Prefix: netip.MustParsePrefix("fd00::/64")}),
	}
	for _, call := range calls {
		require.NoError(t, call.Wait().Err)
	}
	requireIdle(cluster)
	require.Equal(t, firstUsableCount+61+5, cluster.CountUnusedAddresses())
}

func TestUpgradedClusterSelectsOneDecidingSite(t *testing.T) {
	cluster, a, b := startSites(t, replica.Version4)
	cluster.Partition(a, b)
	cluster.MigrateFrom(replica.Version1)
	// The crash makes site b run a round, which must not select it.
	b[2].Crash()
	cluster.RunFor(10 * time.Second)
	b[2].Start()
	first, second := a[1].AddBlock("10.8.0.0/26"), b[1].AddBlock("10.9.0.0/26")
	require.ErrorContains(t, first.Wait().Err, unconfirmedBySiteB)
	require.ErrorContains(t, second.Wait().Err, "no site decides the address plan yet")
	cluster.Heal()
	require.NoError(t, b[1].AddBlock("10.9.0.0/26").Wait().Err)
	requireIdle(cluster)
	cluster.RequireFullAllocation(b[2])
}

func TestClusterGrowsAfterTheDecidingSiteIsEmptied(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	for _, host := range a {
		require.NoError(t, host.Leave().Wait().Err)
	}
	require.NoError(t, b[0].AddBlock("10.8.0.0/26").Wait().Err)
	requireIdle(cluster)
	require.Equal(t, firstUsableCount+61, b[1].AllocateMany(100))
}

func TestStaticReservationIsAllocatedOnlyOnRequest(t *testing.T) {
	cluster, a, b := startSites(t, 0)
	static, reserved := netip.MustParsePrefix("10.32.0.8/29"), netip.MustParsePrefix("10.32.0.16/30")
	require.NoError(t, b[0].ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: static, IsStatic: true}}).Wait().Err)
	require.NoError(t, b[0].ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: reserved}}).Wait().Err)
	requireIdle(cluster)
	require.Equal(t, firstUsableCount-8-4, a[0].AllocateMany(firstUsableCount))
	require.NoError(t, b[2].Claim(9).Wait().Err)
	require.ErrorContains(t, b[2].Claim(17).Wait().Err, "reserved")

	require.NoError(t, a[1].ChangePlan(block.Change{Unreserved: reserved}).Wait().Err)
	cluster.RunFor(5 * time.Second)
	require.Equal(t, 4, a[0].AllocateMany(5))
}
