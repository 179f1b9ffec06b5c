package workload

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// These scripts are the workloads of a fleet that has about 65 addresses per host.

const (
	// LargeFleetHostCount is the number of founders that shares a /12 in those workloads.
	LargeFleetHostCount = 16_000
	// minSiteHostCount is the size from which a site has its own voters.
	minSiteHostCount = 3
	// stableGroupSize is the number of consecutive stable addresses that one service has.
	stableGroupSize = 8
	// moveDelay is the time from the end of a container with a stable address to its successor's start.
	moveDelay = time.Second
	// otherSiteMoveShare of the moves goes to a host of any site.
	otherSiteMoveShare = 0.2
	// earlyDeathShare of the hosts of a mass join is destroyed within earlyDeathTime of its start.
	earlyDeathShare = 0.05
	earlyDeathTime  = 2 * time.Second
)

// stableContainer is the current holder of an address that moves between hosts.
type stableContainer struct {
	container
	address netip.Addr
	// movableAt is when its successor has had time to start.
	movableAt time.Duration
}

// createDepots adds the small sites. Their sizes are log-uniform, so most have few hosts.
// It leaves minSiteHostCount founders for each of the other sites.
func (g *Generator) createDepots() (founders []*host) {
	p := g.parameters
	maxCount := max(0, p.HostCount-minSiteHostCount*len(p.SiteWeights))
	for index := range p.scaleCount(p.DepotCount) {
		size := int(math.Pow(float64(p.MaxDepotHostCount+1), g.random.Float64()))
		if size = min(size, maxCount-len(founders)); size == 0 {
			break
		}
		site := fmt.Sprintf("depot%03d", index+1)
		g.header.Depots.Sites = append(g.header.Depots.Sites, site)
		g.header.Depots.KilobitsPerSecond = p.DepotKilobitsPerSecond
		for range size {
			founders = append(founders, g.createHost(site))
		}
	}
	return founders
}

// scheduleDepotCut cuts each of depots off from all other sites.
func (g *Generator) scheduleDepotCut(start, end time.Duration, depots []string) {
	if len(depots) == 0 {
		return
	}
	connected := slices.DeleteFunc(slices.Concat(g.sites, g.header.Depots.Sites), func(site string) bool {
		return slices.Contains(depots, site)
	})
	groups := append([][]string{connected}, slices.Collect(slices.Chunk(depots, 1))...)
	g.scheduleAction(start, func() { g.emitEvent(trace.Event{Op: trace.Partition, Groups: groups}) })
	g.scheduleAction(end, func() { g.emitEvent(trace.Event{Op: trace.Heal}) })
}

// scheduleStableContainers claims Parameters.StableShare of the block until claimEnd, in scattered groups.
// From the measured phase on, that share of the starts moves one of those addresses to another host.
func (g *Generator) scheduleStableContainers(claimEnd time.Duration) (stableCount int) {
	p := g.parameters
	groupCount, usableCount := g.countShare(p.StableShare)/stableGroupSize, countUsableAddresses(g.header.CIDR)
	firstUsable := binary.BigEndian.Uint32(g.header.CIDR.Addr().AsSlice()) + 2
	var stable []stableContainer
	groups := g.random.Perm(groupCount)
	g.scheduleSeries(0, claimEnd, groupCount*stableGroupSize, func(index int) {
		group := groups[index/stableGroupSize]
		var octets [4]byte
		binary.BigEndian.PutUint32(octets[:], firstUsable+uint32(group*usableCount/groupCount+index%stableGroupSize))
		address, site := netip.AddrFrom4(octets), g.hosts[group*len(g.hosts)/groupCount].Site
		stable = append(stable, stableContainer{container: g.startContainer(g.drawSiteHost(site), address), address: address})
	})
	g.schedulePoisson(g.measureFrom, p.StableShare*p.scaleValue(p.StartsPerMinute)/60, func() {
		if len(stable) > 0 {
			g.moveStableContainer(&stable[g.random.IntN(len(stable))])
		}
	})
	return groupCount * stableGroupSize
}

// moveStableContainer does nothing while the previous move may be unfinished, or if the container's host is gone.
func (g *Generator) moveStableContainer(moved *stableContainer) {
	if g.now < moved.movableAt || !g.canStartOn(moved.host) || g.now < moved.host.pausedUntil {
		return
	}
	target := g.drawHostByDemand()
	if g.random.Float64() >= otherSiteMoveShare {
		target = g.drawSiteHost(moved.host.Site)
	}
	g.releaseContainer(moved.container)
	moved.movableAt = math.MaxInt64
	g.scheduleAction(g.now+moveDelay, func() {
		if g.canStartOn(target) {
			moved.container, moved.movableAt = g.startContainer(target, moved.address), g.now+3*moveDelay
		}
	})
}

// scheduleMassJoin adds Parameters.JoinShare of the founders between start and end. Each starts a
// container as soon as it serves, and gets its share of the load later. A few are destroyed at once.
func (g *Generator) scheduleMassJoin(start, end time.Duration) {
	founders := slices.Clone(g.hosts)
	for range int(math.Ceil(g.parameters.JoinShare * float64(len(founders)))) {
		g.scheduleAction(g.drawDuration(start, end), func() {
			joining := g.createHost(founders[g.random.IntN(len(founders))].Site)
			g.emitEvent(trace.Event{Op: trace.Join, Host: joining.Name, Site: joining.Site, Container: "first-" + joining.Name})
			if g.random.Float64() < earlyDeathShare {
				g.scheduleAction(g.now+g.drawDuration(0, earlyDeathTime), func() { g.emitFaults(trace.Destroy, []*host{joining}) })
			} else {
				g.scheduleAdmission(joining)
			}
		})
	}
}

// scheduleLargeFleetWarmUp fills 80% of the block, and then replaces containers for duration.
// It returns the share of the block that the stable containers hold.
func (g *Generator) scheduleLargeFleetWarmUp(duration time.Duration) (stableShare float64) {
	const second = time.Second
	g.setMeasuredPhase(80*second, 80*second+duration)
	stableShare = float64(g.scheduleStableContainers(20*second)) / float64(countUsableAddresses(g.header.CIDR))
	g.scheduleFill(22*second, 72*second, 0.8-stableShare)
	g.scheduleTurnover(72*second, g.end-second, (1-g.parameters.StableShare)*g.parameters.StartsPerMinute/60)
	return stableShare
}

// scheduleTemporaryBurst ends the containers of a burst on random hosts during the 10 s from releaseStart.
func (g *Generator) scheduleTemporaryBurst(start, releaseStart time.Duration) {
	started := g.scheduleRandomBurst(start, g.hosts)
	g.scheduleAction(releaseStart, func() {
		g.scheduleSeries(g.now, 10*time.Second, len(*started), func(index int) {
			if ended := (*started)[index]; !ended.host.hasDeparted {
				g.releaseContainer(ended)
			}
		})
	})
}

// scheduleLargeFleetScript has a burst to 90% full, its end, and then a mass join while the block fills to 92%.
func (g *Generator) scheduleLargeFleetScript() {
	const second = time.Second
	stableShare := g.scheduleLargeFleetWarmUp(130 * second)
	g.scheduleTemporaryBurst(90*second, 115*second)
	g.scheduleMassJoin(130*second, 190*second)
	g.scheduleFill(135*second, 195*second, 0.92-stableShare)
	g.addPhase("warm-up", 0, 80*second)
	g.addPhase("steady load", 80*second, 10*second)
	g.addPhase("burst", 90*second, g.parameters.BurstDuration)
	g.addPhase("mass join", 130*second, 60*second)
}

// scheduleLargeFleetFaultsScript adds a mass failure during the burst, and a split during the mass join.
func (g *Generator) scheduleLargeFleetFaultsScript() {
	g.scheduleLargeFleetScript()
	g.scheduleMassFailure(93*time.Second, 0)
	g.scheduleSplit(150*time.Second, 170*time.Second, SplitIsolate)
}

// addPhase names the load of duration from start for the report.
func (g *Generator) addPhase(name string, start, duration time.Duration) {
	g.header.Phases = append(g.header.Phases, trace.Phase{Name: name, From: trace.ToMilliseconds(start), Until: trace.ToMilliseconds(start + duration)})
}

// scheduleRateRampScript doubles the start rate every 20 s at 90% full, and then returns to the first rate.
func (g *Generator) scheduleRateRampScript() {
	const second, step = time.Second, 20 * time.Second
	factors := []float64{1, 2, 4, 8, 16, 1}
	stableShare := g.scheduleLargeFleetWarmUp(10*second + time.Duration(len(factors))*step)
	g.scheduleFill(80*second, 88*second, 0.9-stableShare)
	for index, factor := range factors {
		start := 90*second + time.Duration(index)*step
		g.scheduleTurnover(start, start+step, (factor-1)*g.parameters.StartsPerMinute/60)
		g.addPhase(fmt.Sprintf("%g times the rate", factor), start, step)
	}
}

// scheduleFillRampScript raises the fill every 30 s, within 10 s.
func (g *Generator) scheduleFillRampScript() {
	const second, step = time.Second, 30 * time.Second
	fills := []float64{0.92, 0.95, 0.97, 0.99}
	stableShare := g.scheduleLargeFleetWarmUp(time.Duration(len(fills)) * step)
	for index, fill := range fills {
		start := 80*second + time.Duration(index)*step
		g.scheduleFill(start, start+10*second, fill-stableShare)
		g.addPhase(fmt.Sprintf("%.0f%% full", 100*fill), start, step)
	}
}

// scheduleHoldoutScript has the same rates in another order and shape. The starts move between a few hosts,
// the mass join comes first, and a third of the depots is cut off during the second of two bursts.
func (g *Generator) scheduleHoldoutScript() {
	const second = time.Second
	stableShare := g.scheduleLargeFleetWarmUp(150 * second)
	g.scheduleStartHosts(g.measureFrom)
	g.scheduleMassJoin(82*second, 127*second)
	g.scheduleFill(85*second, 105*second, 0.86-stableShare)
	g.scheduleTemporaryBurst(112*second, 131*second)
	g.scheduleTemporaryBurst(163*second, 200*second)
	g.scheduleDepotCut(158*second, 183*second, g.header.Depots.Sites[:len(g.header.Depots.Sites)/3])
}

// scheduleSmallSitesScript cuts the links of all depots for 10 s, without any load in the measured phase.
func (g *Generator) scheduleSmallSitesScript() {
	const second = time.Second
	g.setMeasuredPhase(20*second, 110*second)
	g.scheduleFill(0, 10*second, g.parameters.Fill)
	if !g.parameters.ShouldOmitMassFailure {
		g.scheduleDepotCut(25*second, 35*second, g.header.Depots.Sites)
	}
}
