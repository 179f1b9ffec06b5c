package link

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/expiring"
)

// Events is how the Table calls the components above it.
type Events interface {
	// HandleDialUp reports that a dial can carry its hello.
	HandleDialUp(l *Link)
	// HandleEstablished runs after a link has entered the table.
	HandleEstablished(l *Link)
	// HandleLocalPause reports that this process was paused.
	HandleLocalPause()
	// HandleFrame receives each frame other than a preamble or a close notice. An error refuses l.
	HandleFrame(l *Link, kind FrameType, body []byte) error
	// HandlePlanConflict reports that l is refused with a replica.ErrPlanConflict.
	HandlePlanConflict(l *Link, cause error)
	// HandleLinkRemoved reports the end of a link or dial. cause is nil if it ended on purpose.
	HandleLinkRemoved(l *Link, wasNeighbor bool, cause error)
	// ListAnswerDeadlines returns when each unanswered query on l times out.
	ListAnswerDeadlines(l *Link) []time.Duration
}

// Table opens, indexes and closes links, and implements env.DialHandler.
// Its slices are replaced, never modified, so
// a loop over one may close links.
type Table struct {
	*Host
	Transport env.Transport
	Problems  *ProblemLog
	events    Events

	ByID map[env.LinkID]*Link
	// Gossip holds the established gossip links, one per peer, sorted by Node.
	Gossip    []*Link
	Neighbors []messaging.Peer
	// Direct holds the on-demand links, dials included.
	Direct []*Link
	// Standing holds the established standing links, newest first: a peer that dials again has lost its earlier link.
	Standing []*Link
	expiry   *env.Task

	preambleHash preambleHashCache
	// peerVersions holds the last preamble's version of each recent neighbor.
	peerVersions expiring.Cache[hostid.Node, versionedPeer]
	dialTimeouts
	livePeers
}

// NewTable returns a table without links that reports to events.
func NewTable(host *Host, transport env.Transport, events Events) *Table {
	t := &Table{
		Host: host, Transport: transport, Problems: &ProblemLog{environment: host.Environment}, events: events,
		ByID: make(map[env.LinkID]*Link), dialTimeouts: newDialTimeouts(host.Environment),
	}
	t.failures, t.recheck = make(map[string]failedPeer), env.NewTask(host.Environment, t.recheckFailures)
	t.peerVersions = expiring.NewCache[hostid.Node, versionedPeer](host.Environment, peerVersionRetention)
	t.expiry = env.NewTask(host.Environment, t.expireLinks)
	return t
}

// ExpectAnswer runs after a query, whose deadline ListAnswerDeadlines then returns.
func (t *Table) ExpectAnswer() { t.expiry.ScheduleWithin(AnswerTimeout) }

// FindGossipLink returns the established gossip link to node, or nil.
func (t *Table) FindGossipLink(node hostid.Node) *Link { return Find(t.Gossip, node) }

func (t *Table) setGossipLinks(links []*Link) {
	slices.SortFunc(links, func(a, b *Link) int { return cmp.Compare(a.Peer.Node, b.Peer.Node) })
	t.Gossip = links
	t.Neighbors = make([]messaging.Peer, len(links))
	for index, current := range links {
		t.Neighbors[index] = current.Peer
	}
}

// ListAll returns every link, sorted by id.
func (t *Table) ListAll() []*Link {
	return slices.SortedFunc(maps.Values(t.ByID), CompareIDs)
}

// DialLink connects to endpoint, where it expects node, or any host if node is 0.
func (t *Table) DialLink(endpoint string, node hostid.Node, reason Purpose, handleResult func(*Hello, error)) *Link {
	t.CountEvent("overlay.dials")
	id := t.Transport.Dial(endpoint, t.selectDialTimeout(endpoint, t.Boot.IsUnverified && len(t.Gossip) == 0))
	dialed := &Link{ID: id, dialID: id, Purpose: reason, endpoint: endpoint, Peer: messaging.Peer{Node: node}}
	dialed.handleDialResult = func(reply *Hello, err error) {
		t.recordDialTimeout(dialed)
		if err != nil {
			t.recordLinkFailure(dialed, reply, err)
		} else {
			delete(t.failures, endpoint)
		}
		if node != 0 && errors.Is(err, env.ErrUnknownKey) {
			t.Problems.RecordProblem(endpoint, memberKeyError{err})
		}
		if handleResult != nil {
			handleResult(reply, err)
		}
	}
	t.addLink(dialed)
	return dialed
}

func (t *Table) addLink(l *Link) {
	l.OpenedAt = t.Environment.Now()
	l.UsedAt = l.OpenedAt
	t.ByID[l.ID] = l
	t.expiry.ScheduleWithin(HandshakeTimeout)
}

// SendFrame sends frame behind the log's barrier, after the preamble if that has changed.
func (t *Table) SendFrame(l *Link, frame []byte) {
	var barrier uint64
	if !l.IsUnsynced {
		barrier = t.Environment.Log.Barrier()
	}
	if l.IsClosed {
		return
	}
	if current := buildPreamble(t.State); current != l.sentPreamble && frame[0] != FrameHello && frame[0] != frameClose && !l.IsUnsynced {
		l.sentPreamble = current
		t.Transport.Send(l.ID, EncodeFrame(FramePreamble, current), barrier)
	}
	t.Transport.Send(l.ID, frame, barrier)
}

// HandleDialAccepted implements env.DialHandler.
func (t *Table) HandleDialAccepted(id env.LinkID) {
	if l := t.ByID[id]; l != nil {
		l.IsAccepted, l.AcceptedAt = true, t.Environment.Now()
		t.recordRoundTrip(l)
		t.longestRoundTrip = max(t.longestRoundTrip, min(l.AcceptedAt-l.OpenedAt, longDialTimeout))
		if l.HandleAcceptance != nil {
			l.HandleAcceptance()
		}
	}
}

// CountSlowHandshakes returns the number of accepted dials that are still in
// progress after HedgeDelay. It is the congestion signal that limits further dials.
func (t *Table) CountSlowHandshakes() int {
	count, now := 0, t.Environment.Now()
	for _, l := range t.ByID {
		if l.IsAccepted && !l.IsEstablished && now >= l.OpenedAt+HedgeDelay {
			count++
		}
	}
	return count
}

// HandleLinkDown implements env.LinkHandler.
func (t *Table) HandleLinkDown(id env.LinkID, cause error) {
	if l := t.ByID[id]; l != nil {
		t.failLink(l, fmt.Errorf("connection failed: %w", cause))
	}
}

// HandleFrame implements env.LinkHandler.
func (t *Table) HandleFrame(id env.LinkID, frame []byte) {
	if l := t.ByID[id]; l != nil {
		t.closeReplacedLink(l)
		if err := t.dispatchFrame(l, frame); err != nil {
			if errors.Is(err, replica.ErrPlanConflict) {
				t.events.HandlePlanConflict(l, err)
			} else {
				t.CountEvent("overlay.frames_rejected")
			}
			t.RefuseLink(l, err)
		}
	}
}

func (t *Table) handleCloseNotice(l *Link, notice *CloseNotice) error {
	var cause error
	if notice.Error != "" {
		cause = refusalError{fmt.Errorf("the peer closed the link and reported %.512q", notice.Error)}
		t.Problems.RecordProblem(l.endpoint, cause)
	} else if !l.IsEstablished {
		cause = ErrDialCanceled
	}
	t.CloseLink(l, cause)
	return nil
}

// CancelLinks closes every link and dial, and discards the frames in flight.
func (t *Table) CancelLinks() {
	for _, l := range t.ListAll() {
		t.CancelLink(l)
	}
}

// CancelLink is ReleaseLink for a link whose dialer may wait for its result.
func (t *Table) CancelLink(l *Link) {
	t.ReleaseLink(l)
	t.Environment.Post(func() { l.reportDialResult(nil, ErrDialCanceled) })
}

// ReleaseLink closes a link that is no longer needed. Neither side sees a failure.
func (t *Table) ReleaseLink(l *Link) {
	if l.IsUp {
		t.SendFrame(l, EncodeFrame(frameClose, CloseNotice{}))
	}
	t.CloseLink(l, nil)
}

// replaceLink releases existing for l. A close notice could overtake the hello on an inbound l, and leave
// the dialer with neither link, so it waits for the dialer's next frame.
func (t *Table) replaceLink(existing, l *Link) {
	if !l.IsInbound {
		t.ReleaseLink(existing)
		return
	}
	l.replacedID = existing.ID
	t.removeLink(existing, nil)
}

func (t *Table) closeReplacedLink(l *Link) {
	if l.replacedID != 0 {
		t.Transport.Send(l.replacedID, EncodeFrame(frameClose, CloseNotice{}), 0)
		t.Transport.Close(l.replacedID)
		l.replacedID = 0
	}
}

// RefuseLink closes a link and reports the reason on both sides.
func (t *Table) RefuseLink(l *Link, reason error) {
	t.SendFrame(l, EncodeFrame(frameClose, CloseNotice{Error: reason.Error()}))
	t.Problems.RecordProblem(l.endpoint, refusalError{reason})
	t.CloseLink(l, refusalError{reason})
}

// CloseLink closes l without a notice to its peer. cause is nil if it ends on purpose.
func (t *Table) CloseLink(l *Link, cause error) {
	if !l.IsClosed {
		t.Transport.Close(l.ID)
		t.removeLink(l, cause)
	}
}

// EstimateTableTime returns how long all member tables may take on l, which may be thin if it leaves the site.
func (t *Table) EstimateTableTime(l *Link) time.Duration {
	if l.Peer.Site == t.Self.Site {
		return 0
	}
	return tableTimePerMember * time.Duration(max(l.peerMemberCount, t.State.CountMembers()))
}

// expireLinks ends the links whose peer does not answer, and idle direct links.
func (t *Table) expireLinks() {
	if t.expiry.MeasureLateness() >= env.HeartbeatInterval {
		// This process has not run, so the answers or the report of its pause may still be queued.
		t.expiry.ScheduleWithin(time.Second)
		return
	}
	now := t.Environment.Now()
	hasExpired := func(deadline time.Duration) bool {
		if now < deadline {
			t.expiry.ScheduleWithin(max(deadline-now, time.Second))
		}
		return now >= deadline
	}
	for _, l := range t.ListAll() {
		switch {
		case !l.IsEstablished && hasExpired(l.OpenedAt+HandshakeTimeout),
			slices.ContainsFunc(t.events.ListAnswerDeadlines(l), hasExpired):
			t.CountEvent("overlay.links_timed_out")
			t.failLink(l, ErrTimeout)
		case l.Purpose == PurposeDirect && hasExpired(l.UsedAt+DirectIdleTimeout):
			t.CountEvent("overlay.direct_links_expired")
			t.ReleaseLink(l)
		}
	}
}

// RefuseForeignLinks runs when the host joins a cluster. Until then it could link to hosts of any.
func (t *Table) RefuseForeignLinks() {
	for _, l := range t.ListAll() {
		if err := t.CheckCluster(l.Peer.Name, l.PeerCluster); err != nil {
			t.RefuseLink(l, err)
		}
	}
}

// HandleLinkUp implements env.LinkHandler.
func (t *Table) HandleLinkUp(id env.LinkID, inbound bool) {
	if inbound {
		t.addLink(&Link{ID: id, IsInbound: true, IsUp: true})
	} else if l := t.ByID[id]; l != nil {
		l.IsUp = true
		t.events.HandleDialUp(l)
	}
}

func (t *Table) dispatchFrame(l *Link, frame []byte) error {
	if len(frame) == 0 {
		return errors.New("empty frame")
	}
	kind, body := frame[0], frame[1:]
	if kind != frameClose && l.IsEstablished == (kind == FrameHello) {
		return fmt.Errorf("unexpected frame type %d: a link starts with exactly one hello", kind)
	}
	switch kind {
	case FramePreamble:
		return DecodeAndHandle(l, body, t.handlePreamble)
	case frameClose:
		return DecodeAndHandle(l, body, t.handleCloseNotice)
	default:
		return t.events.HandleFrame(l, kind, body)
	}
}

// removeLink forgets a link that has ended. cause is nil if it ended on purpose.
func (t *Table) removeLink(l *Link, cause error) {
	l.IsClosed = true
	delete(t.ByID, l.ID)
	t.closeReplacedLink(l)
	isOther := func(other *Link) bool { return other != l }
	wasNeighbor := slices.Contains(t.Gossip, l)
	switch {
	case wasNeighbor:
		t.setGossipLinks(Filter(t.Gossip, isOther))
	case l.Purpose == PurposeDirect:
		t.Direct = Filter(t.Direct, isOther)
	case l.Purpose == PurposeStanding:
		t.Standing = Filter(t.Standing, isOther)
	}
	if cause == nil {
		t.recordLinkRelease(l)
	}
	t.events.HandleLinkRemoved(l, wasNeighbor, cause)
	if cause != nil {
		if l.IsEstablished {
			t.recordLinkFailure(l, nil, cause)
		}
		if l.IsAccepted || l.IsUp {
			t.Environment.Logger.Debug("link failed", "endpoint", l.endpoint, "purpose", l.Purpose, "established", l.IsEstablished, "reason", cause)
		}
		l.reportDialResult(nil, cause)
	}
}

// FindLastingLink returns the established gossip link or standing link to node, or nil.
func (t *Table) FindLastingLink(node hostid.Node) *Link {
	return cmp.Or(t.FindGossipLink(node), Find(t.Standing, node))
}
