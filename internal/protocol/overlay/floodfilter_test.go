package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/expiring"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/router"
)

func TestDelayedCopyOfFloodIsNotRoutedAgain(t *testing.T) {
	delays := map[string]func(*fleet){
		"by many floods": func(f *fleet) {
			for range 3 * expiring.Capacity {
				f.hosts[0].Broadcast(messaging.Fleet, causalKind, 0)
			}
		},
		"by minutes": func(f *fleet) { f.runFor(5 * time.Minute) },
	}
	for name, delayCopy := range delays {
		t.Run(name, func(t *testing.T) {
			f := startCluster(t, 1, smallCIDR, 3)
			origin, relay := f.hosts[0], f.hosts[1]
			origin.Broadcast(messaging.Fleet, causalKind, 0)
			delayed := &link.Message{Origin: origin.peer.Node, Sequence: origin.router.Sequence, Scope: messaging.Fleet, Kind: causalKind, Payload: []byte{0}}
			delayCopy(f)
			f.takeReceivers()
			relay.router.RouteMessage(relay.links.FindGossipLink(f.hosts[2].peer.Node), delayed)
			assert.Empty(t, f.takeReceivers())
		})
	}
}

func TestOvertakenFloodIsRoutedOnce(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 2)
	origin, receiver := f.hosts[0], f.hosts[1]
	origin.router.Sequence++
	overtaken := &link.Message{Origin: origin.peer.Node, Sequence: origin.router.Sequence, Scope: messaging.Fleet, Kind: causalKind, Payload: []byte{0}}
	for range router.FloodWindowSize - 1 {
		origin.Broadcast(messaging.Fleet, causalKind, 0)
	}
	f.takeReceivers()
	for range 2 {
		receiver.router.RouteMessage(receiver.links.FindGossipLink(origin.peer.Node), overtaken)
	}
	assert.Equal(t, []int{1}, f.takeReceivers())
}
