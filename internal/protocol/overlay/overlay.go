// Package overlay keeps a bounded set of links, gossips the replica over them,
// and routes messages. It is deterministic and runs on the event loop.
//
//	link      the links and their handshakes; the others import it
//	topology  which gossip links to dial
//	gossip    replication of the ring and the epochs
//	router    messages; it imports topology and gossip
//	presence  whether any host has a link to a silent one
//
// Overlay only connects these packages (this file, events.go and resume.go) and forwards calls (api.go).
//
// # Causal delivery
//
// Reclaim is safe only if a causal message is handled after everything that its
// sender's replica held. Links are FIFO, and every hop keeps two rules:
//
//  1. Before a causal message, the sender describes its whole replica on that
//     link: by a summary, followed by a push of each later change (FlushLink).
//  2. The receiver neither handles nor relays the message until it has pulled
//     all that the preceding summaries describe and applied the preceding pushes.
//     If it cannot apply an update, it closes the link and drops the message.
//
// A message that needs only epochs names them instead, and each hop fetches those that it lacks.
package overlay

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/presence"
	"ringlet/internal/protocol/overlay/router"
	"ringlet/internal/protocol/overlay/topology"
)

// Overlay implements messaging.Network and env.DialHandler.
type Overlay struct {
	env.DialHandler
	*link.Host
	observers *link.ObserverList
	queues    *link.MessageQueues

	links      *link.Table
	handshakes *link.Handshaker
	topology   *topology.Topology
	gossip     *gossip.Replicator
	router     *router.Router
	presence   *presence.Service

	resumeTask *env.Task
	loadChecks LoadChecks
	startedAt  time.Duration
}

// New returns an overlay that records the changes of state, and is idle until Start.
func New(environment *env.Environment, transport env.Transport, state *replica.Replica, seeds []string) *Overlay {
	o := &Overlay{
		Host:      &link.Host{Environment: environment, State: state},
		observers: link.NewObserverList(environment),
		queues:    link.NewMessageQueues(environment.Counters),
	}
	o.links = link.NewTable(o.Host, transport, eventHandler{o})
	o.DialHandler = o.links
	o.gossip = gossip.New(o.links, o.queues, o.observers)
	o.router = router.New(o.links, o.queues, o.observers, o.gossip)
	o.topology = topology.New(o.links, o.observers, o, seeds, o.isMaintenanceDeferred, o.gossip.IsBusyTreeLink)
	o.router.SetTopology(o.topology)
	o.handshakes = link.NewHandshaker(o.links, o, o.topology)
	o.presence = presence.New(o.links, o.handshakes, o)
	o.resumeTask = env.NewTask(environment, o.continueResume)
	state.SetRecorder(o.handleChange)
	return o
}

// Start begins to dial, as self.
func (o *Overlay) Start(self messaging.Peer) {
	o.Self, o.startedAt = self, o.Environment.Now()
	o.topology.StartDialing()
}

// StartPresenceCheck implements messaging.Network.
func (o *Overlay) StartPresenceCheck() messaging.PresenceCheck { return o.presence.StartCheck() }

func (o *Overlay) handleChange(change replica.Change) {
	o.gossip.HandleChange(change)
	if change.Genesis != nil {
		o.links.RefuseForeignLinks()
		o.links.StoreDeferredPreambles()
		// The member tables arrive later in the same event.
		o.Environment.Post(o.topology.ReleaseSpokeLinks)
	}
	if change.Flags != 0 {
		o.links.RefuseOlderDaemons()
	}
	if change.Epoch != nil || change.Closures != nil {
		o.router.ScheduleStandingLinks()
		o.topology.HandleTableChange(change)
	}
}
