// Package overlay keeps a bounded set of links, gossips the replica over them,
// and routes messages. It is deterministic and runs on the event loop.
//
//	links     wire.go, link.go, handshake.go, problems.go
//	gossip    push.go, pull.go, epochs.go, package ringdiff
//	messages  routing.go, direct.go
//	topology  topology.go, cycle.go, sweep.go, seeds.go, probe.go
//
// # Causal delivery
//
// Reclaim is safe only if a causal message is handled after everything that its
// sender's replica held. Links are FIFO, and every hop keeps two rules:
//
//  1. Before a causal message, the sender describes its whole replica on that
//     link: by a summary, followed by a push of each later change (flushLink).
//  2. The receiver neither handles nor relays the message until it has pulled
//     all that the preceding summaries describe and applied the preceding pushes.
//     If it cannot apply an update, it closes the link and drops the message.
package overlay

import (
	"cmp"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// longAgo precedes every value of env.Loop.Now by more than any interval.
const longAgo time.Duration = -1 << 62

// Overlay implements messaging.Network and env.DialHandler.
type Overlay struct {
	environment *env.Environment
	transport   env.Transport
	state       *replica.Replica
	self        messaging.Peer
	observers   []messaging.Observer

	links    linkTable
	problems problemLog
	pushes   pushQueue
	pulls    pullQueue
	deltas   deltaHistory
	router   router
	topology topology
	standing *standingLinks
	seeds    []*seed

	seedNames    []*seedName
	seedWatch    seedWatch
	clusters     clusterGuard
	incarnations incarnationGuard
}

var (
	_ messaging.Network = (*Overlay)(nil)
	_ env.DialHandler   = (*Overlay)(nil)
)

// New returns an overlay that records the changes of state, and is idle until Start.
func New(environment *env.Environment, transport env.Transport, state *replica.Replica, seeds []string) *Overlay {
	o := &Overlay{environment: environment, transport: transport, state: state}
	o.links = linkTable{byID: make(map[env.LinkID]*link), expiry: env.NewTask(environment, o.expireLinks)}
	o.pushes = pushQueue{task: env.NewTask(environment, o.flushAllLinks), flushedAt: longAgo}
	o.pulls = pullQueue{task: env.NewTask(environment, o.startPulls)}
	o.router = newRouter(environment)
	o.standing = newStandingLinks(environment, state, o)
	o.topology = topology{task: env.NewTask(environment, o.maintainTopology), maintainedAt: longAgo}
	o.seedNames, o.seedWatch.task = newSeedNames(transport, seeds), env.NewTask(environment, o.probeWatchedSeeds)
	messaging.Register(o, kindChallenge, o.handleChallenge)
	messaging.Register(o, kindChallengeAnswer, o.handleChallengeAnswer)
	state.SetRecorder(o.handleChange)
	return o
}

// Start begins to dial, as self.
func (o *Overlay) Start(self messaging.Peer) {
	o.self = self
	o.startSeeds()
	o.scheduleMaintenance()
}

// Subscribe implements messaging.Network.
func (o *Overlay) Subscribe(observer messaging.Observer) { o.observers = append(o.observers, observer) }

// Neighbors implements messaging.Network.
func (o *Overlay) Neighbors() []messaging.Peer { return o.links.neighbors }

// KeepLinks implements messaging.Network.
func (o *Overlay) KeepLinks(nodes []hostid.Node) { o.standing.setTargets(o.self.Node, nodes) }

// FindLinkedPeer implements messaging.Network.
func (o *Overlay) FindLinkedPeer(node hostid.Node) (messaging.Peer, bool) {
	if l := o.findLastingLink(node); l != nil {
		return l.peer, true
	}
	return messaging.Peer{}, false
}

// findLastingLink returns the established gossip link or standing link to node, or nil.
func (o *Overlay) findLastingLink(node hostid.Node) *link {
	return cmp.Or(o.links.findGossipLink(node), findLink(o.standing.links, node))
}

func (o *Overlay) reportLinkChange(l *link) {
	if !l.isEstablished || !l.purpose.isGossip() && l.purpose != purposeStanding {
		return
	}
	o.standing.scheduleMaintenance()
	for _, observer := range o.observers {
		if observer.LinkChanged != nil {
			o.environment.Post(func() { observer.LinkChanged(l.peer.Node) })
		}
	}
}

// CountLinks returns the numbers of gossip links and of on-demand links.
func (o *Overlay) CountLinks() (gossipCount, directCount int) {
	return len(o.links.gossip), len(o.links.direct) + len(o.standing.links)
}

// LinkSite returns the site of a link's peer, or "" before the handshake.
func (o *Overlay) LinkSite(id env.LinkID) string {
	if l := o.links.byID[id]; l != nil {
		return l.peer.Site
	}
	return ""
}

func (o *Overlay) handleChange(change replica.Change) {
	o.pulls.recordDigest(o.state.Ring().Digest())
	o.queueChange(change)
	if change.Genesis != nil {
		o.refuseForeignLinks()
	}
	if change.Flags != 0 {
		o.refuseOlderDaemons()
	}
	if change.Epoch != nil {
		o.standing.scheduleMaintenance()
		o.topology.plan = nil
		o.scheduleSeedWatch()
		o.scheduleMaintenance()
	}
}

// getCluster returns the ID of the host's cluster, or 0.
func (o *Overlay) getCluster() replica.ClusterID {
	if genesis := o.state.Genesis(); genesis != nil {
		return genesis.Cluster
	}
	return 0
}

func (o *Overlay) countEvent(name string) { o.environment.Counters.Increment(name) }
