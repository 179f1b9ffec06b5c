package workload

import (
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// raiseDelay is the time from the last upgrade until the cluster version is raised.
const raiseDelay = 3 * time.Second

// scheduleUpgrade upgrades the founders in random order, then raises the cluster version.
func (g *Generator) scheduleUpgrade() {
	duration := g.parameters.UpgradeDuration
	if duration == 0 {
		return
	}
	founders := slices.Clone(g.hosts)
	g.random.Shuffle(len(founders), func(i, j int) { founders[i], founders[j] = founders[j], founders[i] })
	g.scheduleSeries(g.measureFrom, duration, len(founders), func(index int) {
		if slices.Contains(g.hosts, founders[index]) {
			g.emitEvent(trace.Event{Op: trace.Upgrade, Host: founders[index].Name})
		}
	})
	g.scheduleCommand(g.measureFrom+duration+raiseDelay, "cluster-version", "raise")
}

// scheduleCommand runs a client command on a host that no later fault hits.
func (g *Generator) scheduleCommand(at time.Duration, arguments ...string) {
	g.scheduleAction(at, func() {
		operated := g.reserveRandomHost()
		if operated == nil {
			operated = g.hosts[0]
		}
		g.emitEvent(trace.Event{Op: trace.Command, Host: operated.Name, Arguments: arguments})
	})
}
