package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/router"
)

func isLinked(from, to *host) bool {
	_, found := from.FindLinkedPeer(to.peer.Node)
	return found
}

func TestStandingLinksStayOpenAndCompareNoRings(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 200)
	hub := f.hosts[0]
	for _, current := range f.hosts {
		current.KeepLinks([]hostid.Node{hub.peer.Node})
	}
	f.runFor(3 * link.DirectIdleTimeout)
	comparisonCount := f.countPulls()
	traffic := f.measureTraffic(func() {
		for _, current := range f.hosts[1:] {
			require.True(t, isLinked(current, hub) && isLinked(hub, current))
			f.writeRecords(current, 1)
			current.Send(hub.peer.Node, nonCausalKind, 0)
		}
		f.runFor(10 * siteDelay)
	})
	assert.Len(t, hub.deliveries, len(f.hosts)-1)
	assert.Zero(t, traffic.Dials)
	assert.Equal(t, comparisonCount, f.countPulls())
}

func TestStandingLinkIsRedialedWithBackoff(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 50)
	origin := f.hosts[0]
	target := f.findNonNeighbor(origin)
	var states []bool
	origin.Subscribe(messaging.Observer{ReachabilityChanged: func(node hostid.Node) {
		if node == target.peer.Node {
			states = append(states, isLinked(origin, target))
		}
	}})
	origin.KeepLinks([]hostid.Node{target.peer.Node})
	f.runFor(time.Second)
	f.killHosts(target)
	f.runFor(20 * time.Second)
	assert.InDelta(t, 25, f.counters["overlay.standing_dials"], 5)
	f.startHosts(target)
	f.runFor(2 * router.MaxStandingBackoff)
	origin.KeepLinks(nil)
	f.runFor(time.Second)
	assert.Equal(t, []bool{true, false, true, false}, slices.Compact(states))
	assert.False(t, isLinked(target, origin))
}

func TestUnsyncedMessagePassesHungDisk(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 2)
	sender, receiver := f.hosts[0], f.hosts[1]
	sender.disk.SyncLatency = time.Hour
	require.NoError(t, sender.State.SetFlags(replica.ImportComplete, replica.Local))
	sender.Send(receiver.peer.Node, nonCausalKind, 1)
	sender.SendUnsynced(receiver.peer.Node, nonCausalKind, 2)
	f.runFor(time.Second)
	assert.Equal(t, []delivery{{sender.peer.Node, nonCausalKind, 2}}, receiver.deliveries)
	assert.Zero(t, receiver.State.Flags()&replica.ImportComplete)
}

func TestUnsyncedMessageReachesAHostWhoseDiskHasFailed(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 2)
	sender, receiver := f.hosts[0], f.hosts[1]
	receiver.disk.SyncLatency = 0
	receiver.disk.SetBroken(true)
	require.NoError(t, receiver.State.SetFlags(replica.ImportComplete, replica.Local))
	for value := range 20 {
		sender.SendUnsynced(receiver.peer.Node, nonCausalKind, value)
		f.runFor(time.Second)
	}
	assert.Len(t, receiver.deliveries, 20)
}

func TestStandingLinkClosesBesideALaterGossipLink(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 16)
	origin := f.hosts[0]
	target := f.findNonNeighbor(origin)
	origin.KeepLinks([]hostid.Node{target.peer.Node})
	f.runFor(settleTime)
	require.Len(t, origin.links.Standing, 1)
	f.killHosts(slices.DeleteFunc(slices.Clone(f.hosts), func(other *host) bool { return other == origin || other == target })...)
	for range 300 {
		f.runFor(50 * time.Millisecond)
		require.True(t, isLinked(origin, target) && isLinked(target, origin))
	}
	assert.Empty(t, origin.links.Standing)
	assert.Empty(t, target.links.Standing)
}
