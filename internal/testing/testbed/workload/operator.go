package workload

import (
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"ringlet/internal/testing/testbed/trace"
)

const (
	// raiseDelay is the time from the last upgrade until the cluster version is raised.
	raiseDelay         = 3 * time.Second
	planChangeInterval = 5 * time.Second
	// reservedBitCount makes the reservation 1/64 of the first block.
	reservedBitCount = 6
)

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

// scheduleGrowth changes the address plan in every way, planChangeInterval apart.
func (g *Generator) scheduleGrowth() {
	if g.parameters.GrowthTime == 0 {
		return
	}
	first, at := g.header.CIDR, g.measureFrom+g.parameters.GrowthTime
	added := netip.PrefixFrom(netipx.PrefixLastIP(first).Next(), first.Bits())
	reserved := netip.PrefixFrom(netipx.PrefixLastIP(first), min(first.Bits()+reservedBitCount, 32)).Masked()
	g.scheduleCommand(at, "block", "add", added.String())
	g.scheduleCommand(at+planChangeInterval, "reserve", reserved.String())
	g.scheduleCommand(at+2*planChangeInterval, "block", "enable-ipv6", "fd52:6c65::/64")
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
