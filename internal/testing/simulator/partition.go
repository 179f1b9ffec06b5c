package simulator

import (
	"slices"

	"ringlet/internal/testing/simulator/network"
)

// cut reports whether it drops the packets from one machine to another.
type cut func(from, to *network.Machine) bool

// Partition drops all packets between different groups. Hosts in no group reach
// all hosts. Like every cut, it adds to the earlier ones and lasts until Heal.
func (c *Cluster) Partition(groups ...[]*Host) {
	c.Tracef("partition %v", groups)
	sides := indexGroups(groups...)
	c.addCut(func(from, to *network.Machine) bool {
		fromSide, toSide := sides[from], sides[to]
		return fromSide != toSide && fromSide != 0 && toSide != 0
	})
}

// Isolate drops all packets between hosts and the others, including those added later.
func (c *Cluster) Isolate(hosts ...*Host) {
	c.Tracef("isolate %v", hosts)
	sides := indexGroups(hosts)
	c.addCut(func(from, to *network.Machine) bool { return sides[from] != sides[to] })
}

// IsolateSite drops all packets between site and the other sites, also for hosts added later.
func (c *Cluster) IsolateSite(site string) {
	c.Tracef("isolate site %s", site)
	c.addCut(func(from, to *network.Machine) bool { return (from.Site == site) != (to.Site == site) })
}

// CutOneWay drops the packets from senders to receivers.
func (c *Cluster) CutOneWay(senders, receivers []*Host) {
	c.Tracef("cut from %v to %v", senders, receivers)
	sources, destinations := indexGroups(senders), indexGroups(receivers)
	c.addCut(func(from, to *network.Machine) bool { return sources[from] != 0 && destinations[to] != 0 })
}

// Heal removes all cuts.
func (c *Cluster) Heal() { c.ReplaceCuts(func() {}) }

// ReplaceCuts replaces all cuts with those that addCuts adds. Unlike after Heal,
// no stalled packet passes in between.
func (c *Cluster) ReplaceCuts(addCuts func()) {
	previousCount := len(c.cuts)
	c.Tracef("remove %d cuts", previousCount)
	addCuts()
	c.cuts = c.cuts[previousCount:]
	c.Network.SetFilter(c.isBlocked)
}

func (c *Cluster) addCut(added cut) {
	c.cuts = append(c.cuts, added)
	c.Network.SetFilter(c.isBlocked)
}

func (c *Cluster) isBlocked(from, to *network.Machine) bool {
	return slices.ContainsFunc(c.cuts, func(drops cut) bool { return drops(from, to) })
}

// indexGroups maps each machine to the 1-based index of its group.
func indexGroups(groups ...[]*Host) map[*network.Machine]int {
	indexes := make(map[*network.Machine]int)
	for index, group := range groups {
		for _, host := range group {
			indexes[host.Machine] = index + 1
		}
	}
	return indexes
}
