package workload

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// donorFaultDuration outlasts the deadline of every request that waits for the donor.
const donorFaultDuration = 5 * time.Second

// scheduleBurst starts containers on random hosts. They run until the trace ends.
func (g *Generator) scheduleBurst() {
	p := g.parameters
	if p.BurstDuration == 0 || p.BurstContainerCount == 0 {
		return
	}
	start := g.measureFrom + (p.Duration-p.BurstDuration)/2
	burst := trace.Burst{
		At:        trace.ToMilliseconds(start),
		Duration:  trace.ToMilliseconds(p.BurstDuration),
		DrainFrom: trace.ToMilliseconds(g.measureFrom - p.RestTime),
		FreeLimit: p.BurstFreeLimit,
	}
	interval := p.BurstDuration / time.Duration(p.BurstContainerCount)
	for range p.scaleCount(p.BurstHostCount) {
		target := g.reserveRandomHost()
		burst.Hosts = append(burst.Hosts, target.Name)
		g.scheduleSeries(start+g.drawDuration(0, interval), p.BurstDuration, p.BurstContainerCount, func(int) {
			g.startContainer(target, netip.Addr{})
		})
	}
	g.header.Bursts = append(g.header.Bursts, burst)
	if p.DonorFault != "" {
		// Every bursting host asks for space while it uses up its free addresses.
		g.scheduleAction(start+interval*time.Duration(min(p.BurstFreeLimit, p.BurstContainerCount)/4), g.stopDonors)
	}
}

// stopDonors hits the hosts with the least demand, which have the most free space.
func (g *Generator) stopDonors() {
	donors := g.listUnreservedHosts()
	slices.SortStableFunc(donors, func(first, second *host) int { return cmp.Compare(first.demand, second.demand) })
	ops := []trace.Op{trace.Pause, trace.Resume}
	if trace.Op(g.parameters.DonorFault) == trace.Kill {
		ops = []trace.Op{trace.Kill, trace.Restart}
	}
	for _, donor := range donors[:min(len(donors), g.parameters.scaleCount(g.parameters.DonorFaultCount))] {
		// The jitter keeps the restarts from all competing for the processors at once.
		g.scheduleFaultSteps(donor, g.parameters.BurstDuration+g.drawDuration(donorFaultDuration, 2*donorFaultDuration), ops)
	}
}
