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
	// floodLifetime is how long duplicates of a flood are recognized. It exceeds
	// the time for which a link can delay a frame without failing.
	floodLifetime = 30 * time.Second
	// routeLifetime is how long an origin sends along the reverse path of a
	// message. Relays keep the path for floodLifetime.
	routeLifetime = 5 * time.Second
	// maxReorderDistance separates a reordered Sequence from one after a restart.
	maxReorderDistance = 1 << 32
	// maxQueuedBytes limits the messages in all messageQueues together.
	maxQueuedBytes       = 8 << 20
	messageOverheadBytes = 128
)

type router struct {
	handlers map[messaging.Kind]messaging.Handler
	sequence uint64
	floods   expiringCache[floodID, struct{}]
	routes   expiringCache[hostid.Node, route]
	// seedEndpoints locates probed seeds, which may be in no member table.
	seedEndpoints map[hostid.Node]string
	queuedBytes   int
	// floodBacklogEnd is when the floods seen so far stop counting against the budget.
	floodBacklogEnd time.Duration
	// warnedAt is when a malformed payload was last logged.
	warnedAt time.Duration
}

type floodID struct {
	origin   hostid.Node
	sequence uint64
}

// route is the link that first delivered an origin's newest message. The next
// hop has seen that message earlier, or a newer one, so routes form no loop.
type route struct {
	link      env.LinkID
	sequence  uint64
	learnedAt time.Duration
}

// messageQueue holds messages that wait for a dial or a pull.
type messageQueue []*message

func newRouter(environment *env.Environment) router {
	return router{
		handlers: make(map[messaging.Kind]messaging.Handler),
		sequence: environment.Random.Uint64(),
		floods:   expiringCache[floodID, struct{}]{clock: environment, lifetime: floodLifetime, capacity: cacheCapacity},
		routes:   expiringCache[hostid.Node, route]{clock: environment, lifetime: floodLifetime, capacity: cacheCapacity},
		warnedAt: longAgo,
	}
}

func (m *message) countBytes() int { return messageOverheadBytes + len(m.Payload) + 8*len(m.Targets) }

func (o *Overlay) queueMessage(queue *messageQueue, m *message) {
	if o.router.queuedBytes+m.countBytes() > maxQueuedBytes {
		o.countEvent("overlay.queue_overflows")
		return
	}
	o.router.queuedBytes += m.countBytes()
	*queue = append(*queue, m)
}

// takeMessages empties queue and returns its messages.
func (r *router) takeMessages(queue *messageQueue) []*message {
	messages := *queue
	*queue = nil
	for _, m := range messages {
		r.queuedBytes -= m.countBytes()
	}
	return messages
}

// SetHandler implements messaging.Network.
func (o *Overlay) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	o.router.handlers[kind] = handler
}

// Send implements messaging.Network.
func (o *Overlay) Send(to hostid.Node, kind messaging.Kind, body any) {
	o.originateMessage(&message{Kind: kind, Targets: []hostid.Node{to}}, body)
}

// SendUnsynced implements messaging.Network. Frames on an open link may be queued
// behind a barrier, so the message gets a link of its own.
func (o *Overlay) SendUnsynced(to hostid.Node, kind messaging.Kind, body any) {
	if member := findMember(o.state.Epochs(), to); member != nil && !kind.IsCausal() {
		o.router.sequence++
		l := o.dialLink(member.Endpoint, to, purposeDirect, nil)
		l.isUnsynced = true
		o.queueMessage(&l.unsent, &message{Origin: o.self.Node, Sequence: o.router.sequence, Kind: kind, Targets: []hostid.Node{to}, Payload: codec.Encode(body)})
	}
}

// Multicast implements messaging.Network.
func (o *Overlay) Multicast(scope messaging.Scope, to []hostid.Node, kind messaging.Kind, body any) {
	if len(to) > 0 {
		o.originateMessage(&message{Kind: kind, Scope: scope, Targets: to}, body)
	}
}

// Broadcast implements messaging.Network.
func (o *Overlay) Broadcast(scope messaging.Scope, kind messaging.Kind, body any) {
	o.originateMessage(&message{Kind: kind, Scope: scope}, body)
}

func (o *Overlay) originateMessage(m *message, body any) {
	o.router.sequence++
	m.Origin, m.Sequence, m.Payload = o.self.Node, o.router.sequence, codec.Encode(body)
	if err := m.validate(); err != nil {
		o.countEvent("overlay.messages_invalid")
		o.environment.Logger.Error("message not sent", "kind", m.Kind, "reason", err)
		return
	}
	o.forwardMessage(nil, m)
	if m.isAddressedTo(o.self.Node) {
		o.environment.Post(func() { o.deliverMessage(m) })
	}
}

func (m *message) validate() error {
	switch {
	case m.Origin == 0:
		return errors.New("the message has no origin")
	case m.Scope > messaging.Fleet, m.Scope == 0 && len(m.Targets) != 1, len(m.Targets) > maxTargetCount:
		return fmt.Errorf("a message of scope %d cannot have %d targets", m.Scope, len(m.Targets))
	case len(m.Payload) > messaging.MaxPayloadBytes:
		return fmt.Errorf("a payload of %d bytes exceeds the limit of %d", len(m.Payload), messaging.MaxPayloadBytes)
	}
	return nil
}

func (m *message) isAddressedTo(node hostid.Node) bool {
	return len(m.Targets) == 0 || slices.Contains(m.Targets, node)
}

func (o *Overlay) handleMessage(l *link, m *message) error {
	if err := m.validate(); err != nil {
		return err
	}
	if m.Kind.IsCausal() && !l.hasPeerSummary {
		return fmt.Errorf("a causal message of kind %#x precedes the link's first summary", m.Kind)
	}
	l.usedAt = o.environment.Now()
	switch incomplete := cmp.Or(l.nextPull, l.activePull); {
	case m.Kind.IsCausal() && incomplete != nil:
		o.countEvent("overlay.messages_held")
		o.queueMessage(&incomplete.held, m)
	case l.peerCluster != 0 && o.state.Genesis() == nil:
		// The host may yet join another cluster than the sender's.
		o.countEvent("overlay.messages_before_genesis")
	default:
		o.routeMessage(l, m)
	}
	return nil
}

// routeMessage relays and delivers a message whose causal dependencies are met.
func (o *Overlay) routeMessage(source *link, m *message) {
	if m.Origin == o.self.Node {
		return
	}
	if m.Scope != 0 {
		id := floodID{m.Origin, m.Sequence}
		if _, isDuplicate := o.router.floods.get(id); isDuplicate {
			return
		}
		o.router.floods.put(id, struct{}{})
	}
	if known, found := o.router.routes.get(m.Origin); !found || known.sequence-m.Sequence > maxReorderDistance {
		o.router.routes.put(m.Origin, route{source.id, m.Sequence, o.environment.Now()})
	}
	if m.HopCount < maxHopCount {
		m.HopCount++
		o.forwardMessage(source, m)
	} else {
		o.countEvent("overlay.hop_limits_reached")
	}
	if m.isAddressedTo(o.self.Node) {
		o.deliverMessage(m)
	}
}

// forwardMessage sends m toward its remote targets. source is nil at the origin.
func (o *Overlay) forwardMessage(source *link, m *message) {
	if m.Scope == 0 {
		if m.Targets[0] != o.self.Node {
			o.forwardUnicast(source, m)
		}
		return
	}
	o.chargeFlood(m.Scope)
	frame := encodeFrame(frameMessage, m)
	for _, l := range o.links.gossip {
		if l != source && l.peer.Node != m.Origin && (m.Scope == messaging.Fleet || l.peer.Site == o.self.Site) {
			o.sendMessageFrame(l, m.Kind, frame)
		}
	}
}

func (o *Overlay) forwardUnicast(source *link, m *message) {
	switch l := o.selectNextHop(source, m.Targets[0], m.Kind); {
	case l == nil:
		o.countEvent("overlay.messages_without_route")
	case l.isUp:
		o.sendMessageFrame(l, m.Kind, encodeFrame(frameMessage, m))
	default:
		o.queueMessage(&l.unsent, m)
	}
}

// selectNextHop returns the cheapest link toward target, which may be a new dial, or nil.
func (o *Overlay) selectNextHop(source *link, target hostid.Node, kind messaging.Kind) *link {
	adjacent := cmp.Or(o.findLastingLink(target), findLink(o.links.direct, target))
	// A causal message costs a ring comparison on any link but a gossip link.
	if adjacent != nil && adjacent.isUp && (adjacent.purpose != purposeStanding || !kind.IsCausal()) {
		return adjacent
	}
	if known, found := o.router.routes.get(target); found && (source != nil || o.environment.Now()-known.learnedAt < routeLifetime) {
		if l := o.links.byID[known.link]; l != nil && l != source {
			return l
		}
	}
	// A relay never dials: a broken path would turn each flood into a dial from every host.
	if adjacent != nil || source != nil {
		return adjacent
	}
	return o.dialDirectLink(target)
}

// sendMessageFrame is the only place where a message enters a link.
func (o *Overlay) sendMessageFrame(l *link, kind messaging.Kind, frame []byte) {
	if kind.IsCausal() || l.announcedCluster != o.getCluster() {
		o.flushLink(l)
	}
	l.usedAt = o.environment.Now()
	o.sendFrame(l, frame)
}

func (o *Overlay) deliverMessage(m *message) {
	handler := o.router.handlers[m.Kind]
	if handler == nil {
		o.countEvent("overlay.messages_of_unknown_kind")
		return
	}
	if err := handler(m.Origin, m.Payload); err != nil {
		o.countEvent("overlay.payloads_rejected")
		if now := o.environment.Now(); now-o.router.warnedAt >= problemLifetime {
			o.router.warnedAt = now
			o.environment.Logger.Warn("malformed message dropped", "origin", m.Origin, "kind", m.Kind, "reason", err)
		}
	}
}
