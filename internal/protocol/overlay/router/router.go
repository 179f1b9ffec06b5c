// Package router sends, relays and delivers the messages of the protocols above the overlay.
//
//	Router                      selects the links of a unicast or flood, and drops duplicates
//	directLinks, standingLinks  dial the links that carry only messages
//	datagramRouter              delivers some unicasts without a link
//	floodBudget, dialBudget     limit the rates of floods and dials
package router

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/expiring"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/topology"
)

// New returns a router without handlers, and makes it the receiver of the messages that replication holds.
func New(links *link.Table, queues *link.MessageQueues, observers *link.ObserverList, replication *gossip.Replicator) *Router {
	host, environment := links.Host, links.Environment
	dials := &dialBudget{clock: environment}
	r := &Router{
		Host: host, links: links, gossip: replication, queues: queues, observers: observers,
		direct:      &directLinks{Host: host, links: links, observers: observers, budget: dials},
		standing:    &standingLinks{Host: host, links: links, observers: observers},
		floodBudget: &floodBudget{Host: host, dials: dials},
		handlers:    make(map[messaging.Kind]messaging.Handler),
		Sequence:    environment.Random.Uint64(),
		floods:      floodFilter{expiring.NewCache[floodSource, []uint32](environment, floodLifetime)},
		routes:      expiring.NewCache[hostid.Node, route](environment, relayRouteLifetime),
		warnedAt:    env.DistantPast,
	}
	r.datagrams = newDatagramRouter(r)
	r.standing.task = env.NewTask(environment, r.standing.maintainLinks)
	replication.SetRouter(r.RouteMessage, r.isDuplicate)
	return r
}

// SetTopology sets the source of seed endpoints and relays. It must precede the first message.
func (r *Router) SetTopology(source *topology.Topology) { r.direct.topology = source }

// SetHandler makes handler receive the messages of kind.
func (r *Router) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	r.handlers[kind] = handler
}

// KeepLinks replaces the targets of the standing links.
func (r *Router) KeepLinks(nodes []hostid.Node) { r.standing.setTargets(nodes) }

// ScheduleStandingLinks runs when a standing link may be missing or redundant.
func (r *Router) ScheduleStandingLinks() { r.standing.scheduleMaintenance() }

// DrawFloodDelay is messaging.Network.DrawFloodDelay.
func (r *Router) DrawFloodDelay() time.Duration { return r.floodBudget.drawDelay() }

// CanFloodClaim is messaging.Network.CanFloodClaim.
func (r *Router) CanFloodClaim() bool { return r.floodBudget.canFloodClaim() }
