package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
)

const (
	// maxGossipLinkCount is the number of bits in a linkSet. The topology needs far fewer.
	maxGossipLinkCount = 64
	// maxInboundMemberCount limits the inbound links of purposeMember, and
	// maxInboundJoinerCount those of purposeJoiner and of purposeSeed, each.
	maxInboundMemberCount = 32
	maxInboundJoinerCount = 7
	// maxPeerFieldBytes limits each text field of a hello.
	maxPeerFieldBytes = 1024
	// simultaneousDialWindow is the age up to which a link competes with a second
	// link to the same peer. An older one is replaced: the peer would not have
	// dialed if that link still worked.
	simultaneousDialWindow = time.Second
)

// Outcomes of a handshake that are no refusal.
var (
	errSelfDial  = errors.New("the endpoint belongs to this host")
	errOtherNode = errors.New("the endpoint belongs to another host than expected")
	errPeerFull  = errors.New("the peer has no capacity for another link")
)

func (o *Overlay) buildHello() hello {
	return hello{MinVersion: o.state.Version(), MaxVersion: max(o.self.MaxVersion, replica.Version1), Peer: o.self, Block: o.state.Block(), Cluster: o.getCluster(), Boot: o.incarnations.boot}
}

func (o *Overlay) sendDialerHello(l *link) {
	request := o.buildHello()
	request.Purpose, request.ExpectedNode, request.DialID = l.purpose, l.peer.Node, l.dialID
	if l.purpose == purposeStanding {
		request.Purpose, request.IsStanding = purposeDirect, true
	}
	l.announcedCluster = request.Cluster
	o.sendFrame(l, encodeFrame(frameHello, request))
}

func (o *Overlay) handleHello(l *link, remote *hello) error {
	if err := remote.validate(); err != nil {
		return err
	}
	o.recordForeignCluster(remote)
	if l.isInbound {
		return o.acceptLink(l, remote)
	}
	return o.completeDial(l, remote)
}

func (h *hello) validate() error {
	fieldBytes := max(len(h.Peer.Name), len(h.Peer.Site), len(h.Peer.Endpoint), len(h.Peer.MachineID), len(h.Redirect))
	switch {
	case h.Peer.Node == 0:
		return errors.New("the hello has no node ID")
	case fieldBytes > maxPeerFieldBytes:
		return fmt.Errorf("a hello field of %d bytes exceeds the limit of %d", fieldBytes, maxPeerFieldBytes)
	case len(h.Block.Reserved) > 2*block.MaxExclusionCount:
		return fmt.Errorf("the hello's %d reserved spans exceed the limit of %d", len(h.Block.Reserved), 2*block.MaxExclusionCount)
	}
	return nil
}

// acceptLink replies with a hello, so that the dialer can state the reason for a
// refusal from its own point of view. An older daemon gets only the reason.
func (o *Overlay) acceptLink(l *link, request *hello) error {
	l.endpoint, l.dialID = request.Peer.Endpoint, request.DialID
	if err := checkVersion(request.Peer.Name, request.Peer.MaxVersion, o.state.Version()); err != nil {
		return err
	}
	if o.holdSecondIncarnation(l, request) {
		return nil
	}
	reply := o.buildHello()
	reply.IsFull, reply.Redirect = o.checkCapacity(request)
	l.announcedCluster = reply.Cluster
	o.sendFrame(l, encodeFrame(frameHello, reply))
	if err := o.checkCompatibility(request); err != nil {
		return err
	}
	if request.Purpose < purposeMember || request.Purpose > purposeProbe {
		return fmt.Errorf("unknown link purpose %d", request.Purpose)
	}
	isMisdirected := request.Peer.Node == o.self.Node || request.ExpectedNode != 0 && request.ExpectedNode != o.self.Node
	if isMisdirected || reply.IsFull || request.Purpose == purposeProbe {
		o.closeLink(l, nil)
		o.joinOnContact(request)
		return nil
	}
	if l.purpose = request.Purpose; request.IsStanding {
		l.purpose = purposeStanding
	}
	o.establishLink(l, request)
	return nil
}

func (o *Overlay) completeDial(l *link, reply *hello) error {
	if err := o.checkCompatibility(reply); err != nil {
		l.reportDialResult(reply, refusalError{err})
		return err
	}
	var outcome error
	switch {
	case o.detectRival(reply):
		outcome = errSuperseded
	case l.peer.Node != 0 && l.peer.Node != reply.Peer.Node:
		o.countEvent("overlay.endpoints_reassigned")
		outcome = errOtherNode
	case reply.Peer.Node == o.self.Node:
		outcome = errSelfDial
	case reply.IsFull:
		outcome = errPeerFull
	}
	o.problems.remove(l.endpoint)
	l.reportDialResult(reply, outcome)
	if outcome != nil || l.purpose == purposeProbe {
		o.closeLink(l, nil)
	} else {
		o.establishLink(l, reply)
	}
	return nil
}

func (o *Overlay) checkCompatibility(remote *hello) error {
	if err := cmp.Or(checkVersion(remote.Peer.Name, remote.Peer.MaxVersion, o.state.Version()), checkVersion(o.self.Name, o.self.MaxVersion, remote.MinVersion)); err != nil {
		return err
	}
	if !o.state.Block().Equal(remote.Block) {
		return fmt.Errorf("host %q is configured with [%.200s], but host %q with [%.200s]; correct --cidr, --gateway and --exclude",
			o.self.Name, o.state.Block(), remote.Peer.Name, remote.Block)
	}
	return cmp.Or(o.checkJoiners(remote), o.checkCluster(remote.Peer.Name, remote.Cluster))
}

func (o *Overlay) checkCluster(peerName string, peerCluster replica.ClusterID) error {
	if cluster := cmp.Or(o.getCluster(), o.clusters.expected); cluster != 0 && peerCluster != 0 && cluster != peerCluster {
		return fmt.Errorf("host %q belongs to cluster %s, but host %q to cluster %s; correct --join or --cluster-id, or run `ringlet reset` on the host that is in the wrong cluster",
			o.self.Name, cluster, peerName, peerCluster)
	}
	return nil
}

// refuseForeignLinks runs when the host joins a cluster. Until then it could link to hosts of any.
func (o *Overlay) refuseForeignLinks() {
	for _, l := range o.links.listAll() {
		if err := o.checkCluster(l.peer.Name, l.peerCluster); err != nil {
			o.refuseLink(l, err)
		}
	}
}

// checkCapacity limits inbound gossip links. A full host redirects a link of
// purposeSeed to one of the hosts that occupy its capacity, so these links form
// a tree of logarithmic depth below each seed.
func (o *Overlay) checkCapacity(request *hello) (isFull bool, redirect string) {
	if request.IsStanding {
		return o.standing.isFull(), ""
	}
	if !request.Purpose.isGossip() || o.links.findGossipLink(request.Peer.Node) != nil {
		return false, ""
	}
	limit := maxInboundJoinerCount
	if request.Purpose == purposeMember {
		limit = maxInboundMemberCount
	}
	accepted := filterLinks(o.links.gossip, func(l *link) bool { return l.isInbound && l.purpose == request.Purpose })
	if len(accepted) < limit {
		return false, ""
	}
	o.countEvent("overlay.links_over_capacity")
	if request.Purpose == purposeSeed {
		redirect = accepted[o.environment.Random.IntN(len(accepted))].endpoint
	}
	return true, redirect
}

func (o *Overlay) establishLink(l *link, remote *hello) {
	l.isEstablished, l.establishedAt = true, o.environment.Now()
	l.peer, l.peerCluster = remote.Peer, remote.Cluster
	if l.purpose.isGossip() {
		o.addGossipLink(l)
	} else if l.purpose == purposeStanding {
		o.standing.addLink(l)
	} else if l.isInbound {
		o.addDirectLink(l)
	}
	o.reportLinkChange(l)
}

func (o *Overlay) addGossipLink(l *link) {
	if existing := o.links.findGossipLink(l.peer.Node); existing != nil {
		o.countEvent("overlay.duplicate_links")
		if l.openedAt-existing.establishedAt < simultaneousDialWindow && o.isPreferred(existing, l) {
			o.releaseLink(l)
			return
		}
		o.releaseLink(existing)
	}
	if len(o.links.gossip) == maxGossipLinkCount {
		o.countEvent("overlay.links_over_capacity")
		o.releaseLink(l)
		return
	}
	o.startPushing(l)
	o.links.setGossipLinks(append(slices.Clone(o.links.gossip), l))
	o.scheduleMaintenance()
}

// isPreferred chooses between two links to one peer, identically on both sides.
func (o *Overlay) isPreferred(l, other *link) bool {
	if l.isInbound == other.isInbound {
		return l.dialID < other.dialID
	}
	return l.isInbound == (l.peer.Node < o.self.Node)
}
