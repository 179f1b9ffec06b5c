// Package overlay keeps a bounded set of links, gossips the replica over them,
// and routes messages. It is deterministic and runs on the event loop.
//
//	links     linkTable, handshaker, clusterGuard, incarnationGuard, problemLog
//	gossip    pushTree, pusher, waveRelay, puller, epochFetcher, epochExchange, package ringdiff
//	messages  router, directLinks, standingLinks, floodBudget
//	topology  topology, seedLinks, substituteGateways
//
// Overlay only connects these components (this file) and forwards calls (api.go).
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
//
// A message that needs only epochs names them instead, and each hop fetches those that it lacks.
package overlay

import (
	"fmt"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// Overlay implements messaging.Network and env.DialHandler.
type Overlay struct {
	env.DialHandler
	*localHost
	observers *observerList
	problems  *problemLog
	queues    *messageQueues

	links        *linkTable
	handshakes   *handshaker
	clusters     *clusterGuard
	incarnations *incarnationGuard

	tree    *pushTree
	pushes  *pusher
	waves   *waveRelay
	pulls   *puller
	fetcher *epochFetcher

	router      *router
	standing    *standingLinks
	floodBudget *floodBudget

	maintenance *maintenanceTimer
	topology    *topology
	seeds       *seedLinks

	resumeTask *env.Task
	loadChecks LoadChecks
}

// New returns an overlay that records the changes of state, and is idle until Start.
func New(environment *env.Environment, transport env.Transport, state *replica.Replica, seeds []string) *Overlay {
	o := &Overlay{
		localHost: &localHost{environment: environment, state: state},
		observers: &observerList{environment: environment},
		problems:  &problemLog{environment: environment},
		queues:    &messageQueues{counters: environment.Counters},
	}
	o.links = &linkTable{localHost: o.localHost, transport: transport, problems: o.problems, events: o, byID: make(map[env.LinkID]*link)}
	o.links.expiry = env.NewTask(environment, o.links.expireLinks)
	o.links.dialTimeouts = newDialTimeouts(environment)
	o.DialHandler = o.links
	o.observers.unreachable = expiringCache[hostid.Node, bool]{clock: environment, lifetime: messaging.UnreachableRetention, capacity: cacheCapacity}
	o.resumeTask = env.NewTask(environment, o.continueResume)
	o.assembleTopology(newSeedNames(transport, seeds))
	o.assembleGossip()
	o.assembleMessages()
	o.assembleHandshakes()
	o.assembleSubstitutes()
	state.SetRecorder(o.handleChange)
	return o
}

func (o *Overlay) assembleTopology(names []*seedName) {
	o.maintenance = &maintenanceTimer{localHost: o.localHost, lastRunAt: env.DistantPast}
	o.seeds = &seedLinks{localHost: o.localHost, links: o.links, problems: o.problems, maintenance: o.maintenance, names: names, replacementRetryAt: env.DistantPast}
	o.topology = &topology{
		localHost: o.localHost, links: o.links, seeds: o.seeds, observers: o.observers, maintenance: o.maintenance,
		contacts: make(map[hostid.Node]*contact),
	}
	o.maintenance.task = env.NewTask(o.environment, o.maintainTopologyUnlessDeferred)
	o.seeds.watchTask = env.NewTask(o.environment, o.seeds.probeWatchedSeeds)
	o.Subscribe(messaging.Observer{ReachabilityChanged: func(node hostid.Node) {
		if o.IsUnreachable(node) {
			o.seeds.watchUnreachableSeed(node)
		}
	}})
}

func (o *Overlay) assembleMessages() {
	dials := &dialBudget{clock: o.environment}
	o.floodBudget = &floodBudget{localHost: o.localHost, dials: dials}
	o.standing = &standingLinks{localHost: o.localHost, links: o.links, observers: o.observers}
	o.standing.task = env.NewTask(o.environment, o.standing.maintainLinks)
	direct := &directLinks{
		localHost: o.localHost, links: o.links, observers: o.observers, budget: dials,
		findSeedEndpoint: func(node hostid.Node) string { return o.seeds.probedEndpoints[node] },
	}
	o.observers.answered = expiringCache[hostid.Node, bool]{clock: o.environment, lifetime: 3 * env.DialTimeout / 2, capacity: cacheCapacity}
	o.router = &router{
		localHost: o.localHost, links: o.links, pushes: o.pushes, pulls: o.pulls, fetcher: o.fetcher, direct: direct, queues: o.queues, floodBudget: o.floodBudget,
		observers: o.observers,
		handlers:  make(map[messaging.Kind]messaging.Handler),
		sequence:  o.environment.Random.Uint64(),
		floods:    floodFilter{expiringCache[floodSource, []uint32]{clock: o.environment, lifetime: floodLifetime, capacity: cacheCapacity}},
		routes:    expiringCache[hostid.Node, route]{clock: o.environment, lifetime: relayRouteLifetime, capacity: cacheCapacity},
		warnedAt:  env.DistantPast,
	}
	o.fetcher.routeMessage = o.router.routeMessage
	o.pulls.routeMessage, o.pulls.isDuplicate = o.router.routeMessage, o.router.isDuplicate
}

func (o *Overlay) assembleHandshakes() {
	o.clusters = &clusterGuard{localHost: o.localHost}
	o.incarnations = &incarnationGuard{localHost: o.localHost, links: o.links, router: o.router}
	o.handshakes = &handshaker{
		localHost: o.localHost, links: o.links, problems: o.problems, direct: o.router.direct,
		seeds: o.seeds, clusters: o.clusters, incarnations: o.incarnations, handleEstablished: o.handleEstablished,
	}
	o.incarnations.acceptLink = o.handshakes.acceptLink
	messaging.Register(o, messaging.KindChallenge, o.incarnations.handleChallenge)
	messaging.Register(o, messaging.KindChallengeAnswer, o.incarnations.handleChallengeAnswer)
}

func (o *Overlay) assembleSubstitutes() {
	o.topology.substitutes = &substituteGateways{
		localHost: o.localHost, seeds: o.seeds, sendMessage: o.router.sendUnicast, requestAt: env.DistantPast,
		substitutes: make(map[string]leasedPeer), remotePeers: make(map[string]leasedPeer),
	}
	messaging.Register(o, messaging.KindGatewayRequest, o.topology.substitutes.handleRequest)
	messaging.Register(o, messaging.KindGatewayAnswer, o.topology.substitutes.handleAnswer)
}

// Start begins to dial, as self.
func (o *Overlay) Start(self messaging.Peer) {
	o.self = self
	if o.state.Genesis() != nil {
		o.seeds.watchTask.Reschedule(o.environment.AddJitter(hedgeDelay))
	}
	o.seeds.startSeeds()
	o.maintenance.scheduleRun()
}

func (o *Overlay) handleChange(change replica.Change) {
	o.gossipChange(change)
	if change.Genesis != nil {
		o.links.refuseForeignLinks()
		o.links.storeDeferredPreambles()
		// The member tables arrive later in the same event.
		o.environment.Post(o.links.releaseSpokeLinks)
	}
	if change.Flags != 0 {
		o.links.refuseOlderDaemons()
	}
	if change.Epoch != nil || change.Closures != nil {
		o.standing.scheduleMaintenance()
		o.topology.handleTableChange(change)
		o.seeds.scheduleSeedWatch()
		o.maintenance.scheduleRun()
	}
}

func (o *Overlay) handlePlanConflict(l *link, cause error) { o.clusters.recordPlanConflict(l, cause) }

func (o *Overlay) handleDialUp(l *link) {
	o.handshakes.sendDialerHello(l)
	o.router.sendUnsent(l)
}

func (o *Overlay) handleEstablished(l *link) {
	o.observers.unreachable.removeKey(l.peer.Node)
	if l.purpose == purposeDirect {
		return
	}
	if findLink(o.links.standing, l.peer.Node) != nil && o.links.findGossipLink(l.peer.Node) != nil {
		o.standing.scheduleMaintenance()
	}
	if l.purpose.isGossip() {
		if len(o.links.gossip) == 1 {
			o.observers.recordReconnection()
		}
		o.pushes.startPushing(l)
		o.tree.scheduleUpdate()
		o.maintenance.scheduleRun()
	}
	o.observers.reportReachability(l.peer.Node)
}

func (o *Overlay) handleFrame(l *link, kind frameType, body []byte) error {
	switch kind {
	case frameHello:
		return decodeAndHandle(l, body, o.handshakes.handleHello)
	case frameSummary:
		return decodeAndHandle(l, body, o.pulls.handleSummary)
	case frameTreeNotice:
		return decodeAndHandle(l, body, o.tree.handleNotice)
	case framePush:
		return decodeAndHandle(l, body, o.pushes.handlePush)
	case frameQuery:
		if !o.links.admitFirstQuery(l) {
			o.links.releaseLink(l)
			return nil
		}
		return decodeAndHandle(l, body, o.pulls.handleQuery)
	case frameAnswer:
		return decodeAndHandle(l, body, o.pulls.handleAnswer)
	case frameMessage:
		return decodeAndHandle(l, body, o.router.handleMessage)
	default:
		return fmt.Errorf("unknown frame type %d", kind)
	}
}

func (o *Overlay) handleLinkRemoved(l *link, wasNeighbor bool, cause error) {
	o.queues.takeMessages(&l.unsent)
	o.pulls.cancelPull(l)
	o.fetcher.cancelFetch(l)
	if wasNeighbor {
		o.tree.scheduleUpdate()
		o.incarnations.resumeHeldLinks(l.peer.Node)
		o.topology.handleNeighborLoss(l.peer.Node, cause)
	}
	if wasNeighbor || l.purpose == purposeStanding {
		o.standing.scheduleMaintenance()
		if l.isEstablished {
			o.observers.reportReachability(l.peer.Node)
		}
	}
}
