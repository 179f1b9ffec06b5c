package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator/network"
)

// fragmentRing makes all hosts together write about recordCount records.
func (f *fleet) fragmentRing(recordCount int) {
	for _, author := range f.hosts {
		f.writeRecords(author, recordCount/len(f.hosts))
	}
	f.runFor(settleTime)
}

func (f *fleet) computePullRatio() float64 {
	return float64(f.counters["overlay.records_pulled"]) / float64(f.counters["overlay.new_records_pulled"])
}

func TestPullFetchesLittleMoreThanWhatWasMissed(t *testing.T) {
	t.Parallel()
	// Each new parent also fetches the records that no wave has covered yet.
	for name, maxRatio := range map[string]float64{"site_split": 1.5, "paused_tenth": 1.5} {
		f := startCluster(t, 1, fleetCIDR, 20, 10)
		f.fragmentRing(20_000)
		f.measureHeal(listFaults()[name], 9*time.Second, 300)
		f.runGrants(300, 10*time.Second)
		assert.Zero(t, f.counters["overlay.ring_comparisons"])
		assert.Less(t, f.computePullRatio(), maxRatio, name)
	}
}

// measureOverloadedRestart stops the hosts that selectHosts returns for 10 s, in an overloaded fleet. It returns the records pulled for each new one.
func measureOverloadedRestart(t *testing.T, selectHosts func(*fleet) []*host) float64 {
	f := startCluster(t, 1, fleetCIDR, 20, 10)
	f.fragmentRing(20_000)
	f.network.CPUShare = 0.002
	restarted := selectHosts(f)
	f.killHosts(restarted...)
	f.runGrants(400, 10*time.Second)
	f.startHosts(restarted...)
	clear(f.counters)
	f.runGrants(400, 25*time.Second)
	f.runUntil(2*time.Minute, "convergence", f.isConverged)
	return f.computePullRatio()
}

func TestOverloadedHostsPullLittleMoreThanWhatTheyLack(t *testing.T) {
	t.Parallel()
	ratio := measureOverloadedRestart(t, func(f *fleet) []*host { return f.shuffleDescendants()[:7] })
	assert.LessOrEqual(t, ratio, 2.0, "records pulled for each new one")
}

func TestOverloadedHostsPullLittleMoreThanWhatTheyLackAfterTheRootsCrash(t *testing.T) {
	t.Parallel()
	ratio := measureOverloadedRestart(t, func(f *fleet) []*host { return append(f.shuffleDescendants()[:6], f.findRoot()) })
	assert.LessOrEqual(t, ratio, 2.0, "records pulled for each new one")
}

func TestOverloadedHostsStopAdvertisingALostRoot(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(3) {
		f := startCluster(t, randomSeed+1, fleetCIDR, 20, 10)
		f.fragmentRing(20_000)
		f.network.CPUShare = 0.002
		lost := f.findRoot()
		f.killHosts(append(f.shuffleDescendants()[:6], lost)...)
		f.runGrants(400, 25*time.Second)
		for _, current := range f.listRunning() {
			require.NotEqual(t, lost.peer.Node, current.gossip.GetRoot(), "seed %d", randomSeed+1)
		}
		f.runUntil(5*time.Second, "convergence", f.isConverged)
	}
}

// A cut between two of three sites makes a path longer, which needs the root's answer at version 6 and a timeout below it.
func TestHostsAdoptALongerPathToARunningRoot(t *testing.T) {
	t.Parallel()
	for _, version := range []replica.Version{replica.Version5, replica.Version6} {
		f := startClusterAt(t, version, 1, fleetCIDR, 60, 30, 30)
		root := f.findRoot()
		distant := f.hosts[slices.IndexFunc(f.hosts, func(current *host) bool { return current.peer.Site != root.peer.Site })]
		isCut := map[string]bool{root.peer.Site: true, distant.peer.Site: true}
		f.network.SetFilter(func(from, to *network.Machine) bool {
			return from.Site != to.Site && isCut[from.Site] && isCut[to.Site]
		})
		f.runFor(2 * settleTime)
		for _, current := range f.listRunning() {
			require.Equal(t, root.peer.Node, current.gossip.GetRoot(), "version %d", version)
		}
	}
}

// Its neighbors pull from it too, whatever it has learned ahead of the next wave. The ring is therefore quiet at its restart.
func TestRestartedHostPullsOnlyWhatItMissed(t *testing.T) {
	t.Parallel()
	// A later record may split a missed one.
	const missedCount, maxRepeatedCount = 100, 10
	for randomSeed := range uint64(10) {
		f := startCluster(t, randomSeed, fleetCIDR, 10)
		f.runGrants(1000, 2*time.Second)
		f.runFor(settleTime)
		f.writeRecords(f.hosts[5], 1)
		f.runFor(time.Second)
		f.killHosts(f.hosts[5])
		f.writeRecords(f.hosts[0], missedCount)
		f.runFor(time.Second)
		clear(f.counters)
		f.startHosts(f.hosts[5])
		f.runUntil(time.Second, "convergence", f.isConverged)
		assert.LessOrEqual(t, int(f.counters["overlay.records_pulled"]), missedCount+maxRepeatedCount, "seed %d", randomSeed)
	}
}

func TestRestartedHostPullsLittleFromABusyRing(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(10) {
		for _, hasLastWave := range []bool{false, true} {
			f := startCluster(t, randomSeed+1, fleetCIDR, 10)
			f.runGrants(1000, 5*time.Second)
			if hasLastWave {
				f.runUntil(2*time.Second, "the last wave", f.isConverged)
			}
			f.writeRecords(f.hosts[5], 1)
			f.runFor(time.Second)
			f.killHosts(f.hosts[5])
			f.writeRecords(f.hosts[0], 100)
			// The running hosts keep the previous counters.
			peerCounters := f.counters
			f.counters = env.Counters{}
			f.startHosts(f.hosts[5])
			f.runUntil(time.Second, "convergence", f.isConverged)
			if hasLastWave {
				assert.Less(t, int(f.counters["overlay.records_pulled"]), 400, "seed %d", randomSeed+1)
			} else {
				// The host lacks about 600 records of that wave too.
				assert.Less(t, f.computePullRatio(), 2.0, "seed %d", randomSeed+1)
			}
			// Each of the 8 other hosts may fetch the 100 new records before their push arrives.
			assert.LessOrEqual(t, int(peerCounters["overlay.records_pulled"]), 8*100, "seed %d", randomSeed+1)
		}
	}
}

// The record stands for a write of a process that a restore has erased from the disk.
func TestRebootedHostPullsARecordOfItsOtherProcess(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 2)
	rebooted, holder, witnessCount := f.hosts[0], f.hosts[1], 0
	hidden := f.generateRecords(rebooted, 1)[0]
	f.writeRecords(rebooted, 1)
	f.runFor(settleTime)
	f.partitionHosts([]*host{holder})
	f.runFor(settleTime)
	require.NoError(t, holder.State.WriteRecords(ring.Records{hidden}))
	rebooted.SetBoot(messaging.Boot{IsUnverified: true})
	rebooted.Subscribe(messaging.Observer{Connected: func(messaging.Peer) {
		witnessCount++
		assert.True(t, rebooted.State.Ring().Lookup(hidden.First) == hidden.Register)
	}})
	f.healNetwork()
	f.runFor(settleTime)
	assert.Positive(t, witnessCount)
}

func TestRingOfAnUpgradedClusterIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	f := startClusterAt(t, replica.Version4, 1, fleetCIDR, 4)
	f.writeRecords(f.hosts[3], 8192)
	f.runFor(settleTime)
	require.NoError(t, f.hosts[0].State.RaiseVersion(replica.Version5))
	f.runFor(settleTime)
	f.partitionHosts(f.hosts[:1])
	f.runFor(settleTime)
	f.writeRecords(f.hosts[0], 1)
	clear(f.counters)
	f.healNetwork()
	f.runFor(2 * settleTime)
	assert.True(t, f.isConverged())
	assert.Less(t, int(f.counters["overlay.records_pulled"]), 1000)
}
