// Package topology decides which gossip links a host needs, dials them, and closes the others.
//
//	Topology            follows the walks of a plan through the member tables
//	seedLinks           dials and probes the hosts that those tables do not name
//	substituteGateways  replaces a gateway that cannot reach a site
package topology

import (
	"iter"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
)

// New returns a topology that is idle until StartDialing. It subscribes to network and registers its
// handlers there. A maintenance is skipped while isDeferred returns true. A surplus link inside the site stays open while isBusy does.
func New(
	links *link.Table, observers *link.ObserverList, network messaging.Network, seeds []string, isDeferred func() bool, isBusy func(*link.Link) bool,
) *Topology {
	host := links.Host
	t := &Topology{
		Host: host, links: links, observers: observers, isBusy: isBusy, contacts: make(map[hostid.Node]*contact),
		maintenance: &maintenanceTimer{Host: host, lastRunAt: env.DistantPast},
	}
	t.seeds = &seedLinks{
		Host: host, links: links, problems: links.Problems, maintenance: t.maintenance,
		names: newSeedNames(links.Transport, seeds), replacementRetryAt: env.DistantPast,
	}
	t.substitutes = &substituteGateways{
		Host: host, seeds: t.seeds, sendMessage: network.Send, requestAt: env.DistantPast,
		substitutes: make(map[string]leasedPeer), remotePeers: make(map[string]leasedPeer),
	}
	t.maintenance.task = env.NewTask(host.Environment, func() {
		if !isDeferred() {
			t.maintainTopology()
		}
	})
	t.seeds.watchTask = env.NewTask(host.Environment, t.seeds.probeWatchedSeeds)
	network.Subscribe(messaging.Observer{ReachabilityChanged: func(node hostid.Node) {
		if observers.IsUnreachable(node) {
			t.seeds.watchUnreachableSeed(node)
		}
	}})
	messaging.Register(network, messaging.KindGatewayRequest, t.substitutes.handleRequest)
	messaging.Register(network, messaging.KindGatewayAnswer, t.substitutes.handleAnswer)
	return t
}

// StartDialing runs once the host knows its own identity.
func (t *Topology) StartDialing() {
	if t.State.Genesis() != nil {
		t.seeds.watchTask.Reschedule(t.Environment.AddJitter(link.HedgeDelay))
	}
	t.seeds.startSeeds()
	t.maintenance.scheduleRun()
}

// ScheduleMaintenance runs after the links that the host has or needs may have changed.
func (t *Topology) ScheduleMaintenance() { t.maintenance.scheduleRun() }

// JoinOnContact implements link.SeedPolicy.
func (t *Topology) JoinOnContact(request *link.Hello) { t.seeds.joinOnContact(request) }

// ProbeSeeds is messaging.Network.ProbeSeeds.
func (t *Topology) ProbeSeeds(done func([]messaging.SeedResult)) { t.seeds.probeSeeds(done) }

// FindSeedEndpoint returns the endpoint of a seed that answered the last ProbeSeeds, or "".
func (t *Topology) FindSeedEndpoint(node hostid.Node) string { return t.seeds.probedEndpoints[node] }

// IterateRelays yields the first few members of each hub in the order in which an uplink of the host's site tries them.
func (t *Topology) IterateRelays() iter.Seq[*epoch.Member] {
	return func(yield func(*epoch.Member) bool) {
		for _, hub := range t.GetLayout().RankHubs(t.Self.Site) {
			path := walk{Host: t.Host, walkKey: walkKey{order: backward, site: hub, start: computeSitePosition(t.Self.Site, 0)}}
			for rank, relay := range path.iterateSuccessors() {
				if rank == probeRankCount {
					break
				}
				if !yield(relay.Member) {
					return
				}
			}
		}
	}
}
