package overlay

import (
	"cmp"
	"errors"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// A clone has the Node of its original, so it dials the same peers. A peer that has
// a gossip link to another incarnation of the dialer holds the new link and
// challenges the old one. After a restart the old link fails, and the new one
// proceeds. An answer proves that both processes run, and the peer keeps one.
const (
	kindChallenge messaging.Kind = 0x80 + iota
	kindChallengeAnswer
)

var errSuperseded = errors.New("another process runs under this host's identity")

// challenge names the incarnation whose link is held, so that no earlier answer counts.
type challenge struct {
	Challenger uint64 `cbor:"1,keyasint"`
}

// rival is a process that is proved to have run after the start of Challenger.
type rival struct {
	Challenger uint64         `cbor:"1,keyasint"`
	Peer       messaging.Peer `cbor:"2,keyasint"`
	Boot       messaging.Boot `cbor:"3,keyasint"`
}

type heldLink struct {
	*link
	request *hello
}

type incarnationGuard struct {
	boot             messaging.Boot
	handleSuperseded func(by messaging.Peer)
	held             []heldLink
}

// SetBoot sets the host's precedence over other processes with its Node.
func (o *Overlay) SetBoot(boot messaging.Boot) { o.incarnations.boot = boot }

// OnSuperseded sets the function to call when another process has precedence. It must precede Start.
func (o *Overlay) OnSuperseded(handle func(by messaging.Peer)) {
	o.incarnations.handleSuperseded = handle
}

// ProbeRival looks for another process with the host's Node at endpoint.
// isUndecided means that a process accepted the connection there but did not answer.
func (o *Overlay) ProbeRival(endpoint string, done func(isUndecided bool)) {
	var dial *link
	dial = o.dialLink(endpoint, 0, purposeProbe, func(_ *hello, err error) {
		isTimeout := errors.Is(err, errTimeout) || errors.Is(err, errDialCanceled) || err != nil && o.environment.Now()-dial.openedAt >= handshakeTimeout/2
		o.environment.Post(func() { done(dial.isAccepted && isTimeout) })
	})
}

// isSuperseded reports whether the process that describes itself by boot and
// incarnation must give its identity up to other.
func isSuperseded(boot messaging.Boot, incarnation uint64, other *rival) bool {
	isLater := cmp.Or(cmp.Compare(boot.UnixMilliseconds, other.Boot.UnixMilliseconds), cmp.Compare(incarnation, other.Peer.Incarnation)) > 0
	return boot.IsUnverified || !other.Boot.IsUnverified && isLater
}

// detectRival reports whether the reply to a dial shows another process with this Node.
func (o *Overlay) detectRival(reply *hello) bool {
	other := cmp.Or(reply.Rival, &rival{Peer: reply.Peer, Boot: reply.Boot})
	if other.Peer.Node != o.self.Node || other.Peer.Incarnation == o.self.Incarnation {
		return false
	}
	if isSuperseded(o.incarnations.boot, o.self.Incarnation, other) && o.incarnations.handleSuperseded != nil {
		o.countEvent("overlay.superseded")
		o.incarnations.handleSuperseded(other.Peer)
	}
	return true
}

// holdSecondIncarnation reports whether the link of request has to wait for a challenge.
func (o *Overlay) holdSecondIncarnation(l *link, request *hello) bool {
	existing := o.links.findGossipLink(request.Peer.Node)
	if existing == nil || !request.Purpose.isGossip() || existing.peer.Incarnation == request.Peer.Incarnation || !existing.peer.Supports(replica.Version2) {
		return false
	}
	o.countEvent("overlay.incarnations_challenged")
	o.incarnations.held = append(slices.DeleteFunc(o.incarnations.held, func(held heldLink) bool { return held.isClosed }), heldLink{l, request})
	o.Send(request.Peer.Node, kindChallenge, challenge{request.Peer.Incarnation})
	return true
}

func (o *Overlay) handleChallenge(from hostid.Node, message *challenge) error {
	o.Send(from, kindChallengeAnswer, rival{message.Challenger, o.self, o.incarnations.boot})
	return nil
}

func (o *Overlay) handleChallengeAnswer(from hostid.Node, answer *rival) error {
	for _, held := range o.incarnations.held {
		challenger := held.request.Peer
		switch {
		case held.isClosed || challenger.Node != from || challenger.Incarnation != answer.Challenger:
		case isSuperseded(held.request.Boot, challenger.Incarnation, answer):
			o.environment.Logger.Warn("two processes run under one identity; the later one must join as a new host",
				"name", answer.Peer.Name, "earlier", answer.Peer.Endpoint, "later", challenger.Endpoint)
			reply := o.buildHello()
			reply.Rival, reply.IsFull = answer, true
			o.sendFrame(held.link, encodeFrame(frameHello, reply))
			o.closeLink(held.link, nil)
		default:
			// The other process learns of its rival when it dials again.
			if existing := o.links.findGossipLink(from); existing != nil {
				o.releaseLink(existing)
			}
		}
	}
	return nil
}

// resumeHeldLinks runs when the gossip link to node has ended.
func (o *Overlay) resumeHeldLinks(node hostid.Node) {
	if len(o.incarnations.held) == 0 {
		return
	}
	o.environment.Post(func() {
		all := o.incarnations.held
		o.incarnations.held = nil
		for _, held := range all {
			if held.request.Peer.Node != node {
				o.incarnations.held = append(o.incarnations.held, held)
			} else if !held.isClosed && !held.isEstablished {
				if err := o.acceptLink(held.link, held.request); err != nil {
					o.refuseLink(held.link, err)
				}
			}
		}
	})
}
