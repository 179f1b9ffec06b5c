package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/messaging"
)

func TestDelayedCopyOfFloodIsNotRoutedAgain(t *testing.T) {
	delays := map[string]func(*fleet){
		"by many floods": func(f *fleet) {
			for range 3 * cacheCapacity {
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
			delayed := &message{Origin: origin.peer.Node, Sequence: origin.router.sequence, Scope: messaging.Fleet, Kind: causalKind, Payload: []byte{0}}
			delayCopy(f)
			f.takeReceivers()
			relay.router.routeMessage(relay.links.findGossipLink(f.hosts[2].peer.Node), delayed)
			assert.Empty(t, f.takeReceivers())
		})
	}
}

func TestOvertakenFloodIsRoutedOnce(t *testing.T) {
	f := startCluster(t, 1, smallCIDR, 2)
	origin, receiver := f.hosts[0], f.hosts[1]
	origin.router.sequence++
	overtaken := &message{Origin: origin.peer.Node, Sequence: origin.router.sequence, Scope: messaging.Fleet, Kind: causalKind, Payload: []byte{0}}
	for range floodWindowSize - 1 {
		origin.Broadcast(messaging.Fleet, causalKind, 0)
	}
	f.takeReceivers()
	for range 2 {
		receiver.router.routeMessage(receiver.links.findGossipLink(origin.peer.Node), overtaken)
	}
	assert.Equal(t, []int{1}, f.takeReceivers())
}
