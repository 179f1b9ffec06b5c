package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	// maxHopCount ends a message that loops because a cache entry has expired.
	maxHopCount = 64
	// maxTargetCount keeps a multicast of the largest payload within env.MaxFrameBytes.
	maxTargetCount = 1 << 16
	cacheCapacity  = 8192
	// relayRouteLifetime is how long relays keep the reverse path of a message.
	relayRouteLifetime = 30 * time.Second
	// routeLifetime is how long an origin sends along that path.
	routeLifetime = 5 * time.Second
	// maxReorderDistance separates a reordered Sequence from one after a restart.
	maxReorderDistance = 1 << 32
)

// router sends, relays and delivers messages.
type router struct {
	*localHost
	links       *linkTable
	pushes      *pusher
	pulls       *puller
	fetcher     *epochFetcher
	direct      *directLinks
	queues      *messageQueues
	floodBudget *floodBudget
	observers   *observerList

	handlers map[messaging.Kind]messaging.Handler
	sequence uint64
	floods   floodFilter
	routes   expiringCache[hostid.Node, route]
	// warnedAt is when a malformed payload was last logged.
	warnedAt time.Duration
}

// route is the link that first delivered an origin's newest message. The next
// hop has seen that message earlier, or a newer one, so routes form no loop.
type route struct {
	link      env.LinkID
	sequence  uint64
	learnedAt time.Duration
	// other is the route to another process of the origin, or nil. Sequences
	// do not order processes, so a unicast follows the routes to only one of them.
	other *route
}

// findProcessRoute returns the route to the process that sent sequence, or nil. r may be nil.
func (r *route) findProcessRoute(sequence uint64) *route {
	for r != nil && min(r.sequence-sequence, sequence-r.sequence) > maxReorderDistance {
		r = r.other
	}
	return r
}

// learnRoute records that source has delivered m.
func (r *router) learnRoute(source *link, m *message) {
	learned := route{link: source.id, sequence: m.Sequence, learnedAt: r.environment.Now()}
	if latest, found := r.routes.getEntry(m.Origin); found {
		switch known := latest.findProcessRoute(m.Sequence); {
		case known != nil && known.sequence-m.Sequence <= maxReorderDistance:
			return
		case known == &latest:
			learned.other = latest.other
		default:
			learned.other = &route{link: latest.link, sequence: latest.sequence}
		}
	}
	r.routes.putEntry(m.Origin, learned)
}

// expireRoute ends the route to node for this host's own messages. Relayed ones still follow it.
func (r *router) expireRoute(node hostid.Node) {
	if latest, found := r.routes.getEntry(node); found && latest.learnedAt != env.DistantPast {
		latest.learnedAt = env.DistantPast
		r.routes.putEntry(node, latest)
	}
}

// followRoute returns the link to the next hop on the reverse path to the target of m, or nil.
func (r *router) followRoute(source *link, m *message) *link {
	latest, found := r.routes.getEntry(m.Targets[0])
	if !found || (source == nil && r.environment.Now()-latest.learnedAt >= routeLifetime) {
		return nil
	}
	m.RouteSequence = cmp.Or(m.RouteSequence, latest.sequence)
	if known := latest.findProcessRoute(m.RouteSequence); known != nil {
		return r.links.byID[known.link]
	}
	return nil
}

func (r *router) sendUnicast(to hostid.Node, kind messaging.Kind, body any) {
	r.originateMessage(&message{Kind: kind, Targets: []hostid.Node{to}}, body)
}

func (r *router) sendThroughRelay(relay, to hostid.Node, kind messaging.Kind, body any) {
	if l := r.findAdjacentLink(to); l != nil && (l.isAccepted || l.isUp) {
		return
	}
	l := r.findAdjacentLink(relay)
	if l == nil {
		l = r.direct.dialDirectLink(relay)
	}
	r.countEvent("overlay.messages_through_relay")
	r.sendOrQueue(l, r.buildUnicast(to, kind, body))
}

func (r *router) buildUnicast(to hostid.Node, kind messaging.Kind, body any) *message {
	r.sequence++
	return &message{
		Origin: r.self.Node, Sequence: r.sequence, Kind: kind, Targets: []hostid.Node{to},
		Payload: codec.Encode(body), Epochs: r.listRequiredEpochs(kind),
	}
}

// listRequiredEpochs returns message.Epochs for a message of this host.
func (r *router) listRequiredEpochs(kind messaging.Kind) epochNumbers {
	if !kind.NeedsOnlyEpochs() {
		return nil
	}
	numbers := epochNumbers{}
	for _, newest := range messaging.SelectEpochs(kind, r.self, r.state.AllEpochs()) {
		numbers[newest.Domain] = newest.Number
	}
	return numbers
}

// sendUnsynced gives the message a link of its own, because frames on an open link
// may be queued behind a barrier.
func (r *router) sendUnsynced(to hostid.Node, kind messaging.Kind, body any) {
	if member := findMember(r.state.ListPeerEpochs(), to); member != nil && !kind.IsCausal() {
		l := r.links.dialLink(member.Endpoint, to, purposeDirect, nil)
		l.isUnsynced = true
		r.queues.queueMessage(&l.unsent, r.buildUnicast(to, kind, body))
	}
}

func (r *router) originateMessage(m *message, body any) {
	r.sequence++
	m.Origin, m.Sequence, m.Payload = r.self.Node, r.sequence, codec.Encode(body)
	m.Epochs = r.listRequiredEpochs(m.Kind)
	if err := m.checkFields(); err != nil {
		r.countEvent("overlay.messages_invalid")
		r.environment.Logger.Error("message not sent", "kind", m.Kind, "reason", err)
		return
	}
	r.forwardMessage(nil, m)
	if m.isAddressedTo(r.self.Node) {
		r.environment.Post(func() { r.deliverMessage(m) })
	}
}

func (m *message) checkFields() error {
	switch {
	case m.Origin == 0:
		return errors.New("the message has no origin")
	case m.Scope > messaging.Fleet, m.Scope == 0 && len(m.Targets) != 1, len(m.Targets) > maxTargetCount:
		return fmt.Errorf("a message of scope %d cannot have %d targets", m.Scope, len(m.Targets))
	case len(m.Epochs) > 0 && !m.Kind.NeedsOnlyEpochs():
		return fmt.Errorf("a message of kind %#x cannot name epochs", m.Kind)
	case len(m.Payload) > messaging.MaxPayloadBytes:
		return fmt.Errorf("a payload of %d bytes exceeds the limit of %d", len(m.Payload), messaging.MaxPayloadBytes)
	}
	return nil
}

// needsRing reports whether m may be handled only after its sender's whole replica.
func (m *message) needsRing() bool { return m.Kind.IsCausal() && len(m.Epochs) == 0 }

func (m *message) isAddressedTo(node hostid.Node) bool {
	return len(m.Targets) == 0 || slices.Contains(m.Targets, node)
}

func (r *router) handleMessage(l *link, m *message) error {
	if err := m.checkFields(); err != nil {
		return err
	}
	if m.needsRing() && !l.hasPeerSummary {
		return fmt.Errorf("a causal message of kind %#x precedes the link's first summary", m.Kind)
	}
	l.usedAt = r.environment.Now()
	switch {
	case r.isDuplicate(m):
	case m.needsRing() && r.pulls.holdMessage(l, m):
	case !r.hasEpochs(m.Epochs):
		return r.fetcher.holdMessage(l, m)
	case l.peerCluster != 0 && r.state.Genesis() == nil:
		// The host may yet join another cluster than the sender's.
		r.countEvent("overlay.messages_before_genesis")
	default:
		r.routeMessage(l, m)
	}
	return nil
}

func (r *router) isDuplicate(m *message) bool {
	return m.Origin == r.self.Node || (m.Scope != 0 && r.floods.hasFlood(m))
}

// routeMessage relays and delivers a message whose causal dependencies are met.
func (r *router) routeMessage(source *link, m *message) {
	if r.isDuplicate(m) {
		return
	}
	if m.Scope != 0 {
		r.floods.addFlood(m)
	}
	r.learnRoute(source, m)
	if m.HopCount < maxHopCount {
		m.HopCount++
		r.forwardMessage(source, m)
	} else {
		r.countEvent("overlay.hop_limits_reached")
	}
	if m.isAddressedTo(r.self.Node) {
		r.deliverMessage(m)
	}
}

// forwardMessage sends m toward its remote targets. source is nil at the origin.
func (r *router) forwardMessage(source *link, m *message) {
	if m.Scope == 0 {
		if m.Targets[0] != r.self.Node {
			r.sendOrQueue(r.selectNextHop(source, m), m)
		}
		return
	}
	if isExcess := r.floodBudget.chargeFlood(m.Scope, m.Kind); source != nil && isExcess {
		r.countEvent("overlay.claims_dropped")
		return
	}
	frame := encodeFrame(frameMessage, m)
	for _, l := range r.links.gossip {
		if l != source && l.peer.Node != m.Origin && (m.Scope == messaging.Fleet || l.peer.Site == r.self.Site) {
			r.sendMessageFrame(l, m, frame)
		}
	}
}

func (r *router) sendOrQueue(l *link, m *message) {
	switch {
	case l == nil:
		r.countEvent("overlay.messages_without_route")
	case l.isUp:
		r.sendMessageFrame(l, m, encodeFrame(frameMessage, m))
	default:
		r.queues.queueMessage(&l.unsent, m)
	}
}

func (r *router) findAdjacentLink(node hostid.Node) *link {
	return cmp.Or(r.links.findLastingLink(node), findLink(r.links.direct, node))
}

// selectNextHop returns the cheapest link toward the target of m, which may be a new dial, or nil.
func (r *router) selectNextHop(source *link, m *message) *link {
	target := m.Targets[0]
	adjacent := r.findAdjacentLink(target)
	if adjacent != nil && adjacent.isUp {
		return adjacent
	}
	// Only a relay that the origin has chosen dials: a broken path would turn each flood into a dial from every host.
	mayDial := source == nil || (m.HopCount == 1 && m.RouteSequence == 0)
	if l := r.followRoute(source, m); l != nil && l != source {
		return l
	}
	if adjacent != nil || !mayDial {
		return adjacent
	}
	return r.direct.dialDirectLink(target)
}

// sendMessageFrame is the only place where a message enters a link.
func (r *router) sendMessageFrame(l *link, m *message, frame []byte) {
	if m.needsRing() || l.announcedCluster != r.getCluster() {
		r.pushes.flushLink(l)
	}
	l.usedAt = r.environment.Now()
	r.links.sendFrame(l, frame)
}

func (r *router) deliverMessage(m *message) {
	if m.Kind == messaging.KindAuditReport {
		r.observers.reportAnswer(m.Origin)
	}
	handler := r.handlers[m.Kind]
	if handler == nil {
		r.countEvent("overlay.messages_of_unknown_kind")
		return
	}
	if err := handler(m.Origin, m.Payload); err != nil {
		r.countEvent("overlay.payloads_rejected")
		if now := r.environment.Now(); now-r.warnedAt >= problemLifetime {
			r.warnedAt = now
			r.environment.Logger.Warn("malformed message dropped", "origin", m.Origin, "kind", m.Kind, "reason", err)
		}
	}
}

// sendUnsent runs right after the dialer's hello, without waiting for the reply:
// the acceptor reads nothing more if it is another host or of another cluster.
func (r *router) sendUnsent(l *link) {
	for _, m := range r.queues.takeMessages(&l.unsent) {
		r.sendMessageFrame(l, m, encodeFrame(frameMessage, m))
	}
	if l.isUnsynced {
		r.links.releaseLink(l)
	}
}
