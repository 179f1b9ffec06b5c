package router

import (
	"cmp"
	"fmt"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/expiring"
	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/protocol/overlay/link"
)

const (
	// maxHopCount ends a message that loops because a cache entry has expired.
	maxHopCount = 64
	// relayRouteLifetime is how long relays keep the reverse path of a message.
	relayRouteLifetime = 30 * time.Second
	// routeLifetime is how long an origin sends along that path.
	routeLifetime = 5 * time.Second
	// maxReorderDistance separates a reordered Sequence from one after a restart.
	maxReorderDistance = 1 << 32
)

// Router sends, relays and delivers messages.
type Router struct {
	*link.Host
	links       *link.Table
	gossip      *gossip.Replicator
	direct      *directLinks
	standing    *standingLinks
	datagrams   *datagramRouter
	queues      *link.MessageQueues
	floodBudget *floodBudget
	observers   *link.ObserverList

	handlers map[messaging.Kind]messaging.Handler
	Sequence uint64
	floods   floodFilter
	routes   expiring.Cache[hostid.Node, route]
	// warnedAt is when a malformed payload was last logged.
	warnedAt time.Duration
}

// route is the link that first delivered an origin's newest message. The next
// hop has seen that message earlier, or a newer one, so routes form no loop.
type route struct {
	link      env.LinkID
	sequence  uint64
	learnedAt time.Duration
	// isDetour means that the message was a flooded claim. Its origin's direct attempt has failed, so a link to it may be cut.
	isDetour bool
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
func (r *Router) learnRoute(source *link.Link, m *link.Message) {
	learned := route{link: source.ID, sequence: m.Sequence, learnedAt: r.Environment.Now()}
	learned.isDetour = m.Scope != 0 && m.Kind == messaging.KindClaimRequest
	if latest, found := r.routes.GetEntry(m.Origin); found {
		switch known := latest.findProcessRoute(m.Sequence); {
		case known != nil && known.sequence-m.Sequence <= maxReorderDistance:
			return
		case known == &latest:
			learned.other = latest.other
		default:
			learned.other = &route{link: latest.link, sequence: latest.sequence}
		}
	}
	r.routes.PutEntry(m.Origin, learned)
}

// ExpireRoute ends the route to node for this host's own messages. Relayed ones still follow it.
func (r *Router) ExpireRoute(node hostid.Node) {
	if latest, found := r.routes.GetEntry(node); found && latest.learnedAt != env.DistantPast {
		latest.learnedAt = env.DistantPast
		r.routes.PutEntry(node, latest)
	}
}

// followRoute returns the link to the next hop on the reverse path to the target of m, or nil.
func (r *Router) followRoute(source *link.Link, m *link.Message) *link.Link {
	latest, found := r.routes.GetEntry(m.Targets[0])
	if !found || (source == nil && r.Environment.Now()-latest.learnedAt >= routeLifetime) {
		return nil
	}
	m.RouteSequence = cmp.Or(m.RouteSequence, latest.sequence)
	if known := latest.findProcessRoute(m.RouteSequence); known != nil {
		return r.links.ByID[known.link]
	}
	return nil
}

// SendUnicast is messaging.Network.Send.
func (r *Router) SendUnicast(to hostid.Node, kind messaging.Kind, body any) {
	r.OriginateMessage(&link.Message{Kind: kind, Targets: []hostid.Node{to}}, body)
}

// SendThroughRelay is messaging.Network.SendThroughRelay.
func (r *Router) SendThroughRelay(relay, to hostid.Node, kind messaging.Kind, body any) {
	if l := r.findAdjacentLink(to); l != nil && (l.IsAccepted || l.IsUp) {
		return
	}
	l := r.findAdjacentLink(relay)
	if l == nil {
		l = r.direct.dialDirectLink(relay)
	}
	r.CountEvent("overlay.messages_through_relay")
	r.sendOrQueue(l, r.buildUnicast(to, kind, body))
}

func (r *Router) buildUnicast(to hostid.Node, kind messaging.Kind, body any) *link.Message {
	r.Sequence++
	return &link.Message{
		Origin: r.Self.Node, Sequence: r.Sequence, Kind: kind, Targets: []hostid.Node{to},
		Payload: codec.Encode(body), Epochs: r.listRequiredEpochs(kind, body),
	}
}

// listRequiredEpochs returns message.Epochs for a message of this host.
func (r *Router) listRequiredEpochs(kind messaging.Kind, body any) link.EpochNumbers {
	if !kind.NeedsOnlyEpochs() {
		return nil
	}
	numbers := link.EpochNumbers{}
	for _, newest := range messaging.SelectEpochs(kind, body, r.Self, r.State.AllEpochs()) {
		numbers[newest.Domain] = newest.Number
	}
	return numbers
}

// SendUnsynced gives the message a link of its own, because frames on an open link
// may be queued behind a barrier.
func (r *Router) SendUnsynced(to hostid.Node, kind messaging.Kind, body any) {
	if member := link.FindMember(r.State.ListPeerEpochs(), to); member != nil && !kind.IsCausal() {
		l := r.links.DialLink(member.Endpoint, to, link.PurposeDirect, nil)
		l.IsUnsynced = true
		r.queues.QueueMessage(&l.Unsent, r.buildUnicast(to, kind, body))
	}
}

// OriginateMessage completes m with this host as its origin and body as its payload, and sends it.
func (r *Router) OriginateMessage(m *link.Message, body any) {
	r.Sequence++
	m.Origin, m.Sequence, m.Payload = r.Self.Node, r.Sequence, codec.Encode(body)
	m.Epochs = r.listRequiredEpochs(m.Kind, body)
	if err := m.CheckFields(); err != nil {
		r.CountEvent("overlay.messages_invalid")
		r.Environment.Logger.Error("message not sent", "kind", m.Kind, "reason", err)
		return
	}
	r.forwardMessage(nil, m)
	if m.IsAddressedTo(r.Self.Node) {
		r.Environment.Post(func() { r.deliverMessage(m) })
	}
}

// HandleMessage routes or holds a message that has arrived on l. An error refuses the link.
func (r *Router) HandleMessage(l *link.Link, m *link.Message) error {
	if err := m.CheckFields(); err != nil {
		return err
	}
	if m.NeedsRing() && !r.gossip.HasPeerSummary(l) {
		return fmt.Errorf("a causal message of kind %#x precedes the link's first summary", m.Kind)
	}
	l.UsedAt = r.Environment.Now()
	switch {
	case r.isDuplicate(m):
	case m.NeedsRing() && r.gossip.HoldForPull(l, m):
	case !r.HasEpochs(m.Epochs):
		r.gossip.HoldForEpochs(l, m)
	case l.PeerCluster != 0 && r.State.Genesis() == nil:
		// The host may yet join another cluster than the sender's.
		r.CountEvent("overlay.messages_before_genesis")
	default:
		r.RouteMessage(l, m)
	}
	return nil
}

func (r *Router) isDuplicate(m *link.Message) bool {
	return m.Origin == r.Self.Node || (m.Scope != 0 && r.floods.hasFlood(m))
}

// RouteMessage relays and delivers a message whose causal dependencies are met.
func (r *Router) RouteMessage(source *link.Link, m *link.Message) {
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
		r.CountEvent("overlay.hop_limits_reached")
	}
	if m.IsAddressedTo(r.Self.Node) {
		r.datagrams.redirectReplies(source, m)
		r.deliverMessage(m)
	}
}

// forwardMessage sends m toward its remote targets. source is nil at the origin.
func (r *Router) forwardMessage(source *link.Link, m *link.Message) {
	if m.Scope == 0 {
		if m.Targets[0] != r.Self.Node && (source != nil || !r.datagrams.sendUnicast(m)) {
			r.sendOrQueue(r.selectNextHop(source, m), m)
		}
		return
	}
	if isExcess := r.floodBudget.chargeFlood(m.Scope, m.Kind); source != nil && isExcess {
		r.CountEvent("overlay.claims_dropped")
		return
	}
	frame := link.EncodeFrame(link.FrameMessage, m)
	for _, l := range r.links.Gossip {
		if l != source && l.Peer.Node != m.Origin && (m.Scope == messaging.Fleet || l.Peer.Site == r.Self.Site) {
			r.sendMessageFrame(l, m, frame)
		}
	}
}

func (r *Router) sendOrQueue(l *link.Link, m *link.Message) {
	switch {
	case l == nil:
		r.CountEvent("overlay.messages_without_route")
	case l.IsUp:
		r.sendMessageFrame(l, m, link.EncodeFrame(link.FrameMessage, m))
	default:
		r.queues.QueueMessage(&l.Unsent, m)
	}
}

func (r *Router) findAdjacentLink(node hostid.Node) *link.Link {
	return cmp.Or(r.links.FindLastingLink(node), link.Find(r.links.Direct, node))
}

// selectNextHop returns the cheapest link toward the target of m, which may be a new dial, or nil.
func (r *Router) selectNextHop(source *link.Link, m *link.Message) *link.Link {
	target := m.Targets[0]
	adjacent := r.findAdjacentLink(target)
	if latest, _ := r.routes.GetEntry(target); adjacent != nil && adjacent.IsUp && !latest.isDetour {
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
func (r *Router) sendMessageFrame(l *link.Link, m *link.Message, frame []byte) {
	if m.NeedsRing() || l.AnnouncedCluster != r.GetCluster() {
		r.gossip.FlushLink(l)
	}
	l.UsedAt = r.Environment.Now()
	r.links.SendFrame(l, frame)
}

func (r *Router) deliverMessage(m *link.Message) {
	if !r.datagrams.recordDelivery(m) {
		return
	}
	if m.Kind == messaging.KindAuditReport {
		r.observers.ReportAnswer(m.Origin)
	}
	handler := r.handlers[m.Kind]
	if handler == nil {
		r.CountEvent("overlay.messages_of_unknown_kind")
		return
	}
	if err := handler(m.Origin, m.Payload); err != nil {
		r.CountEvent("overlay.payloads_rejected")
		if now := r.Environment.Now(); now-r.warnedAt >= link.ProblemLifetime {
			r.warnedAt = now
			r.Environment.Logger.Warn("malformed message dropped", "origin", m.Origin, "kind", m.Kind, "reason", err)
		}
	}
}

// SendUnsent runs right after the dialer's hello, without waiting for the reply:
// the acceptor reads nothing more if it is another host or of another cluster.
func (r *Router) SendUnsent(l *link.Link) {
	for _, m := range r.queues.TakeMessages(&l.Unsent) {
		r.sendMessageFrame(l, m, link.EncodeFrame(link.FrameMessage, m))
	}
	if l.IsUnsynced {
		r.links.ReleaseLink(l)
	}
}
