// Package schedule generates and runs random fault schedules. Each seed draws its
// own cluster shape and its own subset of the actions (swarm testing), injects
// them at random times or right after protocol events, then heals the cluster
// and demands convergence, quiescence and the return of all space.
package schedule

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

// Result is the outcome of one schedule.
type Result struct {
	// Err is a *simulator.Violation, or describes a panic.
	Err         error
	Counters    env.Counters
	StepCount   uint64
	VirtualTime time.Duration
}

// run is the state of one schedule.
type run struct {
	*simulator.Cluster
	profile
	// survivor is the one host that keeps its disk, so that the cluster survives.
	survivor *simulator.Host
	// isFounded is true once survivor durably belongs to the cluster.
	isFounded bool
	// focus is the host on which the last awaited protocol event happened, if any.
	focus *simulator.Host
	// hasStalledAtGap is true from the increment of GapStallCounter until the cluster is idle.
	hasStalledAtGap bool
	// hasLostHosts is true once a host has vanished without leaving.
	hasLostHosts  bool
	traps         []*messageTrap
	isHealed      bool
	hasDepots     bool
	images        map[*simulator.Host]disk.Image
	latencyUndos  []func()
	latestReclaim *simulator.Call[[]reclaim.HostReport]
}

// Run runs the schedule of seed. trace may be nil.
func Run(seed uint64, trace io.Writer) (result Result) {
	r := &run{profile: drawProfile(seed), images: make(map[*simulator.Host]disk.Image)}
	r.options.Trace = trace
	r.Cluster = simulator.New(r.options)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *simulator.Violation:
			result.Err = cause
		default:
			result.Err = fmt.Errorf("panic, seed %d at %.6f s: %v\n%s", seed, r.Now().Seconds(), cause, debug.Stack())
		}
		result.Counters, result.StepCount, result.VirtualTime = r.SumCounters(), r.StepCount(), r.Now()
	}()
	datagramRandom := rand.New(rand.NewPCG(seed, 55))
	r.Network.DatagramLossShare, r.Network.DatagramReplayShare = drawChoice(datagramRandom, 0, 0, 0.3, 1), drawChoice(datagramRandom, 0, 0.5)
	r.createHosts()
	r.injectFaults()
	r.healFaults()
	if r.hasDepots {
		r.AfterFunc(layoutCheckInterval, r.connectDepotsIfOneHasGrown)
	}
	r.requireRecovery()
	r.survivor.Counters.Increment(fmt.Sprintf("schedule.version_%d_to_%d", r.options.FoundingVersion, r.survivor.Node.Replica.Version()))
	return result
}

func (r *run) createHosts() {
	depotFounderSites := r.drawDepots()
	for _, site := range depotFounderSites {
		r.configureHost(r.AddHost(site))
	}
	r.hasDepots = depotFounderSites != nil
	if r.hasDepots {
		r.Hosts[0].Counters.Increment("schedule.depots")
	}
	for index := len(r.Hosts); index < r.hostCount; index++ {
		site := r.sites[0]
		if index > r.options.MaxVoterCount {
			site = r.drawSite()
		}
		r.configureHost(r.AddHost(site))
	}
	r.survivor = r.Hosts[0]
	if !r.hasFaultyBootstrap {
		r.Bootstrap()
		r.survivor = drawElement(r, r.Hosts)
		r.survivor.AllocateNext().Wait()
		if r.options.IsMigrated {
			r.shareGateway()
		}
	}
	if r.storedVersion != 0 {
		r.survivor.Counters.Increment("schedule.state_migrated")
		r.MigrateFrom(r.storedVersion)
	}
}

func (r *run) configureHost(host *simulator.Host) {
	if r.hasSlowDisks {
		host.Disk.SyncLatency = r.drawDuration(100*time.Microsecond, 20*time.Millisecond)
	}
}

func (r *run) injectFaults() {
	if r.messageFaultRate > 0 {
		r.InterceptMessage = r.disturbMessage
	}
	for range r.actionCount {
		isServingDurably := r.survivor.IsServing() && r.survivor.Disk.CountUnsynced() == 0
		r.isFounded = r.isFounded || r.survivor.CountContainers() > 0 || isServingDurably
		next := drawElement(r, r.actions)
		r.survivor.Counters.Increment(next.name)
		next.apply(r)
		r.focus = nil
		r.claimSharedGateways()
		switch draw := r.Random.Float64(); {
		case draw < r.triggerRate:
			r.waitForTrigger()
		case draw < 0.8:
			r.RunFor(r.drawDuration(r.maxGap/1000, r.maxGap))
		}
	}
}

// drawDuration returns a log-uniform duration from least to most.
func (r *run) drawDuration(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), r.Random.Float64()))
}

// drawSite favours the first sites, so that sites are unequal.
func (r *run) drawSite() string {
	return r.sites[min(r.Random.IntN(len(r.sites)), r.Random.IntN(len(r.sites)+1))]
}

// drawHost returns a host that is alive, usually the focus if there is one.
func (r *run) drawHost() *simulator.Host {
	if r.focus != nil && r.focus.IsAlive() && r.Random.IntN(4) > 0 {
		return r.focus
	}
	return drawElement(r, r.FilterHosts((*simulator.Host).IsAlive))
}

func drawElement[Element any](r *run, elements []Element) Element {
	return elements[r.Random.IntN(len(elements))]
}
