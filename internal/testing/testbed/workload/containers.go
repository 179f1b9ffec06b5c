package workload

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

const (
	// repeatShare of the starts is followed by a repeated allocate of a running
	// container, which must return the same address.
	repeatShare = 0.01
	// releaseRateFactor lets releases catch up with starts, which holds the
	// population about 10 containers above its target.
	releaseRateFactor = 1.1
	// claimCostFactor slows the claims, each of which needs a grant.
	claimCostFactor = 8
)

type container struct {
	host   *host
	serial int
}

// population is the set of running containers.
type population struct {
	// steady is in order of start. fragments hold the claimed addresses.
	steady, fragments []container
	targetCount       int
	startCount        int
	// poolBySerial has the containers that request a pool.
	poolBySerial map[int]string
	// releasesAnyAge replaces the heavy-tailed lifetimes with exponential ones.
	releasesAnyAge bool
}

func (g *Generator) emitRequest(op trace.Op, subject container, address netip.Addr) {
	if availableAt := max(subject.host.downUntil, subject.host.pausedUntil); g.now < availableAt {
		g.scheduleAction(availableAt, func() { g.emitRequest(op, subject, address) })
		return
	}
	isConfigured := address.IsValid() && g.parameters.ShouldReleaseFragments
	event := trace.Event{Op: op, Host: subject.host.Name, Container: "c" + strconv.Itoa(subject.serial), Address: address, IsConfigured: isConfigured}
	if op == trace.Allocate {
		event.Pool = g.poolBySerial[subject.serial]
	}
	g.emitEvent(event)
}

func (g *Generator) startContainer(target *host, address netip.Addr) container {
	g.startCount++
	started := container{target, g.startCount}
	g.emitRequest(trace.Allocate, started, address)
	return started
}

func (g *Generator) releaseContainer(ended container) {
	g.emitRequest(trace.Release, ended, netip.Addr{})
}

func (g *Generator) canStartOn(target *host) bool {
	return !target.hasDeparted && g.now >= target.downUntil
}

// addSteadyContainer returns false, and starts none, if target is down.
func (g *Generator) addSteadyContainer(target *host) bool {
	canStart := g.canStartOn(target)
	if canStart {
		g.steady = append(g.steady, g.startContainer(target, netip.Addr{}))
	}
	return canStart
}

func (g *Generator) startSteadyContainer() { g.addSteadyContainer(g.drawStartHost()) }

// scheduleWarmUp fragments and fills the block, and returns when that ends.
func (g *Generator) scheduleWarmUp() (end time.Duration) {
	p := g.parameters
	usableCount, claimCount := countUsableAddresses(g.header.CIDR), p.scaleCount(p.FragmentCount)
	perSecond := p.scaleValue(p.WarmUpPerSecond)
	claimDuration := toDuration(claimCostFactor * float64(claimCount) / perSecond)
	slots := g.random.Perm(claimCount)
	firstUsable := binary.BigEndian.Uint32(g.header.CIDR.Addr().AsSlice()) + 2
	g.scheduleSeries(0, claimDuration, claimCount, func(index int) {
		var address [4]byte
		binary.BigEndian.PutUint32(address[:], firstUsable+uint32(slots[index]*usableCount/claimCount))
		// init divides the block evenly among the founders, in order of site. A claim
		// from another site would be an export, which needs a quorum write.
		claimant := g.drawSiteHost(g.hosts[slots[index]*len(g.hosts)/claimCount].Site)
		g.fragments = append(g.fragments, g.startContainer(claimant, netip.AddrFrom4(address)))
	})

	g.targetCount = max(0, int(p.Fill*float64(usableCount))-claimCount)
	fillDuration := toDuration(float64(g.targetCount) / perSecond)
	g.scheduleSeries(claimDuration, fillDuration, g.targetCount, func(int) { g.startSteadyContainer() })
	return claimDuration + fillDuration
}

func (g *Generator) scheduleSteadyLoad(start time.Duration) {
	perSecond := g.parameters.scaleValue(g.parameters.StartsPerMinute) / 60
	scheduleUnlessQuiet := func(rateFactor float64, run func()) {
		g.schedulePoisson(start, perSecond*rateFactor, func() {
			if g.now >= g.quietUntil {
				run()
			}
		})
	}
	scheduleUnlessQuiet(1, g.startSteadyContainer)
	scheduleUnlessQuiet(repeatShare, func() {
		if len(g.steady) > 0 {
			g.emitRequest(trace.Allocate, g.steady[g.random.IntN(len(g.steady))], netip.Addr{})
		}
	})
	scheduleUnlessQuiet(g.selectReleaseRateFactor(), func() {
		if len(g.steady) > g.computeTargetCount() {
			g.releaseSteadyContainer()
		}
	})
}

func (g *Generator) releaseSteadyContainer() {
	lastIndex := len(g.steady) - 1
	index := lastIndex
	if g.parameters.StartHostShare > 0 || g.releasesAnyAge {
		randomIndex := g.random.IntN(len(g.steady))
		g.steady[randomIndex], g.steady[lastIndex] = g.steady[lastIndex], g.steady[randomIndex]
	} else {
		index -= g.drawAgeRank() - 1
	}
	g.releaseContainer(g.steady[index])
	g.steady = slices.Delete(g.steady, index, index+1)
}

// drawAgeRank picks the container that ends next; rank 1 is the youngest. Each
// power of two is equally likely, so the hazard rate falls as 1/age, and
// lifetimes are heavy-tailed.
func (g *Generator) drawAgeRank() int {
	lowest := 1 << g.random.IntN(bits.Len(uint(len(g.steady))))
	return lowest + g.random.IntN(min(lowest, len(g.steady)-lowest+1))
}

// scheduleFragmentReleases uses the first third of the measured phase, or without other load its first 10 s.
func (g *Generator) scheduleFragmentReleases() {
	if !g.parameters.ShouldReleaseFragments {
		return
	}
	duration := g.parameters.Duration / 3
	if g.parameters.StartsPerMinute == 0 {
		duration = min(duration, 10*time.Second)
	}
	g.scheduleSeries(g.measureFrom, duration, g.parameters.scaleCount(g.parameters.FragmentCount), func(int) {
		if len(g.fragments) > 0 {
			g.releaseContainer(g.fragments[0])
			g.fragments = g.fragments[1:]
		}
	})
}

// removeDepartedContainers takes the containers of departed hosts out of the population.
func (p *population) removeDepartedContainers() (removed []container) {
	for _, containers := range []*[]container{&p.steady, &p.fragments} {
		*containers = slices.DeleteFunc(*containers, func(candidate container) bool {
			if candidate.host.hasDeparted {
				removed = append(removed, candidate)
			}
			return candidate.host.hasDeparted
		})
	}
	return removed
}
