package workload

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

const (
	// donorFaultDuration outlasts the deadline of every request that waits for the donor.
	donorFaultDuration = 5 * time.Second
	// floorDelay is the time from the end of a burst to its repetition against a floor server.
	floorDelay = 2 * time.Second
)

// scheduleBursts starts containers on random hosts. Those of the last burst run
// until the trace ends.
func (g *Generator) scheduleBursts() {
	p := g.parameters
	if p.BurstDuration == 0 || p.BurstContainerCount == 0 {
		return
	}
	period := p.Duration / time.Duration(p.BurstCount)
	var previousHosts []*host
	for index := range p.BurstCount {
		periodStart := g.measureFrom + period*time.Duration(index)
		start, hosts := periodStart+(period-p.BurstDuration)/2, g.reserveBurstHosts()
		burst := trace.Burst{
			At:        trace.ToMilliseconds(start),
			Duration:  trace.ToMilliseconds(p.BurstDuration),
			DrainFrom: trace.ToMilliseconds(periodStart - p.RestTime),
			FreeLimit: p.BurstFreeLimit,
			HasFloors: p.HasFloors,
		}
		interval := p.BurstDuration / time.Duration(p.BurstContainerCount)
		for _, target := range hosts {
			burst.Hosts = append(burst.Hosts, target.Name)
			containers := g.scheduleHostBurst(target, start+g.drawDuration(0, interval))
			if index < p.BurstCount-1 {
				g.scheduleSeries(max(start+p.BurstDuration+interval, periodStart+period*3/4), period/4, len(containers), func(containerIndex int) {
					g.releaseContainer(containers[containerIndex])
				})
			}
		}
		g.header.Bursts = append(g.header.Bursts, burst)
		if p.DonorFault != "" {
			// Every bursting host asks for space while it uses up its free addresses.
			emptiedHosts := previousHosts
			g.scheduleAction(start+interval*time.Duration(min(p.BurstFreeLimit, p.BurstContainerCount)/4), func() { g.stopDonors(emptiedHosts) })
		}
		previousHosts = hosts
	}
}

// reserveBurstHosts draws from each site in proportion to its size, so that the
// number of bursting hosts per site does not depend on the seed.
func (g *Generator) reserveBurstHosts() (hosts []*host) {
	count := g.parameters.scaleCount(g.parameters.BurstHostCount)
	for index := range count {
		if selected := g.reserveSiteHost(g.hosts[index*len(g.hosts)/count].Site); selected != nil {
			hosts = append(hosts, selected)
		}
	}
	return hosts
}

// scheduleHostBurst returns the containers, each of which is set once it has started.
func (g *Generator) scheduleHostBurst(target *host, start time.Duration) []container {
	p := g.parameters
	containers := make([]container, p.BurstContainerCount)
	g.scheduleSeries(start, p.BurstDuration, len(containers), func(index int) { containers[index] = g.startContainer(target, netip.Addr{}) })
	if p.HasFloors {
		for _, op := range []trace.Op{trace.SyncFloor, trace.MemoryFloor} {
			start += p.BurstDuration + floorDelay
			g.scheduleSeries(start, p.BurstDuration, len(containers), func(index int) { g.emitRequest(op, containers[index], netip.Addr{}) })
		}
	}
	return containers
}

// stopDonors hits the hosts with the least demand, which have the most free
// space, and the same share of emptiedHosts, whose burst has ended.
func (g *Generator) stopDonors(emptiedHosts []*host) {
	p := g.parameters
	donors := g.listUnreservedHosts()
	slices.SortStableFunc(donors, func(first, second *host) int { return cmp.Compare(first.demand, second.demand) })
	donors = donors[:min(len(donors), p.scaleCount(p.DonorFaultCount))]
	for index, emptied := range emptiedHosts {
		if index*p.DonorFaultCount%FleetHostCount < p.DonorFaultCount {
			donors = append(donors, emptied)
		}
	}
	ops := []trace.Op{trace.Pause, trace.Resume}
	if trace.Op(p.DonorFault) == trace.Kill {
		ops = []trace.Op{trace.Kill, trace.Restart}
	}
	for _, donor := range donors {
		// The jitter keeps the restarts from all competing for the processors at once.
		g.scheduleFaultSteps(donor, p.BurstDuration+g.drawDuration(donorFaultDuration, 2*donorFaultDuration), ops)
	}
}
