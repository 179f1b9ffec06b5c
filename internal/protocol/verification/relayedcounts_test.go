package verification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/changecount"
	"ringlet/internal/testing/simulator"
)

// startVersion4Cluster returns an idle cluster of one site that relays change counts to the fleet.
func startVersion4Cluster(t *testing.T, hostCount int) *simulator.Cluster {
	options := simulator.Options{CIDR: "10.32.0.0/16", FoundingVersion: replica.Version4}
	cluster, _ := simulator.NewBootstrapped(t, options, hostCount)
	cluster.RunFor(time.Minute)
	return cluster
}

func TestRelayedCountsOfABusyFleetNeedNoFramesOfTheirOwn(t *testing.T) {
	t.Parallel()
	const changeInterval = 500 * time.Millisecond
	cluster := startVersion4Cluster(t, 40)
	firstCounts, ownReportCount, reportCount := map[hostid.Node]uint64{}, 0, 0
	for _, host := range cluster.Hosts {
		firstCounts[host.ID().Node] = host.Node.ChangeCounts.GetCount(host.ID().Node)
	}
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindChangeCounts {
			reportCount++
		}
		message.Deliver()
	}
	for range 40 {
		for _, host := range cluster.Hosts {
			require.Equal(t, 1, host.AllocateMany(1))
			ownReportCount += len(host.Node.Overlay.Neighbors())
			cluster.RunFor(changeInterval / time.Duration(len(cluster.Hosts)))
		}
	}
	// A count that follows an empty batch is sent at once, in its own frame.
	require.InEpsilon(t, ownReportCount, reportCount, 0.2)
	for _, host := range cluster.Hosts {
		for node, firstCount := range firstCounts {
			require.Greater(t, host.Node.ChangeCounts.GetCount(node), firstCount+20, "count of %s on %s", node, host)
		}
	}
}

func TestTableOfCountsTakesOneLogEntry(t *testing.T) {
	t.Parallel()
	cluster := startVersion4Cluster(t, 40)
	joiner := cluster.AddHosts("a", 1)[0]
	cluster.RunFor(time.Minute)
	entryCount, image := 0, joiner.Disk.CopyImage()
	image.ConvertEntries(func(kind env.EntryKind, payload []byte) []byte {
		if kind == changecount.EntryPeerCounts {
			entryCount++
		}
		return payload
	})
	// The first table omits the counts that its sender has not relayed, so a later neighbor's table may add some.
	require.LessOrEqual(t, entryCount, 2*len(joiner.Node.Overlay.Neighbors()))
	joiner.Reboot()
	for _, host := range cluster.Hosts[:40] {
		require.NotZero(t, joiner.Node.ChangeCounts.GetCount(host.ID().Node), "count of %s after a replay", host)
	}
}
