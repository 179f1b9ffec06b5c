package workload

import (
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// A script schedules a trace at fixed times, in place of the warm-up and the
// measured phase that the other parameters describe.

// scheduleMassFailureScript fills 85% of the block, with its free space in scattered
// addresses. During a burst in all sites but the first, 400 of 1,800 hosts fail.
func (g *Generator) scheduleMassFailureScript() {
	g.setMeasuredPhase(66*time.Second, 117*time.Second)
	g.scheduleSeries(0, 44*time.Second, g.countShare(0.82), func(index int) { g.addSteadyContainer(g.hosts[index%len(g.hosts)]) })
	g.scheduleSeries(45*time.Second, 5*time.Second, g.countShare(0.07), func(int) { g.releaseSteadyContainer() })
	growing := g.drawHosts(g.hosts, (len(g.hosts)+2)/3)
	g.scheduleSeries(51*time.Second, 12*time.Second, g.countShare(0.10), func(int) { g.addSteadyContainer(growing[g.random.IntN(len(growing))]) })

	g.scheduleStartHosts(g.measureFrom)
	g.scheduleTurnover(g.measureFrom, g.end-time.Second, 1000)
	candidates := slices.DeleteFunc(slices.Clone(g.hosts), func(member *host) bool { return member.Site == g.sites[0] })
	g.scheduleRandomBurst(73*time.Second, candidates)
	g.scheduleMassFailure(76*time.Second, 0)
}

// scheduleReleaseCheckScript upgrades a fleet under load, and then takes it through a mass
// failure, splits, a full block and a power loss of every machine.
func (g *Generator) scheduleReleaseCheckScript() {
	const second = time.Second
	g.setMeasuredPhase(48*second, 280*second)
	g.scheduleSeries(0, 45*second, g.countShare(0.78), func(int) { g.startSteadyContainer() })
	g.scheduleTurnover(45*second, 150*second, 40_000.0/60)
	g.scheduleUpgrade(50*second, 45*second)
	var firstBurst *[]container
	g.scheduleAction(59*second, func() { firstBurst = g.scheduleRandomBurst(60*second, g.hosts) })
	g.scheduleAction(86*second, func() {
		g.scheduleSeries(g.now, 10*second, len(*firstBurst), func(index int) { g.releaseContainer((*firstBurst)[index]) })
	})
	g.scheduleAction(114*second, func() {
		secondBurst := g.scheduleRandomBurst(115*second, g.hosts)
		g.scheduleAction(137*second, func() {
			g.steady = slices.DeleteFunc(append(g.steady, *secondBurst...), func(running container) bool { return running.host.hasDeparted })
		})
	})
	g.scheduleFill(138*second, 150*second, 0.95)
	g.scheduleStartHosts(150 * second)
	g.scheduleTurnover(150*second, g.end, 1000)
	g.scheduleFill(222*second, 262*second, 1.08)
	g.schedulePlanChanges(245 * second)
	for index, seconds := range []float64{100, 108, 136, 141, 150, 172, 187, 205, 224, 236, 248, 258} {
		g.scheduleAction(toDuration(seconds), func() { g.replaceHost(g.reserveSiteHost(g.sites[index%len(g.sites)]), index%2 == 0) })
	}

	g.scheduleSplit(57*second, 74*second, SplitSites)
	g.schedulePowerLoss(64*second, 2*second, func() []*host { return g.listMachineHosts(pausedMachineIndex, g.sites) })
	g.scheduleMassFailure(120*second, 11*second)
	g.scheduleSplit(156*second, 176*second, SplitSites)
	g.schedulePowerLoss(163*second, 2*second, func() []*host { return g.listSiteHosts(g.sites[len(g.sites)-1]) })
	g.scheduleAction(190*second, func() { g.emitPartition(SplitOneWay) })
	g.scheduleSplit(200*second, 210*second, SplitCut)
	g.schedulePowerLoss(264*second, 2*second, func() []*host { return slices.Clone(g.hosts) })
}

// scheduleLostSiteScript destroys 19 in 20 hosts of the last site. Its survivors keep starting
// containers, and hosts of the other sites keep leaving and joining, while `ringlet recover`
// returns its space. The block then fills so far that this space is needed.
func (g *Generator) scheduleLostSiteScript() {
	const second = time.Second
	g.setMeasuredPhase(32*second, 110*second)
	g.scheduleSeries(0, 30*second, g.countShare(0.6), func(int) { g.startSteadyContainer() })
	g.scheduleTurnover(30*second, g.end, 40_000.0/60)
	lostSite := g.sites[len(g.sites)-1]
	g.scheduleAction(40*second, func() {
		members := g.listSiteHosts(lostSite)
		destroyed := g.drawHosts(members, len(members)*19/20)
		g.removeHosts(destroyed...)
		g.emitFaults(trace.Destroy, destroyed)
	})
	g.scheduleSeries(35*second, 60*second, int(g.parameters.DeparturesPerHour/60), func(index int) {
		g.replaceHost(g.reserveSiteHost(g.sites[index%max(1, len(g.sites)-1)]), index/2%2 == 0)
	})
	g.scheduleCommand(50*second, "recover", "--inventory-command", trace.InventoryCommand)
	g.scheduleFill(80*second, 105*second, 0.9)
}

// countShare returns the number of addresses in share of the first block.
func (g *Generator) countShare(share float64) int {
	return int(share * float64(countUsableAddresses(g.header.CIDR)))
}

// scheduleTurnover starts one container and ends another, at a rate that is stated for the reference fleet.
func (g *Generator) scheduleTurnover(start, end time.Duration, perSecond float64) {
	g.scheduleSeries(start, end-start, int(g.parameters.scaleValue(perSecond)*(end-start).Seconds()), func(int) {
		if g.now >= g.quietUntil && g.addSteadyContainer(g.drawStartHost()) {
			g.releaseSteadyContainer()
		}
	})
}

// scheduleFill starts containers until they need the share fill of the first block.
func (g *Generator) scheduleFill(start, end time.Duration, fill float64) {
	g.scheduleAction(start, func() {
		g.scheduleSeries(start, end-start, g.countShare(fill)-len(g.steady), func(int) { g.startSteadyContainer() })
	})
}

// scheduleRandomBurst starts containers at random times on some of candidates. The
// result lists those that have started.
func (g *Generator) scheduleRandomBurst(start time.Duration, candidates []*host) *[]container {
	p, started := g.parameters, new([]container)
	for _, target := range g.drawHosts(candidates, p.scaleCount(p.BurstHostCount)) {
		for range p.BurstContainerCount {
			g.scheduleAction(start+g.drawDuration(0, p.BurstDuration), func() {
				if g.canStartOn(target) {
					*started = append(*started, g.startContainer(target, netip.Addr{}))
				}
			})
		}
	}
	return started
}
