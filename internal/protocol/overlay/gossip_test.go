package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/topology"
)

const fleetCIDR = "10.32.0.0/12"

func (f *fleet) writeDisjointRecords(author *host, count int) {
	records := f.generateRecords(author, count)
	for index := range records {
		first := uint32(index) * (f.block.Size() / uint32(count))
		records[index].Span = block.NewSpan(first, first+1+uint32(index%8))
	}
	require.NoError(f.t, author.State.WriteRecords(records))
}

func TestJoinerFetchesStateOnce(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(16) {
		t.Run(fmt.Sprint(randomSeed), func(t *testing.T) { checkJoinerFetchesStateOnce(t, randomSeed) })
	}
}

func checkJoinerFetchesStateOnce(t *testing.T, randomSeed uint64) {
	f := startCluster(t, randomSeed, fleetCIDR, 10)
	f.writeDisjointRecords(f.hosts[5], 20_000)
	f.runFor(settleTime)
	assert.True(t, f.isConverged())
	assert.EqualValues(t, (int(f.hosts[5].gossip.GetDepth())+9)*20_000, f.counters["overlay.records_pushed"],
		"a large change must rise to the root once, and reach each host once")
	assert.Zero(t, f.countPulls())

	joiner := f.addHost("a")
	f.startHosts(joiner)
	connectedCount := 0
	joiner.Subscribe(messaging.Observer{Connected: func(messaging.Peer) {
		connectedCount++
		assert.True(t, f.isConverged(), "Connected must follow the transfer")
	}})
	join := f.measureTraffic(func() { f.runFor(settleTime) })
	ringBytes := countEncodedBytes(joiner)
	assert.GreaterOrEqual(t, connectedCount, topology.SeedLinkCount)
	assert.InEpsilon(t, ringBytes, int(join.Bytes), 0.1)
}

func countEncodedBytes(holder *host) int {
	var records ring.Records = slices.Collect(holder.State.Ring().Ranges(holder.State.Ring().Span()))
	return len(records.Encode())
}

func TestReconnectCostFollowsDifference(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 2)
	f.writeRecords(f.hosts[0], 100_000)
	f.runFor(20 * time.Second)
	for _, expected := range []struct{ recordCount, maxBytes int }{{0, 1500}, {1, 3000}, {100, 80_000}} {
		f.partitionHosts(f.hosts[:1])
		f.runFor(detectionTime)
		f.writeRecords(f.hosts[0], expected.recordCount)
		f.runFor(time.Second)
		comparisonCount := f.countPulls()
		f.healNetwork()
		traffic := f.measureTraffic(func() { f.runFor(settleTime) })
		assert.True(t, f.isConverged())
		assert.Less(t, int(traffic.Bytes), expected.maxBytes)
		assert.EqualValues(t, min(1, expected.recordCount), f.countPulls()-comparisonCount,
			"only the host that is behind may compare rings")
	}
}

func TestMissedEpochsTravelAsDeltas(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 500, 1)
	f.partitionHosts(f.hosts[500:])
	f.runFor(detectionTime)
	f.killHosts(f.hosts[500])
	for range 5 {
		f.admitHosts(f.hosts[0], f.hosts[0])
	}
	f.healNetwork()
	f.runFor(settleTime)
	before := f.network.Path("a", "b").Sent
	f.startHosts(f.hosts[500])
	f.runUntil(time.Second, "convergence", f.isConverged)
	assert.Less(t, int(f.network.Path("a", "b").Sent.Subtract(before).Bytes), 3000)
}

func TestChangeInIdleFleetIsPushedAtOnce(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 200)
	f.writeRecords(f.hosts[0], 1)
	f.runFor(20 * siteDelay)
	assert.True(t, f.isConverged())
}

func TestPushesStayWithinBudgets(t *testing.T) {
	t.Parallel()
	const hostCount, loadSeconds = 90, 10
	f := startCluster(t, 1, fleetCIDR, 45, 30, 15)
	before := f.network.Path("a", "b").Sent.Bytes + f.network.Path("b", "a").Sent.Bytes
	steady := f.measureTraffic(func() { f.runGrants(50, loadSeconds*time.Second) })
	assert.Less(t, int(steady.Bytes)/hostCount/loadSeconds, 10_000)
	assert.Less(t, int(f.network.Path("a", "b").Sent.Bytes+f.network.Path("b", "a").Sent.Bytes-before)/loadSeconds, 20_000)

	const loadDuration = 4 * time.Second
	start := f.measureTraffic(func() { f.runGrants(2000, 2*time.Second) })
	assert.Less(t, int(start.Frames)/hostCount/2, 50, "frames per host and second")
	burst := f.measureTraffic(func() { f.runGrants(2000, loadDuration) })
	assert.Less(t, int(burst.Frames)/hostCount/int(loadDuration.Seconds()), 7, "the frames per host and second must not follow the grant rate")
	f.runUntil(3*time.Second, "convergence after the burst", f.isConverged)
}

func TestTakeoverReachesOtherSitesAtOnceUnderLoad(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 30, 20, 10)
	for _, author := range []*host{f.hosts[0], f.hosts[35], f.hosts[55]} {
		f.runGrants(500, 3*time.Second)
		next := buildEpoch(author.State.Epoch(author.getID().Domain), author)
		next.Records = f.generateRecords(author, 1)
		f.storeEpoch(author, next)
		f.runUntil(300*time.Millisecond, "every host has the takeover", func() bool {
			return !slices.ContainsFunc(f.hosts, func(current *host) bool { return !current.HasEpoch(next.Domain, next.Number) })
		})
	}
}

func TestLoadedFleetSendsLittleMoreThanItsWaves(t *testing.T) {
	t.Parallel()
	const seconds = 10
	f := startCluster(t, 1, fleetCIDR, 150, 100, 50)
	f.runGrants(50, 20*time.Second)
	clear(f.counters)
	traffic := f.measureTraffic(func() { f.runGrants(50, seconds*time.Second) })
	const waveRate = 3.7
	assert.Less(t, float64(traffic.Frames)/float64(len(f.hosts)*seconds), waveRate+1)
	assert.InDelta(t, waveRate*seconds, f.counters["overlay.waves_started"], 1)
	assert.Zero(t, f.countPulls())
}

// A thin link carries 64 kB a second.
func TestBurstCrossesASiteLinkOnceAndBelowItsCapacity(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 40, 8)
	f.runGrants(50, 10*time.Second)
	for _, author := range f.hosts[:40] {
		f.writeRecords(author, 500)
	}
	for range 10 {
		before := f.network.Path("a", "b").Sent.Bytes
		f.runFor(time.Second)
		assert.Less(t, int(f.network.Path("a", "b").Sent.Bytes-before), 48_000)
	}
	assert.True(t, f.isConverged())
	assert.Zero(t, f.countPulls())
}

func TestCausalMessageIncludesTheBacklogOfPartialWaves(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 12)
	f.runGrants(50, 10*time.Second)
	for index, sender := range f.hosts {
		f.writeRecords(f.hosts[(index+5)%len(f.hosts)], 3000)
		f.runFor(400 * time.Millisecond)
		expected := slices.Collect(sender.State.Ring().Ranges(sender.State.Ring().Span()))
		receiver := f.findNonNeighbor(sender)
		f.handleMessage = func(*host, delivery) { assert.Empty(t, receiver.State.Ring().Clone().Merge(expected...).Changed) }
		deliveryCount := len(receiver.deliveries)
		sender.Send(receiver.peer.Node, causalKind, 0)
		f.runUntil(time.Second, "the delivery", func() bool { return len(receiver.deliveries) > deliveryCount })
	}
	f.runUntil(20*time.Second, "convergence", f.isConverged)
	assert.Zero(t, f.counters["overlay.ring_comparisons"])
}
