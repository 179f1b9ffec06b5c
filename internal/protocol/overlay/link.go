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
	// tableTimePerMember is the time of one row of a member table on a link of 256 kbit/s.
	tableTimePerMember = 3 * time.Millisecond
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
	// redirectKey is that of a dial's hello.
	redirectKey uint64
	// hasFailedRedirect and refusesSpokeRedirect are those of the dialer's hello.
	hasFailedRedirect, refusesSpokeRedirect bool
	// peer has only the expected Node, if any, before the handshake.
	peer        messaging.Peer
	peerCluster replica.ClusterID
	// peerMemberCount is that of the peer's hello.
	peerMemberCount int
	// suppliesSpoke means that the link has passed admitFirstQuery for a new host of a spoke.
	suppliesSpoke bool
	// handleDialResult is called once, when an outbound handshake succeeds or fails.
	handleDialResult func(reply *hello, err error)
	// handleAcceptance, if not nil, is called before a dial's handshake, and may close the link.
	handleAcceptance func()

	// The stages of a link, in order. Only a dial has the first.
	isAccepted, isUp, isEstablished, isClosed bool
	openedAt, acceptedAt, establishedAt       time.Duration
	// wasPaused means that this process was paused while the link was open.
	wasPaused bool
	// receivedAt is when the last frame arrived.
	receivedAt time.Duration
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
	treeState
	pushState
	pullState
	fetchState
	waveState
}

// linkEvents is how the linkTable calls the components above it.
type linkEvents interface {
	// handleDialUp reports that a dial can carry its hello.
	handleDialUp(l *link)
	handleLocalPause()
	handleFrame(l *link, kind frameType, body []byte) error
	// handlePlanConflict reports that l is refused with a replica.ErrPlanConflict.
	handlePlanConflict(l *link, cause error)
	// handleLinkRemoved reports the end of a link or dial. cause is nil if it ended on purpose.
	handleLinkRemoved(l *link, wasNeighbor bool, cause error)
}

// linkTable opens, indexes and closes links, and implements env.DialHandler.
// Its slices are replaced, never modified, so
// a loop over one may close links.
type linkTable struct {
	*localHost
	transport env.Transport
	problems  *problemLog
	events    linkEvents

	byID map[env.LinkID]*link
	// gossip holds the established gossip links, one per peer, sorted by Node.
	gossip    []*link
	neighbors []messaging.Peer
	// direct holds the on-demand links, dials included.
	direct []*link
	// standing holds the established standing links, newest first: a peer that dials again has lost its earlier link.
	standing []*link
	expiry   *env.Task
	dialTimeouts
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
	return slices.SortedFunc(maps.Values(t.byID), compareLinkIDs)
}

func compareLinkIDs(a, b *link) int { return cmp.Compare(a.id, b.id) }

// dialLink connects to endpoint, where it expects node, or any host if node is 0.
func (t *linkTable) dialLink(endpoint string, node hostid.Node, reason purpose, handleResult func(*hello, error)) *link {
	t.countEvent("overlay.dials")
	id := t.transport.Dial(endpoint, t.selectDialTimeout(endpoint))
	dialed := &link{id: id, dialID: id, purpose: reason, endpoint: endpoint, peer: messaging.Peer{Node: node}}
	dialed.handleDialResult = func(reply *hello, err error) {
		t.recordDialTimeout(dialed)
		if node != 0 && errors.Is(err, env.ErrUnknownKey) {
			t.problems.recordProblem(endpoint, memberKeyError{err})
		}
		if handleResult != nil {
			handleResult(reply, err)
		}
	}
	t.addLink(dialed)
	return dialed
}

func (t *linkTable) addLink(l *link) {
	l.openedAt = t.environment.Now()
	l.usedAt = l.openedAt
	t.byID[l.id] = l
	t.expiry.ScheduleWithin(handshakeTimeout)
}

func (l *link) reportDialResult(reply *hello, err error) {
	if handle := l.handleDialResult; handle != nil {
		l.handleDialResult = nil
		handle(reply, err)
	}
}

func (t *linkTable) sendFrame(l *link, frame []byte) {
	var barrier uint64
	if !l.isUnsynced {
		barrier = t.environment.Log.Barrier()
	}
	if l.isClosed {
		return
	}
	if current := buildPreamble(t.state); current != l.sentPreamble && frame[0] != frameHello && frame[0] != frameClose && !l.isUnsynced {
		l.sentPreamble = current
		t.transport.Send(l.id, encodeFrame(framePreamble, current), barrier)
	}
	t.transport.Send(l.id, frame, barrier)
}

// HandleDialAccepted implements env.DialHandler.
func (t *linkTable) HandleDialAccepted(id env.LinkID) {
	if l := t.byID[id]; l != nil {
		l.isAccepted, l.acceptedAt = true, t.environment.Now()
		t.recordRoundTrip(l)
		if l.handleAcceptance != nil {
			l.handleAcceptance()
		}
	}
}

// countSlowHandshakes returns the number of accepted dials that are still in
// progress after hedgeDelay. It is the congestion signal that limits further dials.
func (t *linkTable) countSlowHandshakes() int {
	count, now := 0, t.environment.Now()
	for _, l := range t.byID {
		if l.isAccepted && !l.isEstablished && now >= l.openedAt+hedgeDelay {
			count++
		}
	}
	return count
}

// HandleLinkDown implements env.LinkHandler.
func (t *linkTable) HandleLinkDown(id env.LinkID, cause error) {
	if l := t.byID[id]; l != nil {
		t.failLink(l, fmt.Errorf("connection failed: %w", cause))
	}
}

// HandleFrame implements env.LinkHandler.
func (t *linkTable) HandleFrame(id env.LinkID, frame []byte) {
	if l := t.byID[id]; l != nil {
		l.receivedAt = t.environment.Now()
		if err := t.dispatchFrame(l, frame); err != nil {
			if errors.Is(err, replica.ErrPlanConflict) {
				t.events.handlePlanConflict(l, err)
			} else {
				t.countEvent("overlay.frames_rejected")
			}
			t.refuseLink(l, err)
		}
	}
}

func decodeAndHandle[Body any](l *link, data []byte, handle func(*link, *Body) error) error {
	var body Body
	if err := codec.Decode(data, &body); err != nil {
		return err
	}
	return handle(l, &body)
}

func (t *linkTable) handleCloseNotice(l *link, notice *closeNotice) error {
	var cause error
	if notice.Error != "" {
		cause = refusalError{fmt.Errorf("the peer closed the link and reported %.512q", notice.Error)}
		t.problems.recordProblem(l.endpoint, cause)
	} else if !l.isEstablished {
		cause = errDialCanceled
	}
	t.closeLink(l, cause)
	return nil
}

// cancelLinks closes every link and dial, and discards the frames in flight.
func (t *linkTable) cancelLinks() {
	for _, l := range t.listAll() {
		t.cancelLink(l)
	}
}

// cancelLink is releaseLink for a link whose dialer may wait for its result.
func (t *linkTable) cancelLink(l *link) {
	t.releaseLink(l)
	t.environment.Post(func() { l.reportDialResult(nil, errDialCanceled) })
}

// releaseLink closes a link that is no longer needed. Neither side sees a failure.
func (t *linkTable) releaseLink(l *link) {
	if l.isUp {
		t.sendFrame(l, encodeFrame(frameClose, closeNotice{}))
	}
	t.closeLink(l, nil)
}

// refuseLink closes a link and reports the reason on both sides.
func (t *linkTable) refuseLink(l *link, reason error) {
	t.sendFrame(l, encodeFrame(frameClose, closeNotice{Error: reason.Error()}))
	t.problems.recordProblem(l.endpoint, refusalError{reason})
	t.closeLink(l, refusalError{reason})
}

func (t *linkTable) closeLink(l *link, cause error) {
	if !l.isClosed {
		t.transport.Close(l.id)
		t.removeLink(l, cause)
	}
}

// estimateTableTime returns how long all member tables may take on l, which may be thin if it leaves the site.
func (t *linkTable) estimateTableTime(l *link) time.Duration {
	if l.peer.Site == t.self.Site {
		return 0
	}
	return tableTimePerMember * time.Duration(max(l.peerMemberCount, t.state.CountMembers()))
}

// expireLinks ends the links whose peer does not answer, and idle direct links.
func (t *linkTable) expireLinks() {
	if t.expiry.MeasureLateness() >= env.HeartbeatInterval {
		// This process has not run, so the answers or the report of its pause may still be queued.
		t.expiry.ScheduleWithin(time.Second)
		return
	}
	now := t.environment.Now()
	hasExpired := func(deadline time.Duration) bool {
		if now < deadline {
			t.expiry.ScheduleWithin(max(deadline-now, time.Second))
		}
		return now >= deadline
	}
	for _, l := range t.listAll() {
		switch {
		case !l.isEstablished && hasExpired(l.openedAt+handshakeTimeout),
			l.hasEpochQuery && hasExpired(l.epochsQueriedAt+answerTimeout+t.estimateTableTime(l)),
			l.activePull != nil && hasExpired(l.queriedAt+answerTimeout):
			t.countEvent("overlay.links_timed_out")
			t.failLink(l, errTimeout)
		case l.purpose == purposeDirect && hasExpired(l.usedAt+directIdleTimeout):
			t.countEvent("overlay.direct_links_expired")
			t.releaseLink(l)
		}
	}
}

// refuseForeignLinks runs when the host joins a cluster. Until then it could link to hosts of any.
func (t *linkTable) refuseForeignLinks() {
	for _, l := range t.listAll() {
		if err := t.checkCluster(l.peer.Name, l.peerCluster); err != nil {
			t.refuseLink(l, err)
		}
	}
}

// HandleLinkUp implements env.LinkHandler.
func (t *linkTable) HandleLinkUp(id env.LinkID, inbound bool) {
	if inbound {
		t.addLink(&link{id: id, isInbound: true, isUp: true})
	} else if l := t.byID[id]; l != nil {
		l.isUp = true
		t.events.handleDialUp(l)
	}
}

func (t *linkTable) dispatchFrame(l *link, frame []byte) error {
	if len(frame) == 0 {
		return errors.New("empty frame")
	}
	kind, body := frame[0], frame[1:]
	if kind != frameClose && l.isEstablished == (kind == frameHello) {
		return fmt.Errorf("unexpected frame type %d: a link starts with exactly one hello", kind)
	}
	switch kind {
	case framePreamble:
		return decodeAndHandle(l, body, t.handlePreamble)
	case frameClose:
		return decodeAndHandle(l, body, t.handleCloseNotice)
	default:
		return t.events.handleFrame(l, kind, body)
	}
}

// removeLink forgets a link that has ended. cause is nil if it ended on purpose.
func (t *linkTable) removeLink(l *link, cause error) {
	l.isClosed = true
	delete(t.byID, l.id)
	isOther := func(other *link) bool { return other != l }
	wasNeighbor := slices.Contains(t.gossip, l)
	switch {
	case wasNeighbor:
		t.setGossipLinks(filterLinks(t.gossip, isOther))
	case l.purpose == purposeDirect:
		t.direct = filterLinks(t.direct, isOther)
	case l.purpose == purposeStanding:
		t.standing = filterLinks(t.standing, isOther)
	}
	t.events.handleLinkRemoved(l, wasNeighbor, cause)
	if cause != nil {
		if l.isAccepted || l.isUp {
			t.environment.Logger.Debug("link failed", "endpoint", l.endpoint, "purpose", l.purpose, "established", l.isEstablished, "reason", cause)
		}
		l.reportDialResult(nil, cause)
	}
}

// findLastingLink returns the established gossip link or standing link to node, or nil.
func (t *linkTable) findLastingLink(node hostid.Node) *link {
	return cmp.Or(t.findGossipLink(node), findLink(t.standing, node))
}
