package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
)

func TestOverloadWithoutAFaultCausesFewPulls(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 14, 6)
	f.network.CPUShare = 0.007
	clear(f.counters)
	f.runGrants(3000, 15*time.Second)
	f.runUntil(30*time.Second, "convergence", f.isConverged)
	assert.Less(t, f.counters["overlay.parents_changed"], uint64(len(f.hosts)))
	assert.Less(t, f.counters["overlay.records_pulled"], f.counters["overlay.records_pushed"]/4)
}

func TestNewLinksBetweenLoadedHostsFetchNoRecords(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 40)
	f.runGrants(500, 5*time.Second)
	clear(f.counters)
	connectedCount := 0
	for _, current := range f.hosts {
		current.Subscribe(messaging.Observer{Connected: func(messaging.Peer) { connectedCount++ }})
		current.Send(f.findNonNeighbor(current).peer.Node, nonCausalKind, 0)
	}
	for _, current := range f.hosts[:10] {
		for _, l := range link.Filter(current.links.Gossip, current.gossip.IsLazyLink) {
			current.links.CancelLink(l)
		}
	}
	f.runGrants(500, 5*time.Second)
	assert.Greater(t, connectedCount, 40)
	assert.Zero(t, f.countPulls())
}

func TestStalledWavesStartNoPullsWhileTheRingChanges(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 30)
	f.runGrants(100, 2*time.Second)
	clear(f.counters)
	f.findRoot().gossip.PostponeWaves(3 * gossip.LazyPullDelay)
	f.runGrants(100, 3*gossip.LazyPullDelay)
	f.runUntil(settleTime, "convergence", f.isConverged)
	assert.Zero(t, f.countPulls())
}
