package workload

import (
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

const (
	// faultMargin separates a machine's fault from its clients' last and first requests.
	faultMargin = 50 * time.Millisecond
	// bootAllowance is the time from a machine's power-on to its first container.
	bootAllowance       = 3 * time.Second
	massFailureDuration = 10 * time.Second
)

// The machines of a mass failure, by their index in each site. They run no seed.
const (
	pausedMachineIndex = 4 + iota
	poweredOffMachineIndex
	destroyedMachineIndex
)

// listMachineHosts returns the founders on the machine with machineIndex in each of
// sites. A site has as many machines as its weight, and assigns its hosts to them
// in turn, as a multi-machine run does.
func (g *Generator) listMachineHosts(machineIndex int, sites []string) []*host {
	return slices.DeleteFunc(slices.Clone(g.hosts), func(member *host) bool {
		if !slices.Contains(sites, member.Site) {
			return true
		}
		machineCount := max(1, int(g.parameters.SiteWeights[slices.Index(g.sites, member.Site)]))
		return member.indexInSite%machineCount != machineIndex
	})
}

func (g *Generator) emitFaults(op trace.Op, hosts []*host) {
	for _, target := range hosts {
		g.emitEvent(trace.Event{Op: op, Host: target.Name})
	}
}

// isolateHosts drops the packets of hosts, whose machines would otherwise reset connections.
func (g *Generator) isolateHosts(hosts []*host) {
	var names []string
	for _, isolated := range hosts {
		names = append(names, isolated.Name)
	}
	g.emitEvent(trace.Event{Op: trace.Partition, Groups: [][]string{g.sites, names}})
}

// schedulePowerLoss stops the hosts of listHosts, and their clients, from start for duration.
// An external power loss leaves the requests in the trace, so that it interrupts writes.
func (g *Generator) schedulePowerLoss(start, duration time.Duration, listHosts func() []*host) {
	if g.parameters.HasExternalPowerLoss {
		return
	}
	g.scheduleAction(start-faultMargin, func() {
		hosts := listHosts()
		for _, target := range hosts {
			target.downUntil = start + duration + bootAllowance
		}
		g.scheduleAction(start, func() { g.emitFaults(trace.Kill, hosts) })
		g.scheduleAction(start+duration, func() { g.emitFaults(trace.Reboot, hosts) })
	})
}

// scheduleMassFailure pauses one machine of each site, cuts the power of another, and
// destroys one of each of the first two sites. The first two groups return after
// massFailureDuration. The fence hook reports the third after evidenceDelay.
func (g *Generator) scheduleMassFailure(start, evidenceDelay time.Duration) {
	if g.parameters.ShouldOmitMassFailure {
		return
	}
	end := start + massFailureDuration
	paused, poweredOff := g.listMachineHosts(pausedMachineIndex, g.sites), g.listMachineHosts(poweredOffMachineIndex, g.sites)
	destroyed := g.listMachineHosts(destroyedMachineIndex, g.sites[:min(2, len(g.sites))])
	g.schedulePowerLoss(start, massFailureDuration, func() []*host { return selectRemainingHosts(poweredOff) })
	g.scheduleAction(start-faultMargin, func() {
		paused, destroyed = selectRemainingHosts(paused), selectRemainingHosts(destroyed)
		for _, target := range paused {
			target.pausedUntil = end + faultMargin
		}
		g.removeHosts(destroyed...)
		g.isolateHosts(slices.Concat(poweredOff, destroyed))
	})
	g.scheduleAction(start, func() {
		g.emitFaults(trace.Pause, paused)
		g.emitFaults(trace.Kill, destroyed)
	})
	g.scheduleAction(start+evidenceDelay, func() { g.emitFaults(trace.Destroy, destroyed) })
	g.scheduleAction(end-2*faultMargin, func() { g.isolateHosts(destroyed) })
	g.scheduleAction(end, func() { g.emitFaults(trace.Resume, paused) })
}

func selectRemainingHosts(hosts []*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(member *host) bool { return member.hasDeparted })
}
