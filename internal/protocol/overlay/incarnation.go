package overlay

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
	*link
	request *hello
}

type incarnationGuard struct {
	*localHost
	links  *linkTable
	router *router
	// acceptLink resumes the handshake of a held link.
	acceptLink       func(*link, *hello) error
	handleSuperseded func(by messaging.Peer)
	held             []heldLink
}

// ProbeClone looks for another process with the host's Node at endpoint.
// isUndecided means that a process accepted the connection there but did not
// answer, or that this host canceled the dial.
func (g *incarnationGuard) ProbeClone(endpoint string, done func(isUndecided bool)) {
	var dial *link
	dial = g.links.dialLink(endpoint, 0, purposeProbe, func(_ *hello, err error) {
		isTimeout := err != nil && g.environment.Now()-dial.openedAt >= handshakeTimeout/2
		g.environment.Post(func() { done((dial.isAccepted && isTimeout) || errors.Is(err, errDialCanceled)) })
	})
}

// isSuperseded reports whether the process that describes itself by boot and
// incarnation must give its identity up to other.
func isSuperseded(boot messaging.Boot, incarnation uint64, other *cloneProcess) bool {
	isLater := cmp.Or(cmp.Compare(boot.UnixMilliseconds, other.Boot.UnixMilliseconds), cmp.Compare(incarnation, other.Peer.Incarnation)) > 0
	return boot.IsUnverified || (!other.Boot.IsUnverified && isLater)
}

// detectClone reports whether the reply to a dial shows another process with this Node.
func (g *incarnationGuard) detectClone(reply *hello) bool {
	other := cmp.Or(reply.Clone, &cloneProcess{Peer: reply.Peer, Boot: reply.Boot})
	if other.Peer.Node != g.self.Node || other.Peer.Incarnation == g.self.Incarnation {
		return false
	}
	if isSuperseded(g.boot, g.self.Incarnation, other) && g.handleSuperseded != nil {
		g.countEvent("overlay.superseded")
		g.handleSuperseded(other.Peer)
	}
	return true
}

// holdSecondIncarnation reports whether the link of request has to wait for a challenge.
func (g *incarnationGuard) holdSecondIncarnation(l *link, request *hello) bool {
	existing := g.links.findGossipLink(request.Peer.Node)
	if existing == nil || !request.Purpose.isGossip() || existing.peer.Incarnation == request.Peer.Incarnation {
		return false
	}
	g.countEvent("overlay.incarnations_challenged")
	g.held = append(slices.DeleteFunc(g.held, func(held heldLink) bool { return held.isClosed }), heldLink{l, request})
	g.router.sendUnicast(request.Peer.Node, messaging.KindChallenge, challenge{request.Peer.Incarnation})
	return true
}

func (g *incarnationGuard) handleChallenge(from hostid.Node, message *challenge) error {
	g.router.sendUnicast(from, messaging.KindChallengeAnswer, cloneProcess{message.Challenger, g.self, g.boot})
	return nil
}

func (g *incarnationGuard) handleChallengeAnswer(from hostid.Node, answer *cloneProcess) error {
	for _, held := range g.held {
		challenger := held.request.Peer
		switch {
		case held.isClosed || challenger.Node != from || challenger.Incarnation != answer.Challenger:
		case isSuperseded(held.request.Boot, challenger.Incarnation, answer):
			g.environment.Logger.Warn("two processes run under one identity; the later one must join as a new host",
				"name", answer.Peer.Name, "earlier", answer.Peer.Endpoint, "later", challenger.Endpoint)
			reply := g.buildHello()
			reply.Clone, reply.IsFull = answer, true
			g.links.sendFrame(held.link, encodeFrame(frameHello, reply))
			g.links.closeLink(held.link, nil)
		default:
			// The other process learns of its clone when it dials again.
			if existing := g.links.findGossipLink(from); existing != nil {
				g.links.releaseLink(existing)
			}
		}
	}
	return nil
}

// resumeHeldLinks runs when the gossip link to node has ended.
func (g *incarnationGuard) resumeHeldLinks(node hostid.Node) {
	if len(g.held) == 0 {
		return
	}
	g.environment.Post(func() {
		all := g.held
		g.held = nil
		for _, held := range all {
			if held.request.Peer.Node != node {
				g.held = append(g.held, held)
			} else if !held.isClosed && !held.isEstablished {
				if err := g.acceptLink(held.link, held.request); err != nil {
					g.links.refuseLink(held.link, err)
				}
			}
		}
	})
}
