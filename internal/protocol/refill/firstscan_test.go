package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

// startClusterWithCrashedHost returns a crashed host whose log has releases of addresses that its peers now own.
func startClusterWithCrashedHost(t *testing.T, storedVersion replica.Version) (*simulator.Cluster, *simulator.Host) {
	t.Helper()
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1, FoundingVersion: max(storedVersion, replica.MinPeerVersion)})
	cluster.AddHosts("a", 3)
	cluster.Bootstrap()
	cluster.RunFor(refilltest.SettleTime)
	restarted := cluster.Hosts[2]
	for _, host := range []*simulator.Host{restarted, cluster.Hosts[0]} {
		require.Equal(t, 240, host.AllocateMany(240))
		host.ReleaseAll()
		cluster.RunFor(3 * time.Second)
	}
	restarted.Crash()
	if storedVersion < replica.MinPeerVersion {
		cluster.MigrateFrom(storedVersion)
	}
	cluster.RunFor(time.Minute)
	return cluster, restarted
}

func TestIdleHostCollectsNoSpaceDuringASlowFirstScan(t *testing.T) {
	cluster, restarted := startClusterWithCrashedHost(t, replica.MaxVersion)
	restarted.Kernel.ScanDuration = 20 * time.Second
	restarted.Start()
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
	cluster.RunFor(20 * time.Second)
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
}

func TestIdleHostCollectsNoSpaceDuringASlowDescriptorSearch(t *testing.T) {
	requireIdleHostCollectsNoSpace(t, replica.Version3)
	requireIdleHostCollectsNoSpace(t, replica.Version4)
}

func requireIdleHostCollectsNoSpace(t *testing.T, storedVersion replica.Version) {
	cluster, restarted := startClusterWithCrashedHost(t, storedVersion)
	restarted.Kernel.IsSearchPending = true
	restarted.Start()
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)
	cluster.RunFor(20 * time.Second)
	require.Less(t, restarted.Node.Allocator.Counts().Owned, 128)

	restarted.Kernel.IsSearchPending = false
	cluster.RunFor(time.Minute)
	require.Zero(t, restarted.Node.Allocator.Counts().Unsearched)
	require.Positive(t, restarted.Node.Allocator.Counts().Free)
	require.Equal(t, 240, restarted.AllocateMany(240))
}

func checkStartsDuringASlowSearch(t *testing.T, storedVersion replica.Version) error {
	cluster, restarted := startClusterWithCrashedHost(t, storedVersion)
	restarted.Kernel.IsSearchPending = true
	restarted.Start()
	for startCount := 1; startCount <= 20; startCount++ {
		cluster.RunFor(500 * time.Millisecond)
		restarted.AllocateNext().Wait()
		if counts := restarted.Node.Allocator.Counts(); counts.Owned >= 160 || restarted.CountContainers() < startCount {
			return fmt.Errorf("the host owns %d addresses, and has served %d of %d starts", counts.Owned, restarted.CountContainers(), startCount)
		}
	}
	return nil
}

func TestStartsCollectNoSpaceDuringASlowDescriptorSearch(t *testing.T) {
	require.NoError(t, checkStartsDuringASlowSearch(t, replica.MaxVersion))
}

func TestStartsCollectNoSpaceDuringASlowDescriptorSearchAfterAMigration(t *testing.T) {
	require.NoError(t, checkStartsDuringASlowSearch(t, replica.Version3))
}

func TestReleaseOfAnOwnedAddressWaitsForTheSearchAfterARestart(t *testing.T) {
	for _, hasPassed := range []bool{false, true} {
		cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 3)
		host := cluster.Hosts[0]
		host.Kernel.IsSearchPending = !hasPassed
		offset := host.Allocate("web").Wait().Result
		require.NoError(t, host.Release("web").Wait().Err)
		cluster.RunFor(5 * time.Second)
		host.Crash()
		host.Kernel.IsSearchPending = true
		host.Start()
		cluster.RunFor(time.Minute)
		_, isGated := host.Node.Allocator.Quarantine.LookupGated(offset)
		require.True(t, isGated)
	}
}

func TestHostsThatHaveEachOthersAddressesRest(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	for _, owner := range cluster.Hosts[:2] {
		offset := refilltest.FindLowestFree(owner)
		for _, holder := range cluster.Hosts[:2] {
			holder.Kernel.HostAddresses.Add(offset)
		}
		owner.Kernel.ScanDuration = 5 * time.Millisecond
		owner.Node.Allocator.Quarantine.AwaitScan(func() {})
	}
	cluster.RunFor(10 * time.Second)
	cluster.Hosts[0].Node.Allocator.Quarantine.AwaitScan(func() {})
	scanCount := cluster.SumCounters()["gate.scans"]
	cluster.RunFor(10 * time.Second)
	require.Less(t, cluster.SumCounters()["gate.scans"]-scanCount, uint64(40))
}

func TestHostWhoseFirstScanFailsCollectsNoSpace(t *testing.T) {
	for index := range 4 {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/22"}, 4, 3)
		cluster.RunFor(refilltest.SettleTime)
		failing := sites[0][index]
		failing.Crash()
		failing.Kernel.FailsScans = true
		failing.Start()
		ownedCount := failing.Node.Allocator.Counts().Owned
		cluster.RunFor(time.Minute)
		sites[1][0].AllocateMany(1024)
		cluster.RunFor(time.Minute)
		require.LessOrEqual(t, failing.Node.Allocator.Counts().Owned, ownedCount, "%s", failing)
	}
}

// N648. Those matchmakers cannot collect addresses, so their donors export them.
func TestSiteExportsWhileTheFirstScansOfAllItsMatchmakersFail(t *testing.T) {
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/22", 9, 2)
	for _, failing := range matchmakers {
		failing.Crash()
		failing.Kernel.FailsScans = true
		failing.Start()
		cluster.RunFor(refilltest.SettleTime)
	}
	cluster.RunFor(time.Minute)
	requireAllFreeAddresses(t, cluster, cluster.Hosts[9], append(others, cluster.Hosts[9:]...))
}
