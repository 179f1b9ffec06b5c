package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	// maxGossipLinkCount limits the links that a host pushes to. The topology needs far fewer.
	maxGossipLinkCount = 256
	// maxInboundMemberCount limits the inbound links of purposeMember, and
	// maxInboundJoinerCount those of purposeJoiner and of purposeSeed, each.
	maxInboundMemberCount = 32
	maxInboundJoinerCount = 7
	// reservedLocalCount of the links of purposeSeed are for the host's own site.
	reservedLocalCount = 2
	// maxInboundSpokeCount replaces either limit for a host that may reach no other site.
	maxInboundSpokeCount = 128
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

// handshaker exchanges hellos, and decides whether a link is established.
type handshaker struct {
	*localHost
	links        *linkTable
	problems     *problemLog
	direct       *directLinks
	seeds        *seedLinks
	clusters     *clusterGuard
	incarnations *incarnationGuard
	// handleEstablished runs after a link has entered the table.
	handleEstablished func(l *link)
}

func (h *handshaker) sendDialerHello(l *link) {
	request := h.buildHello()
	request.Purpose, request.ExpectedNode, request.DialID, request.RedirectKey = l.purpose, l.peer.Node, l.dialID, l.redirectKey
	request.HasFailedRedirect, request.RefusesSpokeRedirect, request.IsUnsynced = l.hasFailedRedirect, l.refusesSpokeRedirect, l.isUnsynced
	if l.purpose == purposeStanding {
		request.Purpose, request.IsStanding = purposeDirect, true
	}
	l.announcedCluster = request.Cluster
	h.links.sendFrame(l, encodeFrame(frameHello, request))
}

func (h *handshaker) handleHello(l *link, remote *hello) error {
	if err := remote.checkFields(); err != nil {
		return err
	}
	h.clusters.recordForeignCluster(remote)
	if h.getCluster() == 0 {
		h.clusters.recordExistingCluster(remote, h.checkCompatibility(remote))
	}
	if l.isInbound {
		return h.acceptLink(l, remote)
	}
	return h.completeDial(l, remote)
}

func (h *hello) checkFields() error {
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
func (h *handshaker) acceptLink(l *link, request *hello) error {
	l.endpoint, l.dialID, l.hasFailedRedirect = request.Peer.Endpoint, request.DialID, request.HasFailedRedirect
	l.refusesSpokeRedirect = request.RefusesSpokeRedirect
	if err := checkVersion(request.Peer.Name, request.Peer.MaxVersion, h.state.Version()); err != nil {
		return err
	}
	if h.incarnations.holdSecondIncarnation(l, request) {
		return nil
	}
	reply := h.buildHello()
	reply.IsFull, reply.Redirect = h.checkCapacity(l, request)
	l.announcedCluster = reply.Cluster
	// A rebooted member may be looking for its original, which must answer even if its disk has failed. The reply promises nothing.
	l.isUnsynced = request.Purpose == purposeProbe && request.Cluster != 0 && !request.Boot.IsConfirmed()
	l.isUnsynced = l.isUnsynced || request.IsUnsynced
	h.links.sendFrame(l, encodeFrame(frameHello, reply))
	if err := h.checkCompatibility(request); err != nil {
		return err
	}
	if request.Purpose < purposeMember || request.Purpose > purposeProbe {
		return fmt.Errorf("unknown link purpose %d", request.Purpose)
	}
	if request.Peer.Node != h.self.Node {
		h.countEvent("overlay.dials_received")
	}
	isMisdirected := request.Peer.Node == h.self.Node || (request.ExpectedNode != 0 && request.ExpectedNode != h.self.Node)
	if isMisdirected || reply.IsFull || request.Purpose == purposeProbe {
		h.links.closeLink(l, nil)
		h.seeds.joinOnContact(request)
		return nil
	}
	if l.purpose = request.Purpose; request.IsStanding {
		l.purpose = purposeStanding
	}
	h.establishLink(l, request)
	if l.purpose.isGossip() {
		h.probeNewEndpoint(request.Peer)
	}
	return nil
}

// probeNewEndpoint shows a member whose row has another endpoint that peers can dial its current one.
func (h *handshaker) probeNewEndpoint(peer messaging.Peer) {
	if member := findMember(h.state.ListPeerEpochs(), peer.Node); member != nil && member.Endpoint != peer.Endpoint {
		h.links.dialLink(peer.Endpoint, peer.Node, purposeProbe, nil)
	}
}

func (h *handshaker) completeDial(l *link, reply *hello) error {
	if err := h.checkCompatibility(reply); err != nil {
		l.reportDialResult(reply, refusalError{err})
		return err
	}
	var outcome error
	switch {
	case h.incarnations.detectClone(reply):
		outcome = errSuperseded
	case l.peer.Node != 0 && l.peer.Node != reply.Peer.Node:
		h.countEvent("overlay.endpoints_reassigned")
		outcome = errOtherNode
	case reply.Peer.Node == h.self.Node:
		outcome = errSelfDial
	case reply.IsFull:
		outcome = errPeerFull
	}
	h.problems.removeEntry(l.endpoint)
	l.reportDialResult(reply, outcome)
	if outcome != nil || l.purpose == purposeProbe || l.isClosed {
		h.links.closeLink(l, nil)
	} else {
		h.establishLink(l, reply)
	}
	return nil
}

func (h *handshaker) checkCompatibility(remote *hello) error {
	if err := cmp.Or(checkVersion(remote.Peer.Name, remote.Peer.MaxVersion, h.state.Version()), checkVersion(h.self.Name, h.self.MaxVersion, remote.MinVersion)); err != nil {
		return err
	}
	if !h.state.Block().Equal(remote.Block) {
		return fmt.Errorf("host %q is configured with [%.200s], but host %q with [%.200s]; correct --cidr, --gateway and --exclude",
			h.self.Name, h.state.Block(), remote.Peer.Name, remote.Block)
	}
	return h.checkCluster(remote.Peer.Name, remote.Cluster)
}

// checkCapacity limits inbound gossip links. A full host redirects a link of
// purposeSeed to one of the hosts that occupy its capacity, so these links form
// a tree of logarithmic depth below each seed.
func (h *handshaker) checkCapacity(l *link, request *hello) (isFull bool, redirect string) {
	if request.IsStanding {
		return len(filterLinks(h.links.standing, func(l *link) bool { return l.isInbound })) >= maxInboundStandingCount, ""
	}
	if !request.Purpose.isGossip() || h.links.findGossipLink(request.Peer.Node) != nil {
		return false, ""
	}
	accepted := filterLinks(h.links.gossip, func(l *link) bool { return l.isInbound && l.purpose == request.Purpose })
	switch request.Purpose {
	case purposeMember:
		isFull = h.isFullOfMembers(request, accepted)
	case purposeJoiner:
		isFull = len(accepted) >= maxInboundJoinerCount
	default:
		if h.needsSpokeRedirect(l, request.Peer, request.Cluster != 0) && len(accepted) < maxInboundSpokeCount {
			redirect = h.links.selectSpokeRedirect(request.Peer)
		} else {
			redirect = h.selectRedirect(request, accepted)
		}
		isFull = redirect != ""
	}
	if isFull {
		h.countEvent("overlay.links_over_capacity")
	}
	return isFull, redirect
}

// isFullOfMembers limits the uplinks of spokes separately, so that they displace no other link.
func (h *handshaker) isFullOfMembers(request *hello, accepted []*link) bool {
	isUplink := func(peer messaging.Peer) bool {
		return h.getLayout().IsHub(h.self.Site) && !h.getLayout().IsHub(peer.Site)
	}
	count := len(filterLinks(accepted, func(l *link) bool { return isUplink(l.peer) == isUplink(request.Peer) }))
	if isUplink(request.Peer) {
		return count >= maxInboundSpokeCount
	}
	return count >= maxInboundMemberCount
}

// selectRedirect returns the endpoint of one of the accepted links, or "" if the host accepts the request.
// It prefers the dialer's site. Once a dialer has reported a failed redirect, other sites than
// that and the host's own may be spokes, so the host rather exceeds maxInboundJoinerCount.
func (h *handshaker) selectRedirect(request *hello, accepted []*link) string {
	listInSite := func(site string) []*link {
		return filterLinks(accepted, func(l *link) bool { return l.peer.Site == site })
	}
	local := listInSite(h.self.Site)
	reservedCount := max(0, reservedLocalCount-len(local))
	if request.Peer.Site == h.self.Site {
		if reservedCount > 0 || len(accepted) < maxInboundJoinerCount {
			return ""
		}
	} else if len(accepted)+reservedCount < maxInboundJoinerCount {
		return ""
	}
	mayHaveSpokes := request.HasFailedRedirect || slices.ContainsFunc(accepted, func(l *link) bool { return l.hasFailedRedirect })
	candidates := listInSite(request.Peer.Site)
	switch {
	case len(candidates) > 0:
	case mayHaveSpokes && len(accepted) < maxInboundMemberCount:
		return ""
	case mayHaveSpokes && len(local) > 0:
		candidates = local
	case mayHaveSpokes && len(accepted) < maxInboundSpokeCount:
		return ""
	default:
		candidates = accepted
	}
	key := cmp.Or(request.RedirectKey, h.environment.Random.Uint64())
	computeRank := func(l *link) uint64 { return computePosition(l.peer.Node^hostid.Node(key), 0) }
	return slices.MinFunc(candidates, func(a, b *link) int { return cmp.Compare(computeRank(a), computeRank(b)) }).endpoint
}

func (h *handshaker) establishLink(l *link, remote *hello) {
	l.isEstablished, l.establishedAt = true, h.environment.Now()
	l.peer, l.peerCluster, l.peerMemberCount = remote.Peer, remote.Cluster, int(remote.MemberCount)
	switch {
	case l.purpose.isGossip():
		h.recordPeerBoot(remote)
		h.addGossipLink(l)
	case l.purpose == purposeStanding:
		h.links.standing = slices.Concat([]*link{l}, h.links.standing)
		h.handleEstablished(l)
	default:
		if l.isInbound {
			h.direct.addDirectLink(l)
		}
		h.handleEstablished(l)
	}
}

func (h *handshaker) addGossipLink(l *link) {
	if existing := h.links.findGossipLink(l.peer.Node); existing != nil {
		h.countEvent("overlay.duplicate_links")
		if l.openedAt-existing.establishedAt < simultaneousDialWindow && h.isPreferred(existing, l) {
			h.links.releaseLink(l)
			return
		}
		h.links.releaseLink(existing)
	}
	if len(h.links.gossip) == maxGossipLinkCount {
		h.countEvent("overlay.links_over_capacity")
		h.links.releaseLink(l)
		return
	}
	h.links.setGossipLinks(append(slices.Clone(h.links.gossip), l))
	h.handleEstablished(l)
}

// isPreferred chooses between two links to one peer, identically on both sides.
func (h *handshaker) isPreferred(l, other *link) bool {
	if l.isInbound == other.isInbound {
		return l.dialID < other.dialID
	}
	return l.isInbound == (l.peer.Node < h.self.Node)
}
