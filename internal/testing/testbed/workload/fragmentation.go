package workload

import (
	"net/netip"
	"slices"
	"time"
)

// These scripts leave free addresses scattered between running containers, and then
// create demand on other hosts.

const (
	// fragmentationWarmUp precedes the measured phase. Its last sixth has no load.
	fragmentationWarmUp = 30 * time.Second
	waveCount           = 8
	waveInterval        = 18 * time.Second
	// waveSurvivorShare of a wave's containers run until the trace ends.
	waveSurvivorShare = 0.06
)

// scheduleBaseLoad fills the block to Parameters.Fill, and then replaces containers of any age for duration.
func (g *Generator) scheduleBaseLoad(duration time.Duration) {
	g.setMeasuredPhase(fragmentationWarmUp, fragmentationWarmUp+duration)
	g.scheduleSeries(0, fragmentationWarmUp*5/6, g.countShare(g.parameters.Fill), func(int) { g.startSteadyContainer() })
	g.releasesAnyAge = true
	g.scheduleTurnover(g.measureFrom, g.end, g.parameters.StartsPerMinute/60)
}

// scheduleSplitSurgeScript cuts the last site off for a minute. Meanwhile the other sites double
// their containers and release a random half, and the last site grows by 150%.
func (g *Generator) scheduleSplitSurgeScript() {
	const second = time.Second
	g.scheduleBaseLoad(120 * second)
	start, lastSite := g.measureFrom+5*second, g.sites[len(g.sites)-1]
	g.scheduleSplit(start, start+60*second, SplitIsolate)
	g.scheduleAction(start, func() {
		var connected, isolated []*host
		for _, running := range g.steady {
			if running.host.Site == lastSite {
				isolated = append(isolated, running.host)
			} else {
				connected = append(connected, running.host)
			}
		}
		g.scheduleSeries(start+2*second, 18*second, len(connected), func(index int) { g.addSteadyContainer(connected[index]) })
		g.scheduleSeries(start+25*second, 30*second, len(connected), func(int) { g.releaseContainerOutside(lastSite) })
		g.scheduleSeries(start+30*second, 45*second, len(isolated)*3/2, func(index int) { g.addSteadyContainer(isolated[index%len(isolated)]) })
	})
}

// releaseContainerOutside ends a random steady container of another site than site. There must be one.
func (g *Generator) releaseContainerOutside(site string) {
	index, lastIndex := g.random.IntN(len(g.steady)), len(g.steady)-1
	for g.steady[index].host.Site == site {
		index = g.random.IntN(len(g.steady))
	}
	g.releaseContainer(g.steady[index])
	g.steady[index], g.steady = g.steady[lastIndex], g.steady[:lastIndex]
}

// scheduleWavesScript starts each wave on other hosts. The waves add 15% of the block at their peak.
func (g *Generator) scheduleWavesScript() {
	g.scheduleBaseLoad(160 * time.Second)
	g.scheduleWaves(g.measureFrom+2*time.Second, waveInterval, waveCount, g.hosts)
}

// scheduleLeakScript lets one host in 22 leak 5,000 addresses in 40 s. Nine in ten are
// then released, and two waves hit other hosts.
func (g *Generator) scheduleLeakScript() {
	const second = time.Second
	g.scheduleBaseLoad(150 * second)
	hosts := g.drawHosts(g.hosts, len(g.hosts))
	leakingCount := len(hosts) / 22
	for _, leaking := range hosts[:leakingCount] {
		g.scheduleSeries(g.measureFrom, 40*second, 5000, func(int) {
			g.startJob(leaking, 0.1, g.measureFrom+g.drawDuration(50*second, 60*second))
		})
	}
	g.scheduleWaves(g.measureFrom+75*second, 35*second, 2, hosts[leakingCount:])
}

// scheduleWaves starts count bursts of containers that run for 5 to 25 s, each on other hosts of candidates.
func (g *Generator) scheduleWaves(start, interval time.Duration, count int, candidates []*host) {
	waveSize := max(1, int(g.parameters.scaleValue(float64(g.parameters.BurstHostCount))))
	for targets := range slices.Chunk(g.drawHosts(candidates, count*waveSize), waveSize) {
		for _, target := range targets {
			for range g.parameters.BurstContainerCount {
				g.scheduleAction(start+g.drawDuration(0, 3*time.Second), func() {
					g.startJob(target, waveSurvivorShare, g.now+g.drawDuration(5*time.Second, 25*time.Second))
				})
			}
		}
		start += interval
	}
}

// startJob starts a container that ends at end, or with the probability survivorShare never.
func (g *Generator) startJob(target *host, survivorShare float64, end time.Duration) {
	if started := g.startContainer(target, netip.Addr{}); g.random.Float64() >= survivorShare {
		g.scheduleAction(end, func() { g.releaseContainer(started) })
	}
}
