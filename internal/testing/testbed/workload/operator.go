package workload

import (
	"net/netip"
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
func (g *Generator) scheduleUpgrade(start, duration time.Duration) {
	founders := g.drawHosts(g.hosts, len(g.hosts))
	g.scheduleSeries(start, duration, len(founders), func(index int) {
		g.scheduleAction(max(g.now, founders[index].downUntil), func() {
			if !founders[index].hasDeparted {
				g.emitEvent(trace.Event{Op: trace.Upgrade, Host: founders[index].Name})
			}
		})
	})
	g.scheduleCommand(start+duration+raiseDelay, "cluster-version", "raise")
}

// schedulePlanChanges changes the address plan in every way, from at on and planChangeInterval apart.
func (g *Generator) schedulePlanChanges(at time.Duration) {
	first := g.header.CIDR
	added := netip.PrefixFrom(netipx.PrefixLastIP(first).Next(), first.Bits())
	reserved := netip.PrefixFrom(netipx.PrefixLastIP(first), min(first.Bits()+reservedBitCount, 32)).Masked()
	g.scheduleCommand(at, "block", "add", added.String(), "--skip-silent")
	g.scheduleCommand(at+planChangeInterval, "reserve", reserved.String())
	g.scheduleCommand(at+2*planChangeInterval, "block", "enable-ipv6", "fd52:6c65::/64", "--skip-silent")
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
