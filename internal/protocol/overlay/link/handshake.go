package link

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/expiring"
)

const (
	// MaxGossipLinkCount limits the links that a host pushes to. The topology needs far fewer.
	MaxGossipLinkCount = 256
	// maxInboundMemberCount limits the inbound links of PurposeMember, and
	// MaxInboundJoinerCount those of PurposeJoiner and of PurposeSeed, each.
	maxInboundMemberCount = 32
	MaxInboundJoinerCount = 7
	// reservedLocalCount of the links of PurposeSeed are for the host's own site.
	reservedLocalCount = 2
	// maxInboundSpokeCount replaces either limit for a host that may reach no other site.
	maxInboundSpokeCount = 128
	// maxInboundStandingCount limits the inbound links of PurposeStanding.
	maxInboundStandingCount = 4 * messaging.MaxStandingLinkCount
	// MaxPeerFieldBytes limits each text field of a hello.
	MaxPeerFieldBytes = 1024
	// simultaneousDialWindow is the age up to which a link competes with a second
	// link to the same peer. An older one is replaced: the peer would not have
	// dialed if that link still worked.
	simultaneousDialWindow = time.Second
)

// Outcomes of a handshake that are no refusal.
var (
	ErrSelfDial  = errors.New("the endpoint belongs to this host")
	ErrOtherNode = errors.New("the endpoint belongs to another host than expected")
	ErrPeerFull  = errors.New("the peer has no capacity for another link")
)

// SeedPolicy is what a handshake needs of the topology.
type SeedPolicy interface {
	// JoinOnContact receives the hello of a compatible dialer whose dial opens no link.
	JoinOnContact(request *Hello)
	// NeedsSpokeRedirect reports whether SelectSpokeRedirect decides on a link of PurposeSeed from peer.
	NeedsSpokeRedirect(l *Link, peer messaging.Peer, hasCluster bool) bool
	// SelectSpokeRedirect returns the endpoint that peer has to dial instead, or "".
	SelectSpokeRedirect(peer messaging.Peer) string
	// SelectSiteRedirect returns the member that supplies the state of peer instead of this host, or nil.
	SelectSiteRedirect(peer messaging.Peer) *epoch.Member
	// FindFirstVoter returns the voter that peer will ask for its admission to the domain of supplier, or nil.
	FindFirstVoter(peer messaging.Peer, supplier *epoch.Member) *epoch.Member
}

// Handshaker exchanges hellos, and decides whether a link is established.
type Handshaker struct {
	*Host
	links        *Table
	problems     *ProblemLog
	seeds        SeedPolicy
	Clusters     *ClusterGuard
	Incarnations *IncarnationGuard
	// refused holds the hosts of this cluster whose hello has led to a refusal within HandshakeTimeout.
	refused expiring.Cache[hostid.Node, bool]
}

// NewHandshaker registers the handlers of the incarnation challenges with network.
func NewHandshaker(links *Table, network messaging.Network, seeds SeedPolicy) *Handshaker {
	host := links.Host
	h := &Handshaker{Host: host, links: links, problems: links.Problems, seeds: seeds, Clusters: &ClusterGuard{Host: host}}
	h.refused = expiring.NewCache[hostid.Node, bool](host.Environment, HandshakeTimeout)
	h.Incarnations = &IncarnationGuard{Host: host, links: links, network: network, acceptLink: h.acceptLink}
	messaging.Register(network, messaging.KindChallenge, h.Incarnations.handleChallenge)
	messaging.Register(network, messaging.KindChallengeAnswer, h.Incarnations.handleChallengeAnswer)
	return h
}

// SendDialerHello starts the handshake of a dial that is up.
func (h *Handshaker) SendDialerHello(l *Link) {
	request := h.buildHello()
	request.Purpose, request.ExpectedNode, request.DialID, request.RedirectKey = l.Purpose, l.Peer.Node, l.dialID, l.RedirectKey
	request.HasFailedRedirect, request.RefusesSpokeRedirect, request.IsUnsynced = l.HasFailedRedirect, l.RefusesSpokeRedirect, l.IsUnsynced
	request.AcceptsSiteRedirect = l.AcceptsSiteRedirect
	if l.Purpose == PurposeStanding {
		request.Purpose, request.IsStanding = PurposeDirect, true
	}
	l.AnnouncedCluster = request.Cluster
	h.links.SendFrame(l, EncodeFrame(FrameHello, request))
}

// HandleHello continues the handshake of l. An error refuses the link.
func (h *Handshaker) HandleHello(l *Link, remote *Hello) error {
	if err := remote.checkFields(); err != nil {
		return err
	}
	h.Clusters.recordForeignCluster(remote)
	if h.GetCluster() == 0 {
		h.Clusters.recordExistingCluster(remote, h.checkCompatibility(remote))
	}
	continueHandshake := h.completeDial
	if l.IsInbound {
		continueHandshake = h.acceptLink
	}
	err := continueHandshake(l, remote)
	if err != nil && remote.Cluster == h.GetCluster() {
		h.refused.PutEntry(remote.Peer.Node, true)
	}
	return err
}

// ListRefused returns, in any order, the hosts of this cluster that run but get no link, as after a missed upgrade.
func (h *Handshaker) ListRefused() []hostid.Node { return h.refused.ListKeys() }

func (h *Hello) checkFields() error {
	fieldBytes := max(len(h.Peer.Name), len(h.Peer.Site), len(h.Peer.Endpoint), len(h.Peer.MachineID), len(h.Redirect), len(h.VoterEndpoint))
	switch {
	case h.Peer.Node == 0:
		return errors.New("the hello has no node ID")
	case fieldBytes > MaxPeerFieldBytes:
		return fmt.Errorf("a hello field of %d bytes exceeds the limit of %d", fieldBytes, MaxPeerFieldBytes)
	case len(h.Block.Reserved) > 2*block.MaxExclusionCount:
		return fmt.Errorf("the hello's %d reserved spans exceed the limit of %d", len(h.Block.Reserved), 2*block.MaxExclusionCount)
	}
	return nil
}

// acceptLink replies with a hello, so that the dialer can state the reason for a
// refusal from its own point of view. An older daemon gets only the reason.
func (h *Handshaker) acceptLink(l *Link, request *Hello) error {
	l.endpoint, l.dialID, l.HasFailedRedirect = request.Peer.Endpoint, request.DialID, request.HasFailedRedirect
	l.RefusesSpokeRedirect = request.RefusesSpokeRedirect
	if h.Incarnations.supersedeOldDisk(l, request) {
		return nil
	}
	if err := checkVersion(request.Peer.Name, request.Peer.MaxVersion, h.State.Version()); err != nil {
		return err
	}
	if h.Incarnations.holdSecondIncarnation(l, request) {
		return nil
	}
	reply := h.buildHello()
	if member := h.selectSiteRedirect(request); member != nil {
		reply.IsFull, reply.Redirect, reply.RedirectNode = true, member.Endpoint, member.ID.Node
		if voter := h.seeds.FindFirstVoter(request.Peer, member); voter != nil {
			reply.VoterEndpoint, reply.VoterNode = voter.Endpoint, voter.ID.Node
		}
	} else {
		reply.IsFull, reply.Redirect = h.checkCapacity(l, request)
	}
	l.AnnouncedCluster = reply.Cluster
	// A rebooted member may be looking for its original, which must answer even if its disk has failed. The reply promises nothing.
	l.IsUnsynced = request.Purpose == PurposeProbe && request.Cluster != 0 && !request.Boot.IsConfirmed()
	l.IsUnsynced = l.IsUnsynced || request.IsUnsynced
	h.links.SendFrame(l, EncodeFrame(FrameHello, reply))
	if err := h.checkCompatibility(request); err != nil {
		return err
	}
	if request.Purpose < PurposeMember || request.Purpose > PurposeProbe {
		return fmt.Errorf("unknown link purpose %d", request.Purpose)
	}
	if request.Peer.Node != h.Self.Node {
		h.CountEvent("overlay.dials_received")
	}
	isMisdirected := request.Peer.Node == h.Self.Node || (request.ExpectedNode != 0 && request.ExpectedNode != h.Self.Node)
	if isMisdirected || reply.IsFull || request.Purpose == PurposeProbe {
		h.links.CloseLink(l, nil)
		h.seeds.JoinOnContact(request)
		return nil
	}
	if l.Purpose = request.Purpose; request.IsStanding {
		l.Purpose = PurposeStanding
	}
	h.establishLink(l, request)
	if l.Purpose.IsGossip() {
		h.probeNewEndpoint(request.Peer)
	}
	return nil
}

// probeNewEndpoint shows a member whose row has another endpoint that peers can dial its current one.
func (h *Handshaker) probeNewEndpoint(peer messaging.Peer) {
	if member := FindMember(h.State.ListPeerEpochs(), peer.Node); member != nil && member.Endpoint != peer.Endpoint {
		h.links.DialLink(peer.Endpoint, peer.Node, PurposeProbe, nil)
	}
}

func (h *Handshaker) completeDial(l *Link, reply *Hello) error {
	if err := h.checkCompatibility(reply); err != nil {
		l.reportDialResult(reply, refusalError{err})
		return err
	}
	var outcome error
	switch {
	case h.Incarnations.detectClone(reply):
		outcome = errSuperseded
	case l.Peer.Node != 0 && l.Peer.Node != reply.Peer.Node:
		h.CountEvent("overlay.endpoints_reassigned")
		outcome = ErrOtherNode
	case reply.Peer.Node == h.Self.Node:
		outcome = ErrSelfDial
	case reply.IsFull:
		outcome = ErrPeerFull
	}
	h.problems.RemoveEntry(l.endpoint)
	l.reportDialResult(reply, outcome)
	if outcome != nil || l.Purpose == PurposeProbe || l.IsClosed {
		h.links.CloseLink(l, nil)
	} else {
		h.establishLink(l, reply)
	}
	return nil
}

func (h *Handshaker) checkCompatibility(remote *Hello) error {
	if err := cmp.Or(checkVersion(remote.Peer.Name, remote.Peer.MaxVersion, h.State.Version()), checkVersion(h.Self.Name, h.Self.MaxVersion, remote.MinVersion)); err != nil {
		return err
	}
	if !h.State.Block().Equal(remote.Block) {
		return fmt.Errorf("host %q is configured with [%.200s], but host %q with [%.200s]; correct --cidr, --gateway and --exclude",
			h.Self.Name, h.State.Block(), remote.Peer.Name, remote.Block)
	}
	return h.CheckCluster(remote.Peer.Name, remote.Cluster)
}

func (h *Handshaker) selectSiteRedirect(request *Hello) *epoch.Member {
	if !request.AcceptsSiteRedirect || h.links.FindGossipLink(request.Peer.Node) != nil {
		return nil
	}
	return h.seeds.SelectSiteRedirect(request.Peer)
}

// checkCapacity limits inbound gossip links. A full host redirects a link of
// PurposeSeed to one of the hosts that occupy its capacity, so these links form
// a tree of logarithmic depth below each seed.
func (h *Handshaker) checkCapacity(l *Link, request *Hello) (isFull bool, redirect string) {
	if request.IsStanding {
		return len(Filter(h.links.Standing, func(l *Link) bool { return l.IsInbound })) >= maxInboundStandingCount, ""
	}
	if !request.Purpose.IsGossip() || h.links.FindGossipLink(request.Peer.Node) != nil {
		return false, ""
	}
	accepted := Filter(h.links.Gossip, func(l *Link) bool { return l.IsInbound && l.Purpose == request.Purpose })
	switch request.Purpose {
	case PurposeMember:
		isFull = h.isFullOfMembers(request, accepted)
	case PurposeJoiner:
		isFull = len(accepted) >= MaxInboundJoinerCount
	default:
		if h.seeds.NeedsSpokeRedirect(l, request.Peer, request.Cluster != 0) && len(accepted) < maxInboundSpokeCount {
			redirect = h.seeds.SelectSpokeRedirect(request.Peer)
		} else {
			redirect = h.selectRedirect(request, accepted)
		}
		isFull = redirect != ""
	}
	if isFull {
		h.CountEvent("overlay.links_over_capacity")
	}
	return isFull, redirect
}

// isFullOfMembers limits the uplinks of spokes separately, so that they displace no other link.
func (h *Handshaker) isFullOfMembers(request *Hello, accepted []*Link) bool {
	isUplink := func(peer messaging.Peer) bool {
		return h.GetLayout().IsHub(h.Self.Site) && !h.GetLayout().IsHub(peer.Site)
	}
	count := len(Filter(accepted, func(l *Link) bool { return isUplink(l.Peer) == isUplink(request.Peer) }))
	if isUplink(request.Peer) {
		return count >= maxInboundSpokeCount
	}
	return count >= maxInboundMemberCount
}

// selectRedirect returns the endpoint of one of the accepted links, or "" if the host accepts the request.
// It prefers the dialer's site. Once a dialer has reported a failed redirect, other sites than
// that and the host's own may be spokes, so the host rather exceeds MaxInboundJoinerCount.
func (h *Handshaker) selectRedirect(request *Hello, accepted []*Link) string {
	listInSite := func(site string) []*Link {
		return Filter(accepted, func(l *Link) bool { return l.Peer.Site == site })
	}
	local := listInSite(h.Self.Site)
	reservedCount := max(0, reservedLocalCount-len(local))
	if request.Peer.Site == h.Self.Site {
		if reservedCount > 0 || len(accepted) < MaxInboundJoinerCount {
			return ""
		}
	} else if len(accepted)+reservedCount < MaxInboundJoinerCount {
		return ""
	}
	mayHaveSpokes := request.HasFailedRedirect || slices.ContainsFunc(accepted, func(l *Link) bool { return l.HasFailedRedirect })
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
	key := cmp.Or(request.RedirectKey, h.Environment.Random.Uint64())
	computeRank := func(l *Link) uint64 { return HashNode(l.Peer.Node^hostid.Node(key), 0) }
	return slices.MinFunc(candidates, func(a, b *Link) int { return cmp.Compare(computeRank(a), computeRank(b)) }).endpoint
}

func (h *Handshaker) establishLink(l *Link, remote *Hello) {
	l.IsEstablished, l.EstablishedAt = true, h.Environment.Now()
	l.Peer, l.PeerCluster, l.peerMemberCount = remote.Peer, remote.Cluster, int(remote.MemberCount)
	l.IsPeerConfirmed = remote.Boot.IsConfirmed()
	switch {
	case l.Purpose.IsGossip():
		h.recordPeerBoot(remote)
		h.addGossipLink(l)
	case l.Purpose == PurposeStanding:
		h.links.Standing = slices.Concat([]*Link{l}, h.links.Standing)
		h.links.events.HandleEstablished(l)
	default:
		if l.IsInbound {
			h.links.AddDirectLink(l)
		}
		h.links.events.HandleEstablished(l)
	}
}

func (h *Handshaker) addGossipLink(l *Link) {
	if existing := h.links.FindGossipLink(l.Peer.Node); existing != nil {
		h.CountEvent("overlay.duplicate_links")
		if l.OpenedAt-existing.EstablishedAt < simultaneousDialWindow && h.isPreferred(existing, l) {
			h.links.ReleaseLink(l)
			return
		}
		h.links.replaceLink(existing, l)
	}
	if len(h.links.Gossip) == MaxGossipLinkCount {
		h.CountEvent("overlay.links_over_capacity")
		h.links.ReleaseLink(l)
		return
	}
	h.links.setGossipLinks(append(slices.Clone(h.links.Gossip), l))
	h.links.events.HandleEstablished(l)
}

// isPreferred chooses between two links to one peer, identically on both sides.
func (h *Handshaker) isPreferred(l, other *Link) bool {
	if l.IsInbound == other.IsInbound {
		return l.dialID < other.dialID
	}
	return l.IsInbound == (l.Peer.Node < h.Self.Node)
}
