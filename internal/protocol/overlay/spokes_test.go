package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/topology"
	"ringlet/internal/testing/simulator/network"
)

const depotKilobitsPerSecond = 512

// addDepots makes depots of all sites from the index firstDepot on, and returns their hosts.
func (f *fleet) addDepots(firstDepot int) (depotHosts []*host) {
	for _, current := range f.hosts {
		if []rune(current.peer.Site)[0] >= rune('a'+firstDepot) {
			f.network.AddDepot(current.peer.Site, depotKilobitsPerSecond)
			depotHosts = append(depotHosts, current)
		}
	}
	return depotHosts
}

// startDepotCluster returns a settled fleet of hubs and depots, and the hosts of the depots.
func startDepotCluster(t *testing.T, hubSizes, depotSizes []int) (*fleet, []*host) {
	f := newFleet(t, 1, smallCIDR, slices.Concat(hubSizes, depotSizes)...)
	depotHosts := f.addDepots(len(hubSizes))
	f.startHosts(f.hosts...)
	f.foundCluster(1, f.hosts, f.hosts...)
	f.runFor(3 * settleTime)
	return f, depotHosts
}

func (f *fleet) cutSites(hosts []*host) {
	isCut := map[string]bool{}
	for _, current := range hosts {
		isCut[current.peer.Site] = true
	}
	f.network.SetFilter(func(from, to *network.Machine) bool {
		return from.Site != to.Site && (isCut[from.Site] || isCut[to.Site])
	})
}

func TestEachDepotHasOneLinkToAHubAndIsIdle(t *testing.T) {
	t.Parallel()
	f, depotHosts := startDepotCluster(t, []int{100, 60, 50}, slices.Repeat([]int{1, 1, 2, 16}, 25))
	assert.True(t, isConnected(f.hosts))
	assert.Len(t, f.listInterSiteEdges(), 3*2*topology.GatewayCount+100)
	for _, current := range depotHosts {
		assert.LessOrEqual(t, current.machine.CountLinks(), 2*topology.CycleCount+1)
	}
	assert.Zero(t, f.measureTraffic(func() { f.runFor(time.Minute) }))
	assert.Zero(t, f.counters["overlay.dials_failed"])
}

func TestSmallSitesReconnectWithFewHandshakesAfterAllLinksWereCut(t *testing.T) {
	t.Parallel()
	for _, hasDepots := range []bool{true, false} {
		t.Run(fmt.Sprint("depots=", hasDepots), func(t *testing.T) {
			f := newFleet(t, 1, smallCIDR, slices.Concat([]int{5}, slices.Repeat([]int{1}, 100))...)
			if hasDepots {
				f.addDepots(1)
			}
			f.startHosts(f.hosts...)
			f.foundCluster(1, f.hosts, f.hosts...)
			f.runFor(3 * settleTime)
			original := f.listEdges()
			f.cutSites(f.hosts)
			f.runGrants(10, 20*time.Second)
			traffic := f.measureTraffic(func() {
				f.healNetwork()
				f.runUntil(2*settleTime, "convergence after healing", f.isConverged)
				f.runFor(3 * settleTime)
			})
			assert.Less(t, int(traffic.Handshakes), 12*len(f.hosts))
			assert.Equal(t, original, f.listEdges())
		})
	}
}

func TestDepotsMoveToAnotherHubAndBack(t *testing.T) {
	t.Parallel()
	f, _ := startDepotCluster(t, []int{60, 60}, slices.Repeat([]int{1, 3}, 10))
	original, lost := f.listEdges(), f.listSite("a")
	f.cutSites(lost)
	f.runFor(detectionTime + 2*time.Second)
	assert.True(t, isConnected(f.hosts[len(lost):]))
	f.healNetwork()
	f.runFor(2 * settleTime)
	assert.Equal(t, original, f.listEdges())
}

func TestDepotConnectsHubsThatAreCutFromEachOther(t *testing.T) {
	t.Parallel()
	f, _ := startDepotCluster(t, []int{20, 20}, []int{1})
	f.network.SetFilter(func(from, to *network.Machine) bool { return from.Site == "a" && to.Site == "b" })
	f.runFor(detectionTime + settleTime)
	assert.True(t, isConnected(f.hosts))
}

func TestSpokesThatReachNoHubFindEachOther(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, slices.Concat([]int{30, 30}, slices.Repeat([]int{1, 2}, 50))...)
	spokeHosts := f.hosts[60:]
	f.partitionHosts(spokeHosts)
	f.runFor(detectionTime + settleTime)
	assert.InDelta(t, 8, measureDepth(spokeHosts), 6)

	pair := []*host{spokeHosts[0], spokeHosts[90]}
	f.partitionHosts(pair)
	f.runUntil(15*time.Second, "two spokes are linked", func() bool { return isConnected(pair) })
}

func TestHubReportsTheLossOfADepot(t *testing.T) {
	t.Parallel()
	f, depotHosts := startDepotCluster(t, []int{20, 20}, slices.Repeat([]int{1}, 20))
	f.killHosts(depotHosts[7])
	f.runFor(time.Second)
	assert.Equal(t, 1, f.countReporters(depotHosts[7]))
}

func TestUnicastBetweenDepotsPassesAHub(t *testing.T) {
	t.Parallel()
	f, depotHosts := startDepotCluster(t, []int{20, 20}, []int{1, 4, 4})
	f.runFor(link.DirectIdleTimeout)
	for _, origin := range depotHosts {
		for _, target := range depotHosts {
			target.deliveries = nil
			origin.Send(target.peer.Node, causalKind, 1)
			f.runFor(2 * time.Second)
			require.Equal(t, []delivery{{origin.peer.Node, causalKind, 1}}, target.deliveries)
		}
	}
	assert.Zero(t, f.counters["overlay.dials_failed"])
}

func TestWaitingDepotsReachAFullSeed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, smallCIDR, slices.Concat([]int{5}, slices.Repeat([]int{1, 3}, 100))...)
	for _, current := range f.hosts {
		current.seedList = current.seedList[:1]
	}
	// The depots take all of the seed's links before the other hosts of its site start.
	f.startHosts(f.hosts[0])
	f.startHosts(f.addDepots(1)[:100]...)
	f.runFor(time.Second)
	f.startHosts(slices.Concat(f.hosts[1:5], f.hosts[105:])...)
	f.runUntil(10*time.Second, "the waiting hosts are connected", func() bool { return isConnected(f.hosts) })
}

func TestHealOfARackCostsFewHandshakes(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 900, 600)
	rack := f.hosts[100:110]
	f.partitionHosts(rack)
	f.runFor(3 * settleTime)
	traffic := f.measureTraffic(func() {
		f.healNetwork()
		f.runFor(settleTime)
	})
	assert.Less(t, int(traffic.Handshakes), 20*len(rack))
}

func TestHostsOfOneSwitchFindEachOtherInALargeSite(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 3000)
	for _, index := range []int{10, 2000} {
		assert.LessOrEqual(t, f.measureSearch(f.hosts[index], f.hosts[index+5]), 5*link.HedgeDelay)
	}
	clear(f.counters)
	f.partitionHosts(f.hosts[100:101])
	f.runFor(3 * settleTime)
	assert.Less(t, int(f.counters["overlay.sweep_dials"]), topology.MaxSweepDialCount+topology.MaxScanConcurrency)
}

func TestReconnectedHostForgetsTheFailedDialsOfItsIsolation(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 50)
	isolated := f.hosts[10]
	f.partitionHosts([]*host{isolated})
	f.runFor(2 * settleTime)
	require.Len(t, isolated.ListUnreachable(), len(f.hosts)-1)
	f.healNetwork()
	f.runFor(settleTime)
	assert.Empty(t, isolated.ListUnreachable())
}

func TestJoinersOfADepotFetchTheStateOverItsLinkOnce(t *testing.T) {
	t.Parallel()
	measureInboundBytes := func(joinerCount int) uint64 {
		f := startCluster(t, 1, smallCIDR, 300)
		f.network.AddDepot("b", depotKilobitsPerSecond)
		for range joinerCount {
			f.startHosts(f.addHost("b"))
		}
		f.runUntil(time.Minute, "the joiners have the state", f.isConverged)
		return f.network.Path("a", "b").Sent.Bytes
	}
	assert.LessOrEqual(t, measureInboundBytes(16), 4*measureInboundBytes(1))
}
