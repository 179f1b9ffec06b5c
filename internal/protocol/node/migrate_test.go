package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

// Each host migrates alone, and may lose the raise with its power.
func TestCutOffHostsMigrateEveryEarlierVersion(t *testing.T) {
	for version := replica.Version1; version < replica.MinPeerVersion; version++ {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("version %d, seed %d", version, seed), func(t *testing.T) {
				options := simulator.Options{Seed: seed, CIDR: "10.32.0.0/26", FoundingVersion: replica.Version4}
				cluster, sites := simulator.NewBootstrapped(t, options, 4, 3)
				require.Equal(t, 20, sites[1][0].AllocateMany(20))
				cluster.RunFor(time.Minute)
				cluster.Isolate(cluster.Hosts[seed : seed+2]...)
				cluster.MigrateFrom(version)
				for _, host := range cluster.Hosts {
					require.Equal(t, replica.MinPeerVersion, host.Node.Replica.Version())
					host.CrashKeeping(int(seed) % (host.Disk.CountUnsynced() + 1))
					host.Start()
					require.Equal(t, replica.MinPeerVersion, host.Node.Replica.Version())
				}
				cluster.RunFor(time.Minute)
				cluster.Heal()
				cluster.RunFor(time.Minute)
				require.NoError(t, sites[0][0].AddBlock("10.48.0.0/28").Wait().Err)
				cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
				cluster.RequireFullAllocation(sites[0][1])
			})
		}
	}
}

func TestMigrationKeepsAnUnfinishedRecovery(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version4}, 4, 3)
	operator, absent := sites[0][0], sites[0][3]
	simulator.DestroyHosts(sites[1]...)
	absent.Crash()
	cluster.RunFor(time.Minute)
	operator.Recover().Wait()
	require.True(t, operator.Node.Replica.HasUnreleasedClosure())

	cluster.MigrateFrom(replica.Version3)
	absent.Start()
	cluster.RunFor(time.Minute)
	require.True(t, operator.Node.Replica.HasUnreleasedClosure())
	require.ErrorContains(t, operator.RaiseVersion().Wait().Err, "recovery of a lost site has not finished")
	require.NoError(t, operator.Recover().Wait().Err)
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	cluster.RequireFullAllocation(operator)
}

func TestMigrationReleasesTheHoldsOfTheFirstRelease(t *testing.T) {
	const holdID = "releasing/10.32.0.2/7/run/netns/web"
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version4}, 1)
	host := sites[0][0]
	hold, err := host.Node.Allocator.Allocate(allocator.Request{ID: holdID})
	require.NoError(t, err)
	cluster.MigrateFrom(replica.Version1)
	_, isAllocated := host.Node.Allocator.LookupOffset(hold.Offset)
	require.False(t, isAllocated)
	_, isGated := host.Node.Allocator.Quarantine.LookupGated(hold.Offset)
	require.True(t, isGated)
}

// The voters still store the exports, and the epoch that suspends their author merges them with the ring.
func TestStoredExportsOfVersion2EqualTheMigratedRing(t *testing.T) {
	options := simulator.Options{CIDR: "10.32.0.0/26", FoundingVersion: replica.Version4}
	cluster, sites := simulator.NewBootstrapped(t, options, 3, 4)
	author := sites[1][0]
	for author.Counters["ownership.exports_written"] == 0 {
		require.Equal(t, 1, sites[0][0].AllocateMany(1))
	}
	cluster.MigrateFrom(replica.Version2)
	author.Crash()
	cluster.RunFor(time.Minute)
	author.Start()
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	cluster.RequireFullAllocation(sites[0][1])
}
