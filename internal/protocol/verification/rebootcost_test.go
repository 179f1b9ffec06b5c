package verification_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// Two rebooted hosts without a quorum keep checking their phases and asking each other. The test
// is not parallel, because it reads the allocations of the whole process.
func TestUnconfirmedHostCopiesNoMemberTable(t *testing.T) {
	const memberCount = 16_000
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{IsLarge: true}, 5)
	members := make([]*epoch.Member, memberCount)
	for index := range members {
		id := hostid.ID{Domain: 1, Node: hostid.Node(cluster.Random.Uint64())}
		members[index] = &epoch.Member{ID: id, Name: id.Node.String(), Endpoint: id.Node.String() + ":7946"}
	}
	rebooted := cluster.Hosts[:2]
	for _, host := range rebooted {
		host.RunOnLoop("store the epoch", func() {
			require.NoError(t, host.Node.Replica.StoreEpoch(epoch.NewFirst(1, "b", members, nil), replica.Local))
		})
	}
	cluster.RunFor(10 * time.Second)
	for _, host := range cluster.Hosts {
		host.CutPower()
	}
	for _, host := range rebooted {
		host.Start()
	}
	cluster.RunFor(verification.PeerTimeout)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	cluster.RunFor(4 * time.Second)
	runtime.ReadMemStats(&after)
	for _, host := range rebooted {
		require.False(t, host.Node.Verifier.IsConfirmed())
		require.Equal(t, 5+memberCount, host.Node.Replica.CountMembers())
		require.NotEmpty(t, host.Node.Overlay.Neighbors())
	}
	// The dials to the silent members take about 5 MB, and each copy of the table about 1 MB.
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(12<<20))
}

func TestStallsDoNotProlongTheWaitForTheCheckpoint(t *testing.T) {
	t.Parallel()
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 30)
	host := cluster.Hosts[29]
	domain := host.ID().Domain
	host.CutPower()
	cluster.RunFor(time.Minute)
	voters := cluster.Hosts[0].Node.Replica.Epoch(domain).Voters
	cluster.Partition([]*simulator.Host{host}, cluster.FilterHosts(func(other *simulator.Host) bool {
		return other != host && voters.Contains(other.ID().Node)
	}))
	host.Start()
	require.True(t, cluster.RunUntil(verification.PeerTimeout, func() bool { return host.Counters["verification.checkpoint_requested"] > 0 }))
	// A saturated machine runs the daemon for 10 ms in every 800.
	for range 2 {
		host.Stall(790 * time.Millisecond)
		cluster.RunFor(800 * time.Millisecond)
	}
	require.True(t, host.Node.Verifier.IsConfirmed())
	require.NotZero(t, host.Node.Allocator.Counts().Deferred)
}

// Each round trip of the handshakes, the catch-ups and the requests waits for the daemon's next time slice.
func TestHostOfASaturatedMachineServesWithinPeerTimeout(t *testing.T) {
	t.Parallel()
	const period, timeSlice = time.Second, 100 * time.Microsecond
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18", AllowsLateReplies: true}, 30)
	host := cluster.Hosts[29]
	host.CutPower()
	cluster.RunFor(time.Minute)
	host.Start()
	startedAt := cluster.Now()
	for !host.IsServing() {
		require.Less(t, cluster.Now()-startedAt, time.Minute)
		host.Stall(period - timeSlice)
		cluster.RunUntil(period, host.IsServing)
	}
	var err error
	if elapsed := cluster.Now() - startedAt; elapsed > verification.PeerTimeout {
		err = fmt.Errorf("the host served only after %s", elapsed)
	}
	knownbug.ExpectFailure(t, "N675", err, "served only after")
}
