package workload

import (
	"math"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

const (
	minFaultStepInterval = 100 * time.Millisecond
	maxFaultStepInterval = 3 * time.Second
	// drainDuration is the time in which the containers of a leaving host end.
	drainDuration = time.Second
	// admissionAllowance is the time from a join to the host's first container.
	admissionAllowance = 5 * time.Second
)

func (g *Generator) scheduleSplits() {
	p := g.parameters
	for index, kind := range p.Splits {
		period := p.Duration / time.Duration(len(p.Splits))
		start := g.measureFrom + period*time.Duration(index) + (period-p.SplitDuration)/2 + p.SplitShift
		g.scheduleSplit(start, start+p.SplitDuration, kind)
	}
}

func (g *Generator) scheduleSplit(start, end time.Duration, kind string) {
	g.scheduleAction(start, func() { g.emitPartition(kind) })
	g.scheduleAction(end, func() {
		g.emitEvent(trace.Event{Op: trace.Heal})
		g.quietUntil = g.now + g.parameters.QuietAfterHeal
	})
}

func (g *Generator) emitPartition(kind string) {
	g.emitEvent(trace.Event{Op: trace.Partition, Groups: g.buildGroups(kind), OneWay: kind == SplitOneWay})
}

func (g *Generator) buildGroups(kind string) [][]string {
	lastIndex := len(g.sites) - 1
	switch kind {
	case SplitSites:
		return slices.Collect(slices.Chunk(g.sites, 1))
	case SplitIsolate:
		return [][]string{g.sites[:lastIndex], g.sites[lastIndex:]}
	case SplitOneWay:
		return [][]string{g.sites[:1], g.sites[1:]}
	case SplitPartial:
		return [][]string{g.sites[:1], g.sites[1:2]}
	}
	var names []string
	for _, member := range g.hosts {
		if kind == SplitRandom || member.Site == g.sites[0] {
			names = append(names, member.Name)
		}
	}
	g.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	// A host's own name takes precedence over its site's.
	return [][]string{names[:(len(names)+1)/2], g.sites}
}

func (g *Generator) scheduleHostFaults() {
	p := g.parameters
	scheduleFaults := func(count int, variants ...[]trace.Op) {
		g.scheduleSpread(count, func(index int) {
			if target := g.reserveRandomHost(); target != nil {
				g.scheduleFaultSteps(target, g.drawDuration(minFaultStepInterval, maxFaultStepInterval), variants[index%len(variants)])
			}
		})
	}
	scheduleFaults(p.KillCount, []trace.Op{trace.Kill, trace.Restart})
	scheduleFaults(p.PauseCount, []trace.Op{trace.Pause, trace.Resume})
	scheduleFaults(p.RebootCount, []trace.Op{trace.Reboot})
	scheduleFaults(p.DiskFaultCount,
		[]trace.Op{trace.SnapshotDisk, trace.Kill, trace.RestoreDisk, trace.Restart},
		[]trace.Op{trace.Kill, trace.WipeDisk, trace.Restart},
		[]trace.Op{trace.WipeDisk, trace.Restart},
		[]trace.Op{trace.SnapshotDisk, trace.RestoreDisk, trace.Restart},
		[]trace.Op{trace.SnapshotDisk, trace.Kill, trace.RestoreDisk, trace.Reboot},
		[]trace.Op{trace.Kill, trace.WipeDisk, trace.Reboot})
	g.scheduleSpread(int(math.Ceil(p.DeparturesPerHour*p.Duration.Hours())), func(index int) {
		g.replaceHost(g.reserveRandomHost(), index%2 == 0)
	})
}

// scheduleSpread calls run once at a random time in each of count equal parts
// of the first 90% of the measured phase.
func (g *Generator) scheduleSpread(count int, run func(index int)) {
	for index := range count {
		period := g.parameters.Duration / 10 * 9 / time.Duration(count)
		g.scheduleAction(g.measureFrom+period*time.Duration(index)+g.drawDuration(0, period), func() { run(index) })
	}
}

// scheduleFaultSteps applies ops to target, starting now and interval apart.
func (g *Generator) scheduleFaultSteps(target *host, interval time.Duration, ops []trace.Op) {
	target.isReserved = true
	for index, op := range ops {
		g.scheduleAction(g.now+interval*time.Duration(index), func() { g.emitEvent(trace.Event{Op: op, Host: target.Name}) })
	}
	g.scheduleAction(g.now+interval*time.Duration(len(ops)), func() { target.isReserved = false })
}

// replaceHost removes departing, which may be nil, by destroy or by leave, and joins
// another host with the same site and demand.
func (g *Generator) replaceHost(departing *host, isDestroyed bool) {
	if departing == nil || len(g.hosts) < 2 {
		return
	}
	containers := g.removeHosts(departing)
	if isDestroyed {
		g.emitEvent(trace.Event{Op: trace.Destroy, Host: departing.Name})
	} else {
		g.scheduleSeries(g.now, drainDuration, len(containers), func(index int) { g.releaseContainer(containers[index]) })
		g.scheduleAction(g.now+drainDuration, func() { g.emitEvent(trace.Event{Op: trace.Leave, Host: departing.Name}) })
	}

	joining := g.createHost(departing.Site)
	joining.demand = departing.demand
	g.emitEvent(trace.Event{Op: trace.Join, Host: joining.Name, Site: joining.Site})
	g.scheduleAdmission(joining)
}

// scheduleAdmission gives a host that joins now its share of the starts, once it has had time to be admitted.
func (g *Generator) scheduleAdmission(joining *host) {
	g.scheduleAction(g.now+admissionAllowance, func() {
		g.hosts = append(g.hosts, joining)
		g.indexDemands()
	})
}
