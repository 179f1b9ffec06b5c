package workload

import (
	"math"
	"slices"
	"time"
)

// peakFraction is the part of the measured phase that precedes Parameters.PeakFill.
const peakFraction = 0.7

// computeTargetCount returns the number of steady containers that should run now.
func (g *Generator) computeTargetCount() int {
	p := g.parameters
	if p.PeakFill == 0 || g.now < g.measureFrom {
		return g.targetCount
	}
	progress := 1 - math.Abs(1-(g.now-g.measureFrom).Seconds()/(peakFraction*p.Duration.Seconds()))
	return g.targetCount + int(progress*(p.PeakFill-p.Fill)*float64(countUsableAddresses(g.header.CIDR)))
}

// selectReleaseRateFactor lets the population follow a falling target.
func (g *Generator) selectReleaseRateFactor() float64 {
	if g.parameters.PeakFill > 0 {
		return 2 * releaseRateFactor
	}
	return releaseRateFactor
}

// scheduleStartHosts selects other start hosts at each interval after start.
func (g *Generator) scheduleStartHosts(start time.Duration) {
	p := g.parameters
	if p.StartHostShare == 0 {
		return
	}
	g.scheduleAction(start, func() {
		hosts := slices.DeleteFunc(slices.Clone(g.hosts), func(member *host) bool { return p.StartSite != "" && member.Site != p.StartSite })
		g.startHosts = g.drawHosts(hosts, int(math.Ceil(p.StartHostShare*float64(len(hosts)))))
		g.scheduleStartHosts(g.now + p.StartHostInterval)
	})
}

func (g *Generator) drawStartHost() *host {
	if len(g.startHosts) == 0 {
		return g.drawHostByDemand()
	}
	return g.startHosts[g.random.IntN(len(g.startHosts))]
}
