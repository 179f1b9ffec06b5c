package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/topology"
	"ringlet/internal/testing/simulator/disk"
)

func TestJoinersOfALargeFleetLinkOnlyToMembersOfTheirSite(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 150, 150)
	f.writeRecords(f.hosts[0], 2000)
	f.runUntil(time.Minute, "all hosts have the records", f.isConverged)
	f.runFor(settleTime)
	f.network.ResetTraffic()
	for range 30 {
		f.startHosts(f.addHost("b"))
	}
	f.runUntil(time.Second, "the joiners have the state", f.isConverged)
	for _, joiner := range f.hosts[300:] {
		for _, neighbor := range joiner.Neighbors() {
			assert.Equal(t, "b", neighbor.Site)
			assert.True(t, joiner.State.HasMember(neighbor.Node))
		}
	}
	assert.Less(t, int(f.network.Path("a", "b").Sent.Bytes), countStateBytes(f.hosts[0]))
}

func TestJoinerReturnsToItsSeedIfTheMembersOfItsSiteAreGone(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		f := startCluster(t, 1, smallCIDR, 200, 60)
		lost := f.listSite("b")
		f.killHosts(lost...)
		for _, replaced := range lost {
			if isReplaced {
				// Each redirect leads to another joiner.
				replaced.disk, replaced.peer.Node = disk.Disk{}, hostid.Node(f.random.Uint64())
				f.startHosts(replaced)
			}
		}
		joiner := f.addHost("b")
		joiner.seedList = joiner.seedList[:1]
		f.startHosts(joiner)
		f.runUntil(2*time.Second, "the joiner has the state", func() bool { return joiner.State.CountMembers() > 0 })
		assert.Positive(t, f.counters["overlay.redirects_failed"])
	}
}

func TestSurplusLinkOfTheTreeStaysOpenWhileTheRingChanges(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 100)
	founders := f.hosts
	f.runGrants(10, 2*settleTime)
	parents := map[*host]*link.Link{}
	for _, founder := range founders {
		parents[founder] = founder.gossip.GetParent()
	}
	for range 20 {
		joiner := f.addHost("a")
		joiner.peer.Node |= 1 << 63
		f.startHosts(joiner)
	}
	f.admitHosts(founders[0], f.hosts[len(founders):]...)
	for range 10 * settleTime / time.Second {
		f.writeRecords(founders[0], 1)
		f.runFor(100 * time.Millisecond)
	}
	for _, founder := range founders {
		assert.False(t, parents[founder] != nil && parents[founder].IsClosed, "%s has lost its parent", founder.peer.Name)
	}
	f.runFor(settleTime)
	assert.LessOrEqual(t, len(f.listEdges()), topology.CycleCount*len(f.hosts), "an idle fleet must close its surplus links")
}

// massJoin describes 20 s of joins in a fleet of four equal sites, each with two seeds.
type massJoin struct {
	siteSize, joinsPerSecond int
	// fencedCount further rows in each site's table, and recordCount records, enlarge the state that a joiner fetches.
	fencedCount, recordCount int
	cpuShare                 float64
}

func (m massJoin) startFleet(b *testing.B, randomSeed uint64) (f *fleet, seeds []*host) {
	f = startCluster(b, randomSeed, fleetCIDR, slices.Repeat([]int{m.siteSize}, 4)...)
	for first := 0; first < len(f.hosts); first += m.siteSize {
		author := f.hosts[first]
		seeds = append(seeds, author, f.hosts[first+1])
		next := buildEpoch(author.State.Epoch(author.getID().Domain))
		for range m.fencedCount {
			id := hostid.ID{Domain: next.Domain, Node: hostid.Node(f.random.Uint64())}
			next.Members = append(next.Members, &epoch.Member{ID: id, Name: id.Node.String(), MachineID: id.String(), State: epoch.Fenced})
		}
		f.storeEpoch(author, buildEpoch(next))
	}
	f.writeRecords(f.findRoot(), m.recordCount)
	f.runUntil(time.Minute, "all hosts have the records", f.isConverged)
	f.runGrants(20, 2*settleTime)
	f.network.CPUShare = m.cpuShare
	return f, seeds
}

// measureJoins admits the joiners that have the state every 2 s, while the founders write 50 records a second.
func (m massJoin) measureJoins(b *testing.B, randomSeed uint64) map[string]float64 {
	const seconds, stepsPerSecond = 20, 50
	f, seeds := m.startFleet(b, randomSeed)
	founders, arrivals := f.hosts, f.trackArrivals()
	var endpoints []string
	for _, seed := range seeds {
		endpoints = append(endpoints, seed.peer.Endpoint)
	}
	f.network.ResetTraffic()
	clear(f.counters)
	var fetchTimes, recordDelays []time.Duration
	ready, firstCounter := map[string][]*host{}, f.lastCounter+1
	for step := 0; step < (seconds+10)*stepsPerSecond || len(fetchTimes) < len(f.hosts)-len(founders); step++ {
		require.Less(b, step, 6*seconds*stepsPerSecond, "timeout: the joiners have the state")
		if step < seconds*stepsPerSecond && f.random.IntN(stepsPerSecond) < m.joinsPerSecond {
			joiner, startedAt, hasState := f.addHost(seeds[f.random.IntN(len(seeds))].peer.Site), f.scheduler.Now(), false
			joiner.seedList = endpoints
			// A joiner with the least node ID would become the root.
			joiner.peer.Node |= 1 << 62
			f.startHosts(joiner)
			joiner.Subscribe(messaging.Observer{Synchronized: func(messaging.Peer) {
				if !hasState {
					hasState, fetchTimes = true, append(fetchTimes, f.scheduler.Now()-startedAt)
					ready[joiner.peer.Site] = append(ready[joiner.peer.Site], joiner)
				}
			}})
		}
		for index := range 4 {
			if author := founders[index*m.siteSize+2]; (step+index*stepsPerSecond/2)%(2*stepsPerSecond) == 0 && len(ready[author.peer.Site]) > 0 {
				f.admitHosts(author, ready[author.peer.Site]...)
				delete(ready, author.peer.Site)
			}
		}
		author := founders[f.random.IntN(len(founders))]
		require.NoError(b, author.State.WriteRecords(f.generateRecords(author, 1)))
		f.runFor(time.Second / stepsPerSecond)
	}
	for counter := firstCounter; counter < firstCounter+(seconds+5)*stepsPerSecond; counter++ {
		if first, found := arrivals.first[counter]; found {
			recordDelays = append(recordDelays, arrivals.last[counter]-first)
		}
	}
	var seedBytes uint64
	for _, seed := range seeds {
		seedBytes += seed.machine.Sent.Bytes
	}
	computePercentile := func(values []time.Duration, percent int) float64 {
		return slices.Sorted(slices.Values(values))[len(values)*percent/100].Seconds()
	}
	joinCount := float64(len(fetchTimes))
	return map[string]float64{
		"fetch-p50-s": computePercentile(fetchTimes, 50), "fetch-p99-s": computePercentile(fetchTimes, 99),
		"record-p50-s": computePercentile(recordDelays, 50), "record-p99-s": computePercentile(recordDelays, 99),
		"seed-kB/join": float64(seedBytes) / 1000 / joinCount, "parents/join": float64(f.counters["overlay.parents_changed"]) / joinCount,
		"waves": float64(f.counters["overlay.waves_started"]),
	}
}

// BenchmarkMassJoin reports, for three random seeds, the time until a joiner has the state and until the last founder has a record.
func BenchmarkMassJoin(b *testing.B) {
	runJoins := func(name string, joins massJoin) {
		for randomSeed := range uint64(3) {
			b.Run(fmt.Sprintf("%s/seed=%d", name, randomSeed), func(b *testing.B) {
				for unit, value := range joins.measureJoins(b, randomSeed) {
					b.ReportMetric(value, unit)
				}
			})
		}
	}
	runJoins("large_state", massJoin{siteSize: 80, joinsPerSecond: 9, fencedCount: 1000, recordCount: 15_000, cpuShare: 0.04})
	runJoins("large_tree", massJoin{siteSize: 600, joinsPerSecond: 9, recordCount: 100, cpuShare: 0.1})
}
