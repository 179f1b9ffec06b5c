package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/router"
	"ringlet/internal/protocol/overlay/topology"
	"ringlet/internal/testing/simulator/disk"
	"ringlet/internal/testing/simulator/network"
)

const smallCIDR = "10.32.0.0/20"

func (f *fleet) countReporters(target *host) (count int) {
	for _, current := range f.hosts {
		if current.unreachable[target.peer.Node] > 0 {
			count++
		}
	}
	return count
}

func (f *fleet) listInterSiteEdges() (edges []edge) {
	for current := range f.listEdges() {
		if current.low.Site != current.high.Site {
			edges = append(edges, current)
		}
	}
	return edges
}

func TestHealthyFleetHasBoundedDegreeAndIsIdle(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 900, 600, 300)
	assert.LessOrEqual(t, f.findMaxDegree(), 2*topology.CycleCount+2)
	assert.Len(t, f.listInterSiteEdges(), 3*2*topology.GatewayCount)
	assert.True(t, isConnected(f.hosts))
	assert.InDelta(t, 5, measureDepth(f.hosts[:900]), 1)

	f.runFor(link.AnswerTimeout)
	stepCount := f.scheduler.StepCount()
	f.runFor(time.Hour)
	assert.Equal(t, stepCount, f.scheduler.StepCount(), "an idle fleet must run no timers")
}

func TestSmallClustersConnect(t *testing.T) {
	t.Parallel()
	for _, siteSizes := range [][]int{{1}, {2}, {3}, {1, 1}, {1, 1, 1}, {2, 2, 2}, {5, 1}, slices.Repeat([]int{2}, 20)} {
		t.Run(fmt.Sprint(siteSizes), func(t *testing.T) {
			f := startCluster(t, 1, smallCIDR, siteSizes...)
			assert.True(t, isConnected(f.hosts))
			assert.Zero(t, f.measureTraffic(func() { f.runFor(time.Minute) }))
			assert.Zero(t, f.counters["overlay.dials_failed"]+f.counters["overlay.links_failed"])
		})
	}
}

func TestJoinAndFenceMoveFewLinksAndReportNoFailure(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 100, 50)
	original := f.listEdges()
	joiner := f.addHost("a")
	f.startHosts(joiner)
	f.runUntil(time.Second, "the joiner has the state", f.isConverged)
	f.admitHosts(f.hosts[7], joiner)
	f.runFor(settleTime)

	removedCount, current := 0, f.listEdges()
	for previous := range original {
		if !current[previous] {
			removedCount++
		}
	}
	assert.LessOrEqual(t, removedCount, topology.CycleCount)
	assert.Len(t, joiner.Neighbors(), 2*topology.CycleCount)

	next := buildEpoch(joiner.State.Epoch(joiner.getID().Domain), joiner)
	next.FindMember(joiner.getID()).State = epoch.Fenced
	f.storeEpoch(f.hosts[7], next)
	f.runFor(settleTime)
	assert.Zero(t, f.counters["overlay.links_failed"])
	f.killHosts(joiner)
	f.runFor(settleTime)
	assert.Equal(t, original, f.listEdges())
	assert.Zero(t, f.counters["overlay.dials_failed"])
}

func TestEachSideOfAnyCutStaysConnectedAndHeals(t *testing.T) {
	t.Parallel()
	for _, sideSize := range []int{2, 3, 10, 150} {
		for randomSeed := range uint64(4) {
			t.Run(fmt.Sprintf("size=%d/seed=%d", sideSize, randomSeed), func(t *testing.T) {
				f := startCluster(t, randomSeed, smallCIDR, 150, 100, 50)
				original, hosts := f.listEdges(), f.shuffleHosts()
				side, rest := hosts[:sideSize], hosts[sideSize:]
				f.partitionHosts(side)
				f.runUntil(detectionTime+2*time.Second, "both sides are connected", func() bool { return isConnected(side) && isConnected(rest) })
				f.writeRecords(side[0], 1)
				f.writeRecords(rest[0], 1)
				for range 100 {
					f.runFor(200 * time.Millisecond)
					require.True(t, isConnected(side) && isConnected(rest), "a side has lost connectivity")
				}
				f.healNetwork()
				f.runUntil(2*time.Second, "convergence after healing", f.isConverged)
				f.runFor(2 * settleTime)
				assert.Equal(t, original, f.listEdges())
			})
		}
	}
}

func TestLongInterSiteSplitHasBoundedDialRateAndHeals(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 150, 100)
	f.partitionHosts(f.hosts[:150])
	f.runGrants(10, 10*time.Second)
	const splitSeconds = 1200
	traffic := f.measureTraffic(func() { f.runFor(splitSeconds * time.Second) })
	assert.LessOrEqual(t, int(traffic.Dials)/splitSeconds, 2*topology.GatewayCount*(topology.MinScanRate+2*topology.PriorityRankCount))
	f.healNetwork()
	f.runUntil(2*time.Second, "convergence after healing", f.isConverged)
}

func TestIsolatedHostScansAtBoundedRate(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 900, 600)
	f.partitionHosts(f.hosts[10:11])
	f.runFor(settleTime)
	traffic := f.measureTraffic(func() { f.runFor(10 * time.Second) })
	assert.LessOrEqual(t, int(traffic.Dials)/10, topology.MaxScanRate+30)
}

// measureSearch cuts off two hosts together, lets both send, and heals the cut. It
// returns the time from the failure of their last links to the link between them.
func (f *fleet) measureSearch(first, second *host) time.Duration {
	side := []*host{first, second}
	f.partitionHosts(side)
	for _, starving := range side {
		starving.Broadcast(messaging.Fleet, nonCausalKind, 0)
	}
	f.runUntil(detectionTime, "all links have failed", func() bool { return len(first.Neighbors())+len(second.Neighbors()) == 0 || isConnected(side) })
	elapsed := f.runUntil(time.Minute, "the two hosts are linked", func() bool { return isConnected(side) })
	f.healNetwork()
	f.runFor(settleTime)
	return elapsed
}

func TestTwoIsolatedHostsLinkSoonAfterTheirLinksFail(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 900, 600, 300)
	for index := range 5 {
		assert.LessOrEqual(t, f.measureSearch(f.hosts[index], f.hosts[900+index]), 7*link.HedgeDelay)
	}
}

func TestSweepHasBoundedSocketsAndDials(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 900, 600)
	f.partitionHosts(f.hosts[10:11])
	traffic := f.measureTraffic(func() {
		for range 200 {
			f.runFor(50 * time.Millisecond)
			require.LessOrEqual(t, f.hosts[10].machine.CountLinks(), topology.MaxScanConcurrency+link.MaxGossipLinkCount)
		}
	})
	assert.LessOrEqual(t, int(traffic.Dials), len(f.hosts)+10*topology.MaxScanRate)
}

// An overload makes every link and handshake time out, although all machines accept connections.
func TestHandshakeTimeoutsDoNotMultiplyDials(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 200, 100)
	running := f.hosts[0]
	for _, other := range f.hosts[1:] {
		other.loop.Pause()
	}
	f.network.UpdateLinks()
	traffic := f.measureTraffic(func() {
		for range 1000 {
			running.Send(f.pickHost().peer.Node, nonCausalKind, 0)
			f.runFor(100 * time.Millisecond)
			require.Less(t, running.machine.CountLinks(), 2*router.MaxSlowHandshakeCount)
		}
	})
	assert.Less(t, int(traffic.Dials), 400, "expected under 4 dials a second")

	for _, other := range f.hosts[1:] {
		other.loop.Resume()
	}
	f.network.UpdateLinks()
	f.writeRecords(running, 1)
	f.runUntil(3*time.Second, "convergence after the overload", f.isConverged)
}

func TestHostThatReachesOnlyAnotherSiteStaysConnected(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 200, 50)
	affected := f.hosts[10]
	f.network.SetFilter(func(from, to *network.Machine) bool { return from == affected.machine && to.Site == "a" })
	f.runFor(detectionTime)
	f.writeRecords(affected, 1)
	f.runUntil(2*time.Second, "convergence through site b", f.isConverged)
}

func TestFailedGatewaysAreReplaced(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 60, 60)
	for range 3 {
		edges := f.listInterSiteEdges()
		require.Len(t, edges, 2*topology.GatewayCount)
		for _, current := range f.listRunning() {
			if slices.ContainsFunc(edges, func(e edge) bool { return e.low == current.peer || e.high == current.peer }) {
				f.killHosts(current)
			}
		}
		f.runUntil(time.Second, "the sites are linked again", func() bool { return isConnected(f.listRunning()) })
		f.runFor(settleTime)
	}
}

func TestFewHostsReportAnUnreachableMember(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*fleet, *host){
		"killed": func(f *fleet, target *host) { f.killHosts(target) },
		"paused": func(f *fleet, target *host) {
			target.loop.Pause()
			f.network.UpdateLinks()
		},
		"endpoint reused by another node": func(f *fleet, target *host) {
			f.killHosts(target)
			successor := f.addHost("a")
			successor.peer.Endpoint, successor.machine = target.peer.Endpoint, target.machine
			f.startHosts(successor)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := startCluster(t, 1, smallCIDR, 100)
			target := f.hosts[50]
			injectFault(f, target)
			f.runFor(3 * env.IdleTimeout)
			for _, current := range f.hosts {
				if current != target {
					assert.Zero(t, f.countReporters(current))
				}
			}
			assert.Equal(t, topology.CycleCount, f.countReporters(target))
		})
	}
}

func TestSuspendedMemberIsDialed(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 100)
	suspended := f.hosts[50]
	f.killHosts(suspended)
	next := buildEpoch(f.hosts[0].State.Epochs()[0], suspended)
	next.FindMember(suspended.getID()).State = epoch.Suspended
	f.storeEpoch(f.hosts[0], next)
	f.runFor(time.Hour)
	f.startHosts(suspended)
	f.runUntil(1100*time.Millisecond, "its predecessors have dialed", func() bool { return len(suspended.Neighbors()) == 2*topology.CycleCount })
}

func TestMembersRestartWithoutSeeds(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 30, 20)
	f.killHosts(f.hosts...)
	f.setEndpoint(f.hosts[10], "moved:7946")
	f.startHosts(f.hosts[3:]...)
	f.runUntil(time.Second, "the members are connected", func() bool { return isConnected(f.hosts[3:]) })
}

// During a split, each site replaces every host that the other knows.
func TestSitesWithOutdatedTablesReconnectThroughSeeds(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 1, 1)
	f.network.SetFilter(func(from, to *network.Machine) bool { return from.Site != to.Site })
	for _, site := range []string{"a", "a", "a", "a", "b", "b", "b", "b"} {
		f.addHost(site)
	}
	for _, current := range f.hosts[2:] {
		current.seedList = nil
		for _, listed := range f.hosts {
			current.seedList = append(current.seedList, listed.peer.Endpoint)
		}
		f.startHosts(current)
	}
	f.runFor(settleTime)
	f.admitHosts(f.hosts[0], f.hosts[2:6]...)
	f.admitHosts(f.hosts[1], f.hosts[6:]...)
	f.runFor(settleTime)
	f.killHosts(f.hosts[:2]...)
	f.runFor(time.Minute)
	f.healNetwork()
	f.runUntil(3*time.Second, "convergence after healing", f.isConverged)
}

func TestAllHostsChangeEndpoints(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 60, 40)
	f.killHosts(f.hosts...)
	for _, current := range f.hosts {
		f.setEndpoint(current, "new-"+current.peer.Endpoint)
	}
	for _, current := range f.hosts {
		current.seedList = f.listSeeds()
	}
	f.startHosts(f.hosts...)
	f.runFor(settleTime)
	require.True(t, isConnected(f.hosts))

	f.admitHosts(f.hosts[20], f.hosts[:60]...)
	f.admitHosts(f.hosts[80], f.hosts[60:]...)
	f.runFor(settleTime)
	assert.True(t, f.isConverged())
	assert.Len(t, f.listInterSiteEdges(), 2*topology.GatewayCount)
}

func TestWaitingHostsFormBoundedOverlay(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, smallCIDR, 2500, 1500, 1000)
	f.startHosts(f.hosts[3:]...)
	f.runFor(time.Second)
	assert.Contains(t, f.hosts[9].ExplainProblems(), "seed a-0000:7946 is unreachable: connection failed: connection refused")
	f.startHosts(f.hosts[:3]...)
	f.runUntil(3*time.Second, "the waiting hosts are connected", func() bool { return isConnected(f.hosts) })
	f.runFor(settleTime)
	assert.LessOrEqual(t, f.findMaxDegree(), link.MaxInboundJoinerCount+topology.SeedLinkCount)
	assert.Empty(t, f.hosts[9].ListProblems())

	f.killHosts(f.hosts[1:500]...)
	survivors := f.listRunning()
	f.runFor(settleTime)
	survivors[100].Broadcast(messaging.Fleet, causalKind, 1)
	f.runFor(time.Second)
	for _, current := range survivors {
		require.Len(t, current.deliveries, 1)
	}
}

func TestRecheckOfAnIntactSeedPathKeepsEveryLink(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, smallCIDR, 600)
	f.startHosts(f.hosts...)
	f.runFor(settleTime)
	var links []*link.Link
	for _, current := range f.hosts {
		links = append(links, current.links.Gossip...)
	}
	f.runFor(10 * topology.SeedRecheckInterval)
	assert.Greater(t, int(f.counters["overlay.seed_paths_rechecked"]), len(f.hosts))
	assert.Zero(t, len(link.Filter(links, func(l *link.Link) bool { return l.IsClosed })))
}

func TestGenesisSpreadsToWaitingHosts(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, smallCIDR, 150, 100, 50)
	f.startHosts(f.hosts...)
	f.runFor(settleTime)
	synchronized := map[*host]bool{}
	for _, current := range f.hosts {
		current.Subscribe(messaging.Observer{Synchronized: func(messaging.Peer) {
			synchronized[current] = true
			assert.Len(t, current.State.Epochs(), 3)
		}})
	}
	f.foundCluster(1, f.hosts, f.hosts[200])
	f.writeRecords(f.hosts[200], 100)
	f.runUntil(3*time.Second, "all founders have the first state", f.isConverged)
	f.runFor(settleTime)
	assert.LessOrEqual(t, f.findMaxDegree(), 2*topology.CycleCount+2)
	assert.Len(t, synchronized, len(f.hosts))
	assert.Zero(t, f.counters["overlay.dials_failed"]+f.counters["overlay.frames_rejected"])
}

// Hundreds of hosts join a small cluster at once.
func TestJoinersKeepLinksBounded(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 3)
	for index := range 500 {
		f.startHosts(f.addHost([]string{"a", "b"}[index%2]))
	}
	f.runUntil(3*time.Second, "all joiners have the state", f.isConverged)
	f.runFor(settleTime)
	assert.LessOrEqual(t, f.findMaxDegree(), 2*link.MaxInboundJoinerCount+topology.SeedLinkCount)
	traffic := f.measureTraffic(func() { f.runFor(10 * time.Second) })
	assert.Less(t, int(traffic.Dials), 500*5, "a joiner must not scan the members")
}

func TestProbeSeeds(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, smallCIDR, 5)
	prober, waiting, member, foreign, stopped := f.hosts[0], f.hosts[1], f.hosts[2], f.hosts[3], f.hosts[4]
	for _, current := range f.hosts {
		current.seedList = nil
		prober.seedList = append(prober.seedList, current.peer.Endpoint)
	}
	foreign.block = parseBlock(t, "10.64.0.0/20")
	f.startHosts(prober, waiting, member, foreign)
	f.foundCluster(1, []*host{member}, member)

	var calls [][]messaging.SeedResult
	for _, current := range []*host{waiting, prober} {
		current.ProbeSeeds(func(results []messaging.SeedResult) { calls = append(calls, results) })
	}
	assert.Empty(t, calls, "done must not run inside ProbeSeeds")
	f.runFor(time.Minute)
	require.Len(t, calls, 2)
	assert.Empty(t, calls[0])
	assert.Equal(t, []messaging.SeedResult{
		{Endpoint: prober.peer.Endpoint, Peer: prober.peer},
		{Endpoint: waiting.peer.Endpoint, Peer: waiting.peer},
		{Endpoint: member.peer.Endpoint, Peer: member.peer, HasCluster: true},
	}, calls[1][:3])
	assert.ErrorContains(t, calls[1][3].Err, "10.64.0.0/20")
	assert.Equal(t, stopped.peer.Endpoint, calls[1][4].Endpoint)
	assert.ErrorIs(t, calls[1][4].Err, network.ErrRefused)
}

func TestJoinersDoNotScanTheMembersThatTheyHaveReplaced(t *testing.T) {
	t.Parallel()
	const seconds = 20
	f := startCluster(t, 1, smallCIDR, 1, 100)
	replaced := f.listSite("b")
	f.killHosts(replaced...)
	for _, current := range replaced {
		current.peer.Node, current.disk = hostid.Node(f.random.Uint64()), disk.Disk{}
	}
	f.startHosts(replaced...)
	f.runFor(seconds * time.Second)
	traffic := f.measureTraffic(func() { f.runFor(seconds * time.Second) })
	assert.Less(t, int(traffic.Dials)/len(replaced)/seconds, 5, "dials per host and second")
	assert.True(t, f.isConverged())
}

// Until its state is confirmed, each host needs a link to every site. On busy machines, handshakes outlast link.HedgeDelay.
func TestRebootOfTheFleetOverloadsNoHost(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 300, 200, 100)
	f.killHosts(f.hosts...)
	clear(f.counters)
	for batch := range slices.Chunk(f.shuffleHosts(), 100) {
		f.startHosts(batch...)
		for _, current := range batch {
			current.SetBoot(messaging.Boot{IsUnverified: true})
		}
		f.pauseHosts(batch...)
		f.runFor(2 * link.HedgeDelay)
		f.healFaults()
	}
	f.runFor(settleTime)
	for _, current := range f.hosts {
		sites := map[string]bool{}
		for _, neighbor := range current.Neighbors() {
			sites[neighbor.Site] = true
		}
		require.Len(t, sites, 3)
	}
	assert.Less(t, int(f.counters["overlay.links_over_capacity"]), len(f.hosts)/10)
}

// Each gateway has about 32 dials in progress at the heal.
func TestHealOpensOneLinkPerGatewayAtFirst(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 100, 100)
	f.partitionHosts(f.listSite("a"))
	f.runFor(2 * settleTime)
	f.healNetwork()
	f.runUntil(time.Second, "the first link", func() bool { return len(f.listInterSiteEdges()) > 0 })
	f.runFor(3 * interSiteDelay)
	dialedCount := 0
	for _, current := range f.hosts {
		dialedCount += len(link.Filter(current.links.Gossip, func(l *link.Link) bool {
			return !l.IsInbound && l.Purpose == link.PurposeMember && l.Peer.Site != current.peer.Site
		}))
	}
	assert.Positive(t, dialedCount)
	assert.LessOrEqual(t, dialedCount, 2*topology.GatewayCount)
}

func TestLinksOfUnconfirmedHostsToOtherSitesPushOnlyIfGatewaysNeedThem(t *testing.T) {
	t.Parallel()
	for _, siteSize := range []int{2, 3, 50} {
		f := startCluster(t, 1, fleetCIDR, siteSize, siteSize)
		f.killHosts(f.hosts...)
		f.startHosts(f.hosts...)
		for _, current := range f.hosts {
			current.SetBoot(messaging.Boot{IsUnverified: true})
		}
		f.runFor(settleTime)
		clear(f.counters)
		for _, author := range []*host{f.hosts[0], f.hosts[siteSize]} {
			f.writeRecords(author, 1)
			f.runUntil(gossip.LazySummaryInterval/2, "convergence by pushes", f.isConverged)
		}
		assert.LessOrEqual(t, int(f.counters["overlay.records_pushed"])/2, len(f.hosts)+4*topology.GatewayCount)

		isolated := f.hosts[1]
		f.network.SetFilter(func(from, to *network.Machine) bool { return from == isolated.machine && to.Site == "a" })
		f.runFor(2 * settleTime)
		for _, author := range []*host{isolated, f.hosts[siteSize]} {
			f.writeRecords(author, 1)
			f.runUntil(gossip.LazySummaryInterval, "pushes to and from the isolated host", f.isConverged)
		}
	}
}
