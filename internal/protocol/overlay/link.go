package overlay

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

const (
	// handshakeTimeout and answerTimeout end a link whose peer sends heartbeats
	// but no frames, as when its disk hangs.
	handshakeTimeout = env.IdleTimeout
	answerTimeout    = 15 * time.Second
)

var (
	errTimeout      = errors.New("the peer accepted the connection but did not answer")
	errDialCanceled = errors.New("the dial was canceled; try again")
)

// link is one connection or dial.
type link struct {
	id        env.LinkID
	isInbound bool
	purpose   purpose
	// endpoint is the dialed endpoint, or the one that an inbound peer advertises.
	endpoint string
	// dialID is the dialer's id of the link.
	dialID env.LinkID
	// peer has only the expected Node, if any, before the handshake.
	peer        messaging.Peer
	peerCluster replica.ClusterID
	// handleDialResult is called once, when an outbound handshake succeeds or fails.
	handleDialResult func(reply *hello, err error)

	// The stages of a link, in order. Only a dial has the first.
	isAccepted, isUp, isEstablished, isClosed bool
	openedAt, establishedAt                   time.Duration
	// usedAt is when a direct link last carried a message.
	usedAt time.Duration
	// closeAt is when a surplus gossip link closes.
	isSurplus bool
	closeAt   time.Duration

	// isUnsynced marks the link of one SendUnsynced call, whose frames ignore the log's barrier.
	isUnsynced   bool
	sentPreamble preamble
	// receivedPreamble is nil once it is stored.
	receivedPreamble *preamble
	// unsent holds the messages that wait for a direct link to connect.
	unsent messageQueue
	pushState
	pullState
}

// linkTable indexes the open links. Its slices are replaced, never modified, so
// a loop over one may close links.
type linkTable struct {
	byID map[env.LinkID]*link
	// gossip holds the established gossip links, one per peer, sorted by Node.
	gossip    []*link
	neighbors []messaging.Peer
	// direct holds the on-demand links, dials included.
	direct []*link
	expiry *env.Task
}

func (t *linkTable) findGossipLink(node hostid.Node) *link { return findLink(t.gossip, node) }

func findLink(links []*link, node hostid.Node) *link {
	for _, candidate := range links {
		if candidate.peer.Node == node {
			return candidate
		}
	}
	return nil
}

func filterLinks(links []*link, isIncluded func(*link) bool) []*link {
	return slices.DeleteFunc(slices.Clone(links), func(candidate *link) bool { return !isIncluded(candidate) })
}

func (t *linkTable) setGossipLinks(links []*link) {
	slices.SortFunc(links, func(a, b *link) int { return cmp.Compare(a.peer.Node, b.peer.Node) })
	t.gossip = links
	t.neighbors = make([]messaging.Peer, len(links))
	for index, current := range links {
		t.neighbors[index] = current.peer
	}
}

// listAll returns every link, sorted by id.
func (t *linkTable) listAll() []*link {
	return slices.SortedFunc(maps.Values(t.byID), func(a, b *link) int { return cmp.Compare(a.id, b.id) })
}

// dialLink connects to endpoint, where it expects node, or any host if node is 0.
func (o *Overlay) dialLink(endpoint string, node hostid.Node, reason purpose, handleResult func(*hello, error)) *link {
	o.countEvent("overlay.dials")
	id := o.transport.Dial(endpoint)
	dialed := &link{id: id, dialID: id, purpose: reason, endpoint: endpoint, peer: messaging.Peer{Node: node}, handleDialResult: handleResult}
	o.addLink(dialed)
	return dialed
}

func (o *Overlay) addLink(l *link) {
	l.openedAt = o.environment.Now()
	l.usedAt = l.openedAt
	o.links.byID[l.id] = l
	o.links.expiry.ScheduleWithin(handshakeTimeout)
}

func (l *link) reportDialResult(reply *hello, err error) {
	if handle := l.handleDialResult; handle != nil {
		l.handleDialResult = nil
		handle(reply, err)
	}
}

func (o *Overlay) sendFrame(l *link, frame []byte) {
	var barrier uint64
	if !l.isUnsynced {
		barrier = o.environment.Log.Barrier()
	}
	if l.isClosed {
		return
	}
	if current := buildPreamble(o.state); current != l.sentPreamble && frame[0] != frameHello && frame[0] != frameClose && !l.isUnsynced {
		l.sentPreamble = current
		o.transport.Send(l.id, encodeFrame(framePreamble, current), barrier)
	}
	o.transport.Send(l.id, frame, barrier)
}

// HandleDialAccepted implements env.DialHandler.
func (o *Overlay) HandleDialAccepted(id env.LinkID) {
	if l := o.links.byID[id]; l != nil {
		l.isAccepted = true
	}
}

// countSlowHandshakes returns the number of accepted dials that are still in
// progress after hedgeDelay. It is the congestion signal that limits further dials.
func (o *Overlay) countSlowHandshakes() int {
	count, now := 0, o.environment.Now()
	for _, l := range o.links.byID {
		if l.isAccepted && !l.isEstablished && now >= l.openedAt+hedgeDelay {
			count++
		}
	}
	return count
}

// HandleLinkUp implements env.LinkHandler.
func (o *Overlay) HandleLinkUp(id env.LinkID, inbound bool) {
	if inbound {
		o.addLink(&link{id: id, isInbound: true, isUp: true})
	} else if l := o.links.byID[id]; l != nil {
		l.isUp = true
		o.sendDialerHello(l)
		o.sendUnsent(l)
		if l.isUnsynced {
			o.releaseLink(l)
		}
	}
}

// HandleLinkDown implements env.LinkHandler.
func (o *Overlay) HandleLinkDown(id env.LinkID, cause error) {
	if l := o.links.byID[id]; l != nil {
		o.removeLink(l, fmt.Errorf("connection failed: %w", cause))
	}
}

// HandleFrame implements env.LinkHandler.
func (o *Overlay) HandleFrame(id env.LinkID, frame []byte) {
	if l := o.links.byID[id]; l != nil {
		if err := o.dispatchFrame(l, frame); err != nil {
			o.countEvent("overlay.frames_rejected")
			o.refuseLink(l, err)
		}
	}
}

func (o *Overlay) dispatchFrame(l *link, frame []byte) error {
	if len(frame) == 0 {
		return errors.New("empty frame")
	}
	kind, body := frame[0], frame[1:]
	if kind != frameClose && l.isEstablished == (kind == frameHello) {
		return fmt.Errorf("unexpected frame type %d: a link starts with exactly one hello", kind)
	}
	if err := l.storePreamble(o.state); err != nil {
		return err
	}
	switch kind {
	case framePreamble:
		return decodeAndHandle(l, body, o.handlePreamble)
	case frameHello:
		return decodeAndHandle(l, body, o.handleHello)
	case frameClose:
		return decodeAndHandle(l, body, o.handleCloseNotice)
	case frameSummary:
		return decodeAndHandle(l, body, o.handleSummary)
	case framePush:
		return decodeAndHandle(l, body, o.handlePush)
	case frameQuery:
		return decodeAndHandle(l, body, o.handleQuery)
	case frameAnswer:
		return decodeAndHandle(l, body, o.handleAnswer)
	case frameMessage:
		return decodeAndHandle(l, body, o.handleMessage)
	default:
		return fmt.Errorf("unknown frame type %d", kind)
	}
}

func decodeAndHandle[Body any](l *link, data []byte, handle func(*link, *Body) error) error {
	var body Body
	if err := codec.Decode(data, &body); err != nil {
		return err
	}
	return handle(l, &body)
}

func (o *Overlay) handleCloseNotice(l *link, notice *closeNotice) error {
	var cause error
	if notice.Error != "" {
		cause = refusalError{fmt.Errorf("the peer closed the link and reported %.512q", notice.Error)}
		o.recordProblem(l.endpoint, cause)
	} else if !l.isEstablished {
		cause = errDialCanceled
	}
	o.closeLink(l, cause)
	return nil
}

// CloseLinks implements messaging.Network.
func (o *Overlay) CloseLinks(keep func(messaging.Peer) bool) {
	for _, l := range o.links.listAll() {
		if !l.isEstablished || !keep(l.peer) {
			o.cancelLink(l)
		}
	}
}

// cancelLink is releaseLink for a link whose dialer may wait for its result.
func (o *Overlay) cancelLink(l *link) {
	o.releaseLink(l)
	o.environment.Post(func() { l.reportDialResult(nil, errDialCanceled) })
}

// releaseLink closes a link that is no longer needed. Neither side sees a failure.
func (o *Overlay) releaseLink(l *link) {
	if l.isUp {
		o.sendFrame(l, encodeFrame(frameClose, closeNotice{}))
	}
	o.closeLink(l, nil)
}

// refuseLink closes a link and reports the reason on both sides.
func (o *Overlay) refuseLink(l *link, reason error) {
	o.sendFrame(l, encodeFrame(frameClose, closeNotice{Error: reason.Error()}))
	o.recordProblem(l.endpoint, refusalError{reason})
	o.closeLink(l, refusalError{reason})
}

func (o *Overlay) closeLink(l *link, cause error) {
	if !l.isClosed {
		o.transport.Close(l.id)
		o.removeLink(l, cause)
	}
}

// removeLink forgets a link that has ended. cause is nil if it ended on purpose.
func (o *Overlay) removeLink(l *link, cause error) {
	l.isClosed = true
	delete(o.links.byID, l.id)
	isOther := func(other *link) bool { return other != l }
	o.router.takeMessages(&l.unsent)
	o.cancelPull(l)
	if l.purpose == purposeDirect {
		o.links.direct = filterLinks(o.links.direct, isOther)
	} else if slices.Contains(o.links.gossip, l) {
		o.links.setGossipLinks(filterLinks(o.links.gossip, isOther))
		o.handleNeighborLoss(l.peer.Node, cause)
	}
	o.standing.removeLink(l)
	o.reportLinkChange(l)
	if cause != nil {
		l.reportDialResult(nil, cause)
	}
}

// expireLinks ends the links whose peer does not answer, and idle direct links.
func (o *Overlay) expireLinks() {
	now := o.environment.Now()
	hasExpired := func(deadline time.Duration) bool {
		if now < deadline {
			o.links.expiry.ScheduleWithin(max(deadline-now, time.Second))
		}
		return now >= deadline
	}
	for _, l := range o.links.listAll() {
		switch {
		case !l.isEstablished && hasExpired(l.openedAt+handshakeTimeout),
			l.activePull != nil && hasExpired(l.queriedAt+answerTimeout):
			o.countEvent("overlay.links_timed_out")
			o.closeLink(l, errTimeout)
		case l.purpose == purposeDirect && hasExpired(l.usedAt+directIdleTimeout):
			o.countEvent("overlay.direct_links_expired")
			o.releaseLink(l)
		}
	}
}
