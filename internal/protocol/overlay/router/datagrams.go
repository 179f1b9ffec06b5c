package router

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/overlay/expiring"
	"ringlet/internal/protocol/overlay/link"
)

const (
	// DatagramDialDelay is how long a datagram postpones its message's dial. It may be shorter than the
	// round trip, because an acknowledgement that precedes the dial's acceptance still avoids the handshake.
	DatagramDialDelay = 10 * time.Millisecond
	// deliveryLifetime covers a copy that waits for a handshake, and a replay at any time that the transport accepts.
	deliveryLifetime = link.HandshakeTimeout + 2*env.MaxDatagramAge
)

// datagramRouter spares a unicast the two round trips of a dial. Unless its datagram is acknowledged,
// the message also takes the usual path, so a lost, blocked or rejected datagram costs only time.
type datagramRouter struct {
	*Router
	// sent is indexed by Message.Sequence.
	sent      expiring.Cache[uint64, *sentDatagram]
	delivered expiring.Cache[messageID, bool]
	// blockedSites holds the sites in which a dial has been accepted before an acknowledgement, since their last one.
	// Their dials are not postponed, so a closed UDP port delays only the first.
	blockedSites map[string]bool
	// isMachineBusy may be nil.
	isMachineBusy func() bool
}

type sentDatagram struct {
	site           string
	dialTimer      env.Timer
	isAcknowledged bool
}

type messageID struct {
	origin   hostid.Node
	sequence uint64
}

func newDatagramRouter(r *Router) *datagramRouter {
	return &datagramRouter{
		Router: r, blockedSites: map[string]bool{},
		sent:      expiring.NewCache[uint64, *sentDatagram](r.Environment, link.HandshakeTimeout),
		delivered: expiring.NewCache[messageID, bool](r.Environment, deliveryLifetime),
	}
}

// sendUnicast sends m, whose origin is this host. It returns false, and does nothing, if m cannot use a datagram.
func (d *datagramRouter) sendUnicast(m *link.Message) bool {
	adjacent := d.findAdjacentLink(m.Targets[0])
	if !m.Kind.MayUseDatagram() || (adjacent != nil && adjacent.IsUp) || !d.hasEndpoint(d.Self.Node, d.Self.Endpoint) {
		return false
	}
	member := link.FindMember(d.State.ListPeerEpochs(), m.Targets[0])
	if member == nil || !d.ExpectsPath(member) || !d.links.SendDatagram(member.Endpoint, link.Datagram{Message: m}) {
		return false
	}
	d.CountEvent("overlay.datagrams_sent")
	sent := &sentDatagram{site: d.State.Epoch(member.ID.Domain).Site}
	d.sent.PutEntry(m.Sequence, sent)
	// Only a new dial is worth postponing. A reverse path may be the only one, and the sender may expire it after this call.
	if hasPath := adjacent != nil || d.followRoute(nil, new(*m)) != nil; hasPath || d.blockedSites[sent.site] {
		d.sendOverLink(m)
	} else {
		sent.dialTimer = d.Environment.AfterFunc(DatagramDialDelay, func() { d.handleDialTimeout(m, sent) })
	}
	return true
}

// SetBusyCheck sets a function that reports whether the machine's processors are saturated.
func (r *Router) SetBusyCheck(isMachineBusy func() bool) { r.datagrams.isMachineBusy = isMachineBusy }

// handleDialTimeout waits longer on a saturated machine. The acknowledgement is then probably waiting
// for a processor, while the kernel would accept a dial at once, and its handshake would add to the load.
func (d *datagramRouter) handleDialTimeout(m *link.Message, sent *sentDatagram) {
	if d.isMachineBusy == nil || !d.isMachineBusy() {
		d.sendOverLink(m)
		return
	}
	sent.dialTimer = d.Environment.AfterFunc(link.HedgeDelay, func() { d.sendOverLink(m) })
}

// hasEndpoint reports whether node is a member that its peers dial at endpoint. A reply to any other host needs the sender's link.
func (d *datagramRouter) hasEndpoint(node hostid.Node, endpoint string) bool {
	member := link.FindMember(d.State.ListPeerEpochs(), node)
	return member != nil && member.Endpoint == endpoint && member.State != epoch.Fenced
}

func (d *datagramRouter) sendOverLink(m *link.Message) {
	l := d.selectNextHop(nil, m)
	d.sendOrQueue(l, m)
	if l != nil && l.Purpose == link.PurposeDirect && !l.IsAccepted && l.Peer.Node == m.Targets[0] {
		l.HandleAcceptance = func() { d.cancelRedundantDial(l, m) }
	}
}

// cancelRedundantDial runs before the handshake of l, in which m is queued.
func (d *datagramRouter) cancelRedundantDial(l *link.Link, m *link.Message) {
	isNeeded := func(queued *link.Message) bool {
		sent, found := d.sent.GetEntry(queued.Sequence)
		return !found || queued.Origin != d.Self.Node || !sent.isAcknowledged
	}
	if !slices.ContainsFunc(l.Unsent, isNeeded) {
		d.CountEvent("overlay.handshakes_avoided")
		d.links.CancelLink(l)
	} else if sent, found := d.sent.GetEntry(m.Sequence); found && !sent.isAcknowledged {
		d.CountEvent("overlay.datagrams_unanswered")
		d.blockedSites[sent.site] = true
	}
}

// HandleDatagram implements env.DatagramHandler.
func (r *Router) HandleDatagram(frame []byte) {
	d, datagram := r.datagrams, r.links.DecodeDatagram(frame)
	switch {
	case datagram != nil && datagram.Message == nil:
		d.handleAcknowledgement(datagram)
	case datagram == nil || !d.canAccept(datagram):
		r.CountEvent("overlay.datagrams_rejected")
	default:
		m := datagram.Message
		r.links.SendDatagram(datagram.Endpoint, link.Datagram{Origin: m.Origin, Sequence: m.Sequence})
		r.deliverMessage(m)
	}
}

func (d *datagramRouter) canAccept(datagram *link.Datagram) bool {
	m := datagram.Message
	isForThisHost := m.CheckFields() == nil && m.Scope == 0 && m.Targets[0] == d.Self.Node && m.Origin != d.Self.Node
	return isForThisHost && m.Kind.MayUseDatagram() && !m.NeedsRing() && d.HasEpochs(m.Epochs) && d.hasEndpoint(m.Origin, datagram.Endpoint)
}

func (d *datagramRouter) handleAcknowledgement(datagram *link.Datagram) {
	sent, found := d.sent.GetEntry(datagram.Sequence)
	if !found || datagram.Origin != d.Self.Node {
		return
	}
	sent.isAcknowledged = true
	delete(d.blockedSites, sent.site)
	if sent.dialTimer != nil {
		sent.dialTimer.Stop()
	}
}

// redirectReplies acts if the origin of m has repeated it on source after its datagram. The origin may be behind NAT,
// which no datagram or dial passes, so the unacknowledged messages that wait for a dial to it move to source.
func (d *datagramRouter) redirectReplies(source *link.Link, m *link.Message) {
	if isRepeated, _ := d.delivered.GetEntry(messageID{m.Origin, m.Sequence}); !isRepeated || source.IsClosed || source.Peer.Node != m.Origin {
		return
	}
	dial := link.Find(d.links.Direct, m.Origin)
	if dial == nil {
		return
	}
	for _, queued := range d.queues.TakeMessages(&dial.Unsent) {
		if sent, found := d.sent.GetEntry(queued.Sequence); found && queued.Origin == d.Self.Node && !sent.isAcknowledged {
			d.sendOrQueue(source, queued)
		} else {
			d.queues.QueueMessage(&dial.Unsent, queued)
		}
	}
}

// recordDelivery returns false if m has already been delivered, as a datagram or over a link.
func (d *datagramRouter) recordDelivery(m *link.Message) bool {
	if !m.Kind.MayUseDatagram() || m.Scope != 0 {
		return true
	}
	id := messageID{m.Origin, m.Sequence}
	isRepeated, _ := d.delivered.GetEntry(id)
	d.delivered.PutEntry(id, true)
	return !isRepeated
}
