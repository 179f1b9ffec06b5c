package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/overlay/topology"
)

func TestResumedHostBlamesNoPeerAndDialsOnlyItsSuccessors(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, smallCIDR, 100)
	paused := f.hosts[50]
	paused.Send(f.findNonNeighbor(paused).peer.Node, nonCausalKind, 0)
	f.pauseHosts(paused)
	f.runFor(10 * time.Second)
	dialCount := paused.machine.Sent.Dials
	f.healFaults()
	f.runFor(settleTime)
	assert.Empty(t, paused.unreachable)
	assert.LessOrEqual(t, int(paused.machine.Sent.Dials-dialCount), topology.CycleCount)
	assert.True(t, isConnected(f.hosts))
}

func TestResumedHostFetchesEpochsButNoRingWhileStartsWait(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 30)
	paused, writer := f.findRoot(), f.findNonNeighbor(f.findRoot())
	paused.SetLoadChecks(LoadChecks{HasWaitingRequests: func() bool { return true }})
	f.pauseHosts(paused)
	f.writeRecords(writer, 1000)
	f.admitHosts(writer, writer)
	f.runFor(10 * time.Second)
	f.healFaults()
	f.runFor(time.Second)
	assert.Equal(t, writer.ListEpochNumbers(), paused.ListEpochNumbers())
	assert.Zero(t, paused.State.Ring().Digest())

	f.writeRecords(writer, 1)
	f.runFor(time.Second)
	for _, other := range f.hosts {
		assert.Equal(t, other != paused, other.State.Ring().Digest() == writer.State.Ring().Digest())
	}
	f.runUntil(time.Second, "the deferral ends although starts still wait", f.isConverged)
}

func TestResumedHostOnABusyMachinePullsOnlyForAMessage(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 30)
	paused, writer := f.hosts[10], f.hosts[0]
	paused.SetLoadChecks(LoadChecks{IsMachineBusy: func() bool { return true }})
	f.pauseHosts(paused)
	f.writeRecords(writer, 1000)
	f.runFor(10 * time.Second)
	dialCount := paused.machine.Sent.Dials
	f.healFaults()
	f.runFor(time.Second)
	assert.Zero(t, paused.State.Ring().Digest())
	assert.Equal(t, dialCount, paused.machine.Sent.Dials)
	// The pull from a neighbor has already been deferred when its message arrives.
	neighbor := f.hosts[slices.IndexFunc(f.hosts, func(other *host) bool { return other.peer == paused.Neighbors()[0] })]
	neighbor.Send(paused.peer.Node, causalKind, 0)
	f.runFor(100 * time.Millisecond)
	assert.Len(t, paused.deliveries, 1)
}

// A saturated machine stalls the logs of all its daemons.
func TestStalledLogsCostNoLink(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 10, 10)
	traffic := f.measureTraffic(func() {
		for _, current := range f.hosts {
			current.disk.SetHung(true)
			f.writeRecords(current, 1)
		}
		f.runFor(4 * time.Second)
		for _, current := range f.hosts {
			current.disk.SetHung(false)
		}
		f.runUntil(2*time.Second, "convergence", f.isConverged)
	})
	assert.Zero(t, traffic.Dials)
}

func TestSlowAnswerStartsNoSecondPull(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 10)
	restarted := f.hosts[9]
	f.killHosts(restarted)
	f.writeRecords(f.hosts[0], 1000)
	f.runFor(time.Second)
	f.startHosts(restarted)
	restarted.gossip.DeferPulls(true, false)
	f.runFor(time.Second)
	for _, current := range f.hosts[:9] {
		current.disk.SyncLatency = time.Second
		f.writeRecords(current, 1)
	}
	clear(f.counters)
	restarted.gossip.DeferPulls(false, false)
	restarted.gossip.SchedulePulls()
	f.runUntil(settleTime, "convergence", f.isConverged)
	assert.Less(t, f.computePullRatio(), 1.5)
}

// delayRecorder adds env.AcceptDelayer to the simulated transport.
type delayRecorder struct {
	env.Transport
	delays []time.Duration
}

func (r *delayRecorder) DelayAccepts(duration time.Duration) { r.delays = append(r.delays, duration) }

func TestResumedHostDelaysInboundLinksOnlyOnABusyMachineOfALargeFleet(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		hostCount     int
		isBusy        bool
		expectedDelay time.Duration
	}{{100, true, maxGossipDelay}, {100, false, 0}, {30, true, 0}} {
		f := startCluster(t, 1, smallCIDR, scenario.hostCount)
		paused := f.hosts[20]
		recorder := &delayRecorder{Transport: paused.links.Transport}
		paused.links.Transport = recorder
		paused.SetLoadChecks(LoadChecks{IsMachineBusy: func() bool { return scenario.isBusy }})
		f.pauseHosts(paused)
		f.runFor(10 * time.Second)
		f.healFaults()
		f.runFor(600 * time.Millisecond)
		assert.Equal(t, scenario.expectedDelay, recorder.delays[0], "%+v", scenario)
		assert.Zero(t, recorder.delays[len(recorder.delays)-1], "a host without a standing link needs its neighbors")
	}
}
