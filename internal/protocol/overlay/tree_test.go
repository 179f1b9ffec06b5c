package overlay

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/router"
	"ringlet/internal/protocol/overlay/topology"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator/network"
)

// maxRecordDelay is the time in which a record reaches every host under load, also after a heal.
const maxRecordDelay = 3500 * time.Millisecond

// measureCopies returns how often the average host is sent each record, apart from once on each link to the root.
func (f *fleet) measureCopies() float64 {
	const grantsPerSecond = 200
	before := f.counters["overlay.records_pushed"]
	for range grantsPerSecond {
		author := f.pickHost()
		f.writeRecords(author, 1)
		before += uint64(f.countAncestors(author))
		f.runFor(time.Second / grantsPerSecond)
	}
	f.runUntil(3*time.Second, "convergence", f.isConverged)
	f.runFor(time.Second)
	return float64(f.counters["overlay.records_pushed"]-before) / float64(grantsPerSecond*len(f.listRunning()))
}

func (f *fleet) countAncestors(descendant *host) int {
	if descendant.gossip.GetParent() == nil {
		return 0
	}
	index := slices.IndexFunc(f.hosts, func(other *host) bool { return other.peer.Node == descendant.gossip.GetParent().Peer.Node })
	return 1 + f.countAncestors(f.hosts[index])
}

func (f *fleet) findRoot() *host {
	return f.hosts[slices.IndexFunc(f.hosts, func(current *host) bool { return current.isRunning && current.gossip.GetParent() == nil })]
}

func TestEachRecordReachesEachHostAboutOnce(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 150, 100, 50)
	assert.InDelta(t, 1, f.measureCopies(), 0.01)
	f.runFor(settleTime)
	assert.Zero(t, f.countPulls())
}

func TestTreeRepairsItselfAfterLosingRoots(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 200)
	for range 5 {
		root := f.findRoot()
		f.killHosts(root)
		f.runFor(settleTime)
		f.hosts = f.listRunning()
		require.InDelta(t, 1, f.measureCopies(), 0.01)
	}
}

// measureDelayBesidePausedHosts writes records for a second beside paused, and returns the time from then to convergence.
func (f *fleet) measureDelayBesidePausedHosts(paused []*host) time.Duration {
	f.pauseOutsideFleet(paused...)
	f.handleMessage = func(receiver *host, _ delivery) { assert.NotZero(f.t, receiver.State.Ring().Digest()) }
	f.writeRecords(f.hosts[0], 1)
	f.hosts[0].Broadcast(messaging.Site, causalKind, 0)
	f.runUntil(10*gossip.LazyFloodDelay, "a causal flood passes the paused hosts", func() bool {
		return !slices.ContainsFunc(f.hosts, func(current *host) bool { return len(current.deliveries) == 0 })
	})
	f.runGrants(100, time.Second)
	delay := f.runUntil(env.IdleTimeout+env.HeartbeatInterval, "convergence", f.isConverged)
	assert.Zero(f.t, f.counters["overlay.ring_comparisons"])
	return delay
}

func TestPausedHostsDelayRecordsLessThanTheirLinksTakeToFail(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(5) {
		f := startCluster(t, randomSeed, fleetCIDR, 200)
		var violation error
		if delay := f.measureDelayBesidePausedHosts(append(f.shuffleHosts()[:10], f.findRoot())); delay > 3*time.Second {
			violation = fmt.Errorf("the records took %v, expected at most 3s", delay)
		}
		knownbug.ExpectFailure(t, "N694", violation, "expected at most 3s")
	}
}

func TestLoadedFleetConvergesSoonAfterAnyHeal(t *testing.T) {
	t.Parallel()
	faults := listFaults()
	for _, name := range slices.Sorted(maps.Keys(faults)) {
		for _, duration := range []time.Duration{2 * time.Second, 9 * time.Second} {
			t.Run(fmt.Sprint(name, "/", duration), func(t *testing.T) {
				f := startCluster(t, 1, fleetCIDR, 60, 40, 20)
				maxDelay := time.Second
				if name == "paused_site" && duration > env.IdleTimeout {
					// Every host of the site resumes without a link.
					maxDelay = 1500 * time.Millisecond
				}
				assert.LessOrEqual(t, f.measureHeal(faults[name], duration, 100), maxDelay)
			})
		}
	}
}

func TestManySitesKeepLinksWithoutRedialing(t *testing.T) {
	t.Parallel()
	for _, siteSize := range []int{1, 3} {
		f := startCluster(t, 1, smallCIDR, slices.Repeat([]int{siteSize}, 80)...)
		f.runFor(settleTime)
		require.True(t, isConnected(f.hosts))
		assert.Zero(t, f.measureTraffic(func() { f.runFor(time.Minute) }))

		// Neither site dials the other while the sites between them are reachable.
		side := slices.Concat(f.hosts[:siteSize], f.hosts[40*siteSize:41*siteSize])
		f.partitionHosts(side)
		f.runUntil(20*time.Second, "the two sites are linked", func() bool { return isConnected(side) })
		f.healNetwork()
		f.runFor(3 * settleTime)
		assert.Zero(t, f.measureTraffic(func() { f.runFor(time.Minute) }))
	}
}

func TestSlowHandshakesShrinkTheBudgets(t *testing.T) {
	t.Parallel()
	countDials := func(extraDelay time.Duration) (dialCount uint64, floodDelay time.Duration) {
		f := startCluster(t, 1, smallCIDR, 400)
		sender := f.hosts[0]
		sender.machine.ExtraDelay = extraDelay
		for _, target := range f.hosts[1:] {
			sender.Send(target.peer.Node, nonCausalKind, 0)
			f.runFor(50 * time.Millisecond)
		}
		for range 30 {
			sender.Broadcast(messaging.Site, nonCausalKind, 0)
		}
		return f.counters["overlay.direct_dials"], sender.DrawFloodDelay()
	}
	dialCount, floodDelay := countDials(0)
	assert.Greater(t, int(dialCount), 390)
	assert.Zero(t, floodDelay)
	dialCount, floodDelay = countDials(link.SlowHandshakeTime / 2)
	assert.LessOrEqual(t, int(dialCount), router.MaxDialCredit+20*router.DialCreditRate)
	assert.Positive(t, floodDelay)
}

func TestFrequentCausalMessagesOnDirectLinkPullOnlyTheRecordsInFlight(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 100)
	sender := f.hosts[0]
	receiver := f.findNonNeighbor(sender)
	for range 20 {
		f.runGrants(500, 100*time.Millisecond)
		f.writeRecords(sender, 1)
		sender.Send(receiver.peer.Node, causalKind, 0)
	}
	f.runFor(settleTime)
	assert.Len(t, receiver.deliveries, 20)
	assert.Zero(t, f.counters["overlay.ring_comparisons"])
	assert.LessOrEqual(t, f.countPulls(), uint64(20), "at most one for each message")
	assert.Less(t, f.counters["overlay.records_pulled"], uint64(100), "a tenth of those that were written")
}

func TestTwoHostsConvergeWithinOneSecondOfHealing(t *testing.T) {
	t.Parallel()
	for step := range 12 {
		f := startCluster(t, uint64(step), smallCIDR, 1, 1)
		assert.LessOrEqual(t, f.measureHeal(listFaults()["site_split"], 4*time.Second+time.Duration(step)*100*time.Millisecond, 30), time.Second)
	}
}

func TestLazyLinkPushesWhileItsEndsStayInDifferentTrees(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 3)
	root := f.findRoot()
	children := slices.DeleteFunc(slices.Clone(f.hosts), func(current *host) bool { return current == root })
	resuming, orphan := children[0], children[1]
	require.True(t, orphan.gossip.IsLazyLink(orphan.links.FindGossipLink(resuming.peer.Node)))
	resuming.ResumeEnd = env.DistantFuture
	resuming.gossip.ScheduleTreeUpdate()
	f.network.SetFilter(func(from, to *network.Machine) bool { return from != resuming.machine && to != resuming.machine })
	f.runFor(detectionTime + gossip.GraftDelay + time.Second)
	require.Positive(t, f.counters["overlay.links_grafted"])
	for _, author := range f.hosts {
		f.writeRecords(author, 1)
	}
	f.runUntil(time.Second, "convergence", f.isConverged)
}

func TestTreeEntersEachSpokeOnceAndHasItsRootInAHub(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(3) {
		f := startCluster(t, randomSeed, fleetCIDR, slices.Concat([]int{30, 20}, slices.Repeat([]int{5}, 20))...)
		entryCounts := map[string]int{}
		for _, current := range f.hosts {
			if parent := current.gossip.GetParent(); parent == nil || parent.Peer.Site != current.peer.Site {
				entryCounts[current.peer.Site]++
			}
		}
		assert.Equal(t, 1, entryCounts[f.findRoot().peer.Site])
		for _, hub := range []string{"a", "b"} {
			assert.LessOrEqual(t, entryCounts[hub], 2*topology.GatewayCount, "hub %s", hub)
			delete(entryCounts, hub)
		}
		assert.Equal(t, slices.Repeat([]int{1}, 20), slices.Collect(maps.Values(entryCounts)))
		assert.Contains(t, []string{"a", "b"}, f.findRoot().peer.Site)
	}
}

func TestBusyHostsKeepWorkingParentsUntilTheyHaveSettled(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 300)
	sumDepths := func() (sum int) {
		for _, current := range f.hosts {
			sum += int(current.gossip.GetDepth())
		}
		return sum
	}
	restarted := slices.DeleteFunc(slices.Clone(f.hosts), func(current *host) bool { return current.gossip.GetDepth() != 1 })[1:]
	f.runGrants(50, time.Second)
	f.killHosts(restarted...)
	f.startHosts(restarted...)
	f.runGrants(50, settleTime)
	unsettledSum := sumDepths()
	clear(f.counters)
	f.runGrants(50, gossip.SettleDuration-settleTime-time.Second)
	assert.Zero(t, f.counters["overlay.parents_changed"])
	f.runGrants(50, 2*gossip.SettleDuration)
	assert.Less(t, sumDepths(), unsettledSum)
}

func TestBusyMembersAdoptNoJoinerAsTheirParent(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 60, 60, 60)
	f.runGrants(10, gossip.SettleDuration)
	members, root := f.hosts, f.findRoot()
	for _, site := range slices.Repeat([]string{"a", "b", "c"}, 4) {
		joiner := f.addHost(site)
		// A joiner with the least node ID would become the root.
		joiner.peer.Node |= 1 << 63
		joiner.seedList = []string{members[0].peer.Endpoint, members[60].peer.Endpoint, members[120].peer.Endpoint}
		f.startHosts(joiner)
	}
	joiners := f.hosts[len(members):]
	for range 50 {
		f.writeRecords(root, 1)
		f.runFor(100 * time.Millisecond)
		for _, member := range members {
			parent := member.gossip.GetParent()
			isParent := func(joiner *host) bool { return parent != nil && parent.Peer.Node == joiner.peer.Node }
			require.False(t, slices.ContainsFunc(joiners, isParent), "the parent of %s is a joiner", member.peer.Name)
		}
	}
	f.runUntil(maxRecordDelay, "convergence", f.isConverged)
}

// measureElection returns the frames and the changes of a parent per host, until the tree has settled after action.
func (f *fleet) measureElection(action func()) (frameCount, parentCount float64) {
	clear(f.counters)
	traffic := f.measureTraffic(func() {
		action()
		f.runFor(2 * settleTime)
	})
	return float64(traffic.Frames) / float64(len(f.hosts)), float64(f.counters["overlay.parents_changed"]) / float64(len(f.hosts))
}

func TestLossAndReturnOfTheRootCostFewFrames(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(3) {
		f := startCluster(t, randomSeed, fleetCIDR, 150, 100, 50)
		f.network.CPUShare = 0.02
		root := f.findRoot()
		for _, action := range []func(){func() { f.killHosts(root) }, func() { f.startHosts(root) }} {
			frameCount, parentCount := f.measureElection(action)
			assert.Less(t, frameCount, 35.0)
			assert.Less(t, parentCount, 3.0)
		}
	}
}
