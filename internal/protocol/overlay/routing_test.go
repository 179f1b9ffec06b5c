package overlay

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/testing/simulator/network"
)

// takeReceivers runs for a second and returns the index of each host per delivery since the last call.
func (f *fleet) takeReceivers() (indexes []int) {
	f.runFor(time.Second)
	for index, current := range f.hosts {
		for range current.deliveries {
			indexes = append(indexes, index)
		}
		current.deliveries = nil
	}
	return indexes
}

func TestFloodsReachTheirScopeOnce(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 4, 3)
	sender := f.hosts[1]
	targets := []hostid.Node{sender.peer.Node, f.hosts[3].peer.Node, f.hosts[5].peer.Node}
	for _, kind := range []messaging.Kind{causalKind, nonCausalKind} {
		sender.Broadcast(messaging.Site, kind, 0)
		assert.Empty(t, sender.deliveries, "a handler must not run inside Broadcast")
		assert.Equal(t, []int{0, 1, 2, 3}, f.takeReceivers())
		sender.Broadcast(messaging.Fleet, kind, 0)
		assert.Equal(t, []int{0, 1, 2, 3, 4, 5, 6}, f.takeReceivers())
		sender.Multicast(messaging.Site, targets, kind, 0)
		assert.Equal(t, []int{1, 3}, f.takeReceivers())
		sender.Multicast(messaging.Fleet, targets, kind, 0)
		assert.Equal(t, []int{1, 3, 5}, f.takeReceivers())
		sender.Multicast(messaging.Fleet, nil, kind, 0)
		assert.Empty(t, f.takeReceivers())
		sender.Send(sender.peer.Node, kind, 0)
		assert.Equal(t, []int{1}, f.takeReceivers())
	}
}

func TestRepliesFollowReversePathAcrossRestarts(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 900)
	nonMember := f.addHost("a")
	f.handleMessage = func(receiver *host, delivered delivery) {
		if receiver != nonMember {
			receiver.Send(delivered.from, causalKind, 0)
		}
	}
	for range 3 {
		f.startHosts(nonMember)
		f.runFor(time.Second)
		nonMember.deliveries = nil
		nonMember.Broadcast(messaging.Site, causalKind, 0)
		f.runFor(100 * time.Millisecond)
		assert.Len(t, nonMember.deliveries, 901)
		f.killHosts(nonMember)
	}
	assert.Zero(t, f.counters["overlay.direct_dials"])
}

func TestReplyReachesHostWithoutDirectConnectivity(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 50)
	sender := f.hosts[0]
	receiver := f.findNonNeighbor(sender)
	f.network.SetFilter(func(from, to *network.Machine) bool { return from == receiver.machine && to == sender.machine })
	sender.Multicast(messaging.Site, []hostid.Node{receiver.peer.Node}, causalKind, 1)
	f.runFor(time.Second)
	receiver.Send(sender.peer.Node, causalKind, 2)
	f.runFor(time.Second)
	assert.Equal(t, []delivery{{receiver.peer.Node, causalKind, 2}}, sender.deliveries)
}

func TestDirectLinkNeedsNoSyncAndExpires(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 50)
	sender := f.hosts[0]
	receiver := f.findNonNeighbor(sender)
	traffic := f.measureTraffic(func() {
		sender.Send(receiver.peer.Node, nonCausalKind, 1)
		sender.Send(receiver.peer.Node, nonCausalKind, 2)
		// TCP and TLS take four one-way delays, and the messages a fifth.
		f.runFor(6 * siteDelay)
		assert.Len(t, receiver.deliveries, 2)
		f.runFor(time.Second)
	})
	assert.EqualValues(t, 1, traffic.Dials)
	assert.EqualValues(t, 5, traffic.Frames, "expected two hellos, a preamble and two messages")

	f.runFor(link.DirectIdleTimeout + time.Second)
	for _, current := range []*host{sender, receiver} {
		gossipCount, directCount := current.CountLinks()
		assert.Zero(t, directCount)
		assert.Equal(t, gossipCount, current.machine.CountLinks())
	}
}

func TestDirectLinkPoolsAreBounded(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 300)
	sender, receiver := f.hosts[0], f.hosts[1]
	for _, other := range f.hosts[2:] {
		sender.Send(other.peer.Node, nonCausalKind, 0)
		other.Send(receiver.peer.Node, nonCausalKind, 0)
		f.runFor(time.Millisecond)
	}
	assert.Len(t, f.takeReceivers(), 2*298)
	assert.Len(t, sender.links.Direct, link.MaxOutboundDirectCount)
	assert.Len(t, receiver.links.Direct, link.MaxInboundDirectCount)
	assert.Zero(t, f.counters["overlay.dials_failed"])
}

func TestQueuedMessagesAreBounded(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 50)
	sender := f.hosts[0]
	receiver := f.findNonNeighbor(sender)
	f.partitionHosts([]*host{receiver})
	for range 20 {
		sender.Send(receiver.peer.Node, nonCausalKind, make([]byte, 1<<20))
	}
	assert.InDelta(t, link.MaxQueuedBytes-1<<19, sender.queues.ByteCount, 1<<19)
	f.runFor(2 * time.Second)
	assert.Zero(t, sender.queues.ByteCount)
	assert.Equal(t, 1, sender.unreachable[receiver.peer.Node])
}

func TestUndeliverableMessagesKeepLinksOpen(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 2)
	sender, receiver := f.hosts[0], f.hosts[1]
	receiver.SetHandler(nonCausalKind, func(hostid.Node, []byte) error { return errors.New("invalid body") })
	sender.Send(receiver.peer.Node, nonCausalKind, 0)
	sender.Send(receiver.peer.Node, nonCausalKind, 0)
	sender.Send(receiver.peer.Node, messaging.KindAuditPoll, 0)
	sender.Send(receiver.peer.Node, causalKind, make([]byte, messaging.MaxPayloadBytes))
	sender.Send(12345, causalKind, 0)
	assert.Empty(t, f.takeReceivers())
	assert.Equal(t, 1, strings.Count(receiver.logOutput.String(), "invalid body"))
	assert.Contains(t, sender.logOutput.String(), "exceeds the limit")
	assert.EqualValues(t, 1, f.counters["overlay.messages_of_unknown_kind"])
	assert.EqualValues(t, 1, f.counters["overlay.messages_without_route"])
	assert.Zero(t, f.counters["overlay.links_failed"])
}

func TestFramesWaitForLogBarrier(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 2)
	sender, receiver := f.hosts[0], f.hosts[1]
	sender.disk.SyncLatency = 1500 * time.Millisecond
	f.writeRecords(sender, 1)
	sender.Send(receiver.peer.Node, nonCausalKind, 0)
	assert.Empty(t, f.takeReceivers())
	assert.False(t, f.isConverged())
	assert.Equal(t, []int{1}, f.takeReceivers())
	assert.True(t, f.isConverged())
}
