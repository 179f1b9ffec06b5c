package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/protocol/overlay/gossip"
)

// measureSpread runs action, and returns the sorted times that its records have needed to the last of hosts.
func (f *fleet) measureSpread(action func()) (delays []time.Duration) {
	arrivals := f.trackArrivals()
	action()
	f.runUntil(time.Minute, "convergence", f.isConverged)
	for counter, writtenAt := range arrivals.first {
		delays = append(delays, arrivals.last[counter]-writtenAt)
	}
	slices.Sort(delays)
	return delays
}

// pauseOutsideFleet pauses hosts, which then neither write records nor count for the convergence.
func (f *fleet) pauseOutsideFleet(hosts ...*host) {
	f.pauseHosts(hosts...)
	f.hosts = slices.DeleteFunc(slices.Clone(f.hosts), func(current *host) bool { return current.loop.IsPaused() })
}

// shuffleDescendants returns all hosts but the root, whose loss has other costs.
func (f *fleet) shuffleDescendants() []*host {
	root := f.findRoot()
	return slices.DeleteFunc(f.shuffleHosts(), func(current *host) bool { return current == root })
}

// listTopParents returns the hosts whose parent is the root, or in another site.
func (f *fleet) listTopParents() []*host {
	root := f.findRoot()
	return slices.DeleteFunc(slices.Clone(f.hosts), func(current *host) bool {
		parent := current.gossip.GetParent()
		return parent == nil || (parent.Peer.Node != root.peer.Node && parent.Peer.Site == current.peer.Site)
	})
}

func TestRecordsOfALoadedFleetWaitOnlyForTheNextWave(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 60, 40, 20)
	f.runGrants(50, 15*time.Second)
	delays := f.measureSpread(func() { f.runGrants(50, 5*time.Second) })
	assert.Less(t, delays[len(delays)/2], 135*time.Millisecond+3*interSiteDelay)
	assert.Less(t, delays[len(delays)-1], 270*time.Millisecond+4*interSiteDelay)
	assert.Zero(t, f.counters["overlay.backup_parents_adopted"])
}

func TestPausedParentDelaysItsSubtreeByAboutASecond(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(3) {
		f := startCluster(t, randomSeed, fleetCIDR, 60, 40)
		f.runGrants(50, 2*time.Second)
		all, parents := f.hosts, f.listTopParents()
		f.pauseOutsideFleet(parents[f.random.IntN(len(parents))])
		clear(f.counters)
		delays := f.measureSpread(func() { f.runGrants(50, 3*time.Second) })
		assert.Less(t, delays[len(delays)-1], 1500*time.Millisecond, "seed %d", randomSeed)
		assert.Positive(t, f.counters["overlay.backup_parents_adopted"])
		assert.Zero(t, f.counters["overlay.parents_changed"])

		f.hosts = all
		f.healFaults()
		f.runGrants(50, gossip.BackupDuration+2*time.Second)
		f.runFor(time.Second)
		assert.LessOrEqual(t, f.measureCopies(), 1.0, "the backup parents must end")
	}
}

func TestHostWithoutLazyLinksBypassesItsPausedParentThroughAChild(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 200)
	f.runGrants(50, time.Second)
	author := f.hosts[slices.IndexFunc(f.hosts, func(current *host) bool {
		return current.gossip.GetDepth() == 2 && !slices.ContainsFunc(current.links.Gossip, current.gossip.IsLazyLink)
	})]
	parentNode := author.gossip.GetParent().Peer.Node
	f.pauseOutsideFleet(f.hosts[slices.IndexFunc(f.hosts, func(current *host) bool { return current.peer.Node == parentNode })])
	delays := f.measureSpread(func() {
		f.writeRecords(author, 1)
		f.runGrants(50, 2*time.Second)
	})
	assert.Less(t, delays[len(delays)-1], 2*time.Second)
}

func TestOnlyASaturatedFleetStartsOneWaveASecond(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 10)
	for _, current := range f.hosts {
		current.SetLoadChecks(LoadChecks{IsMachineBusy: func() bool { return true }})
	}
	countWaves := func(stalled ...*host) uint64 {
		clear(f.counters)
		for range 500 {
			f.writeRecords(f.pickHost(), 1)
			for _, current := range stalled {
				current.loop.Post(func() { current.loop.ChargeTime(15 * time.Millisecond) })
			}
			f.runFor(20 * time.Millisecond)
		}
		return f.counters["overlay.waves_started"]
	}
	assert.Greater(t, countWaves(), uint64(30), "busy processors alone must not slow the waves")
	assert.Greater(t, countWaves(f.findRoot()), uint64(30), "a slow root alone must not slow the waves")
	countWaves(f.hosts...)
	assert.Less(t, countWaves(f.hosts...), uint64(15))
}

func TestResumedRootDoesNotReplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 20, 10)
	former := f.findRoot()
	f.pauseHosts(former)
	f.runFor(3 * settleTime)
	f.healFaults()
	f.runFor(2 * settleTime)
	assert.NotEqual(t, former.peer.Name, f.findRoot().peer.Name)
	assert.LessOrEqual(t, f.measureCopies(), 1.0)
}

// BenchmarkSpread reports the time until the last running host has a record, after some hosts other than the root have paused.
func BenchmarkSpread(b *testing.B) {
	const grantsPerSecond, seconds = 60, 12
	for _, pausedCount := range []int{0, 18, 150} {
		runFleetBenchmark(b, fmt.Sprintf("paused=%d", pausedCount), func(f *fleet) map[string]float64 {
			f.runGrants(grantsPerSecond, 25*time.Second)
			f.pauseOutsideFleet(f.shuffleDescendants()[:pausedCount]...)
			f.network.ResetTraffic()
			clear(f.counters)
			delays := f.measureSpread(func() { f.runGrants(grantsPerSecond, seconds*time.Second) })
			hostCount := float64(len(f.hosts))
			return map[string]float64{
				"p50-s": delays[len(delays)/2].Seconds(), "p90-s": delays[len(delays)*9/10].Seconds(), "p99-s": delays[len(delays)*99/100].Seconds(),
				"frames/host/s": float64(f.network.Sent.Frames) / hostCount / seconds, "B/host/s": float64(f.network.Sent.Bytes) / hostCount / seconds,
				"pulls/host": float64(f.countPulls()) / hostCount, "backups/host": float64(f.counters["overlay.backup_parents_adopted"]) / hostCount,
			}
		})
	}
}
