package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/replica"
)

// A twelfth of the hosts pause, a twelfth lose power and a twentieth are destroyed, during a burst on busy processors.
func TestMassFailureCausesFewRepeatedRecords(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 120, 80, 40)
	f.runGrants(100, 10*time.Second)
	f.network.CPUShare = 0.004
	clear(f.counters)
	shuffled := f.shuffleHosts()
	paused, stopped, destroyed := shuffled[:20], shuffled[20:40], shuffled[40:52]
	remaining := slices.DeleteFunc(slices.Clone(f.hosts), func(current *host) bool { return slices.Contains(destroyed, current) })
	f.pauseHosts(paused...)
	f.partitionHosts(slices.Concat(stopped, destroyed))
	f.killHosts(slices.Concat(stopped, destroyed)...)
	f.hosts = f.listRunning()
	f.runGrants(1000, 10*time.Second)
	f.healFaults()
	f.startHosts(stopped...)
	f.hosts = remaining
	f.runGrants(300, 10*time.Second)
	t.Log(f.runUntil(10*time.Second, "convergence", f.isConverged), f.computePullRatio(), f.counters["overlay.records_pulled"])
	assert.Less(t, f.computePullRatio(), 2.0)
}

func TestUpgradedDaemonsUseWavesBelowClusterVersion5(t *testing.T) {
	t.Parallel()
	f := startClusterAt(t, replica.Version4, 1, fleetCIDR, 60, 40)
	assert.Less(t, f.measureCopies(), 1.01)
	f.measureHeal(listFaults()["site_split"], 9*time.Second, 100)
	assert.Zero(t, f.counters["overlay.ring_comparisons"])
}

func TestMixedFleetConvergesAfterAnyHeal(t *testing.T) {
	t.Parallel()
	for name, injectFault := range listFaults() {
		f := newFleet(t, 1, fleetCIDR, 20, 10)
		f.version = replica.Version4
		for _, older := range f.shuffleHosts()[:10] {
			older.peer.MaxVersion = replica.Version4
		}
		f.startHosts(f.hosts...)
		f.foundCluster(1, f.hosts, f.hosts...)
		f.runFor(settleTime)
		assert.LessOrEqual(t, f.measureHeal(injectFault, 9*time.Second, 100), maxRecordDelay, name)
	}
}
