package link

import (
	"cmp"
	"errors"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// A clone has the Node of its original, so it dials the same peers. A peer that has
// a gossip link to another incarnation of the dialer holds the new link and
// challenges the old one. After a restart the old link fails, and the new one
// proceeds. An answer proves that both processes run, and the peer keeps one.

var errSuperseded = errors.New("another process runs under this host's identity")

// challenge names the incarnation whose link is held, so that no earlier answer counts.
type challenge struct {
	Challenger uint64 `cbor:"1,keyasint"`
}

// cloneProcess is a process that is proved to have run after the start of Challenger.
type cloneProcess struct {
	Challenger uint64         `cbor:"1,keyasint"`
	Peer       messaging.Peer `cbor:"2,keyasint"`
	Boot       messaging.Boot `cbor:"3,keyasint"`
}

type heldLink struct {
	*Link
	request *Hello
}

// IncarnationGuard detects two processes with one Node, and selects the one that keeps it.
type IncarnationGuard struct {
	*Host
	links   *Table
	network messaging.Network
	// acceptLink resumes the handshake of a held link.
	acceptLink       func(*Link, *Hello) error
	HandleSuperseded func(by messaging.Peer)
	held             []heldLink
}

// ProbeClone looks for another process with the host's Node at endpoint.
// isUndecided means that a process accepted the connection there but did not
// answer, or that this host canceled the dial.
func (g *IncarnationGuard) ProbeClone(endpoint string, done func(isUndecided bool)) {
	var dial *Link
	dial = g.links.DialLink(endpoint, 0, PurposeProbe, func(_ *Hello, err error) {
		isTimeout := err != nil && g.Environment.Now()-dial.OpenedAt >= HandshakeTimeout/2
		g.Environment.Post(func() { done((dial.IsAccepted && isTimeout) || errors.Is(err, ErrDialCanceled)) })
	})
}

// isSuperseded reports whether the process that describes itself by boot and
// incarnation must give its identity up to other.
func isSuperseded(boot messaging.Boot, incarnation uint64, other *cloneProcess) bool {
	isLater := cmp.Or(cmp.Compare(boot.UnixMilliseconds, other.Boot.UnixMilliseconds), cmp.Compare(incarnation, other.Peer.Incarnation)) > 0
	return boot.IsUnverified || (!other.Boot.IsUnverified && isLater)
}

// detectClone reports whether the reply to a dial shows another process with this Node.
func (g *IncarnationGuard) detectClone(reply *Hello) bool {
	other := cmp.Or(reply.Clone, &cloneProcess{Peer: reply.Peer, Boot: reply.Boot})
	if other.Peer.Node != g.Self.Node || other.Peer.Incarnation == g.Self.Incarnation {
		return false
	}
	if isSuperseded(g.Boot, g.Self.Incarnation, other) && g.HandleSuperseded != nil {
		g.CountEvent("overlay.superseded")
		g.HandleSuperseded(other.Peer)
	}
	return true
}

// holdSecondIncarnation reports whether the link of request has to wait for a challenge.
func (g *IncarnationGuard) holdSecondIncarnation(l *Link, request *Hello) bool {
	existing := g.links.FindGossipLink(request.Peer.Node)
	if existing == nil || !request.Purpose.IsGossip() || existing.Peer.Incarnation == request.Peer.Incarnation {
		return false
	}
	g.CountEvent("overlay.incarnations_challenged")
	g.held = append(slices.DeleteFunc(g.held, func(held heldLink) bool { return held.IsClosed }), heldLink{l, request})
	g.network.Send(request.Peer.Node, messaging.KindChallenge, challenge{request.Peer.Incarnation})
	return true
}

func (g *IncarnationGuard) handleChallenge(from hostid.Node, message *challenge) error {
	g.network.Send(from, messaging.KindChallengeAnswer, cloneProcess{message.Challenger, g.Self, g.Boot})
	return nil
}

func (g *IncarnationGuard) handleChallengeAnswer(from hostid.Node, answer *cloneProcess) error {
	for _, held := range g.held {
		challenger := held.request.Peer
		switch {
		case held.IsClosed || challenger.Node != from || challenger.Incarnation != answer.Challenger:
		case isSuperseded(held.request.Boot, challenger.Incarnation, answer):
			g.Environment.Logger.Warn("two processes run under one identity; the later one must join as a new host",
				"name", answer.Peer.Name, "earlier", answer.Peer.Endpoint, "later", challenger.Endpoint)
			reply := g.buildHello()
			reply.Clone, reply.IsFull = answer, true
			g.links.SendFrame(held.Link, EncodeFrame(FrameHello, reply))
			g.links.CloseLink(held.Link, nil)
		default:
			// The other process learns of its clone when it dials again.
			if existing := g.links.FindGossipLink(from); existing != nil {
				g.links.ReleaseLink(existing)
			}
		}
	}
	return nil
}

// ResumeHeldLinks runs when the gossip link to node has ended.
func (g *IncarnationGuard) ResumeHeldLinks(node hostid.Node) {
	if len(g.held) == 0 {
		return
	}
	g.Environment.Post(func() {
		all := g.held
		g.held = nil
		for _, held := range all {
			if held.request.Peer.Node != node {
				g.held = append(g.held, held)
			} else if !held.IsClosed && !held.IsEstablished {
				if err := g.acceptLink(held.Link, held.request); err != nil {
					g.links.RefuseLink(held.Link, err)
				}
			}
		}
	})
}
