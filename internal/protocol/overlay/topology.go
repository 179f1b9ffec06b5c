package overlay

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// A host follows each walk up to the first member that it can reach, and keeps
// redialing the members before that one. The reachable hosts of a site therefore
// form a cycle on each side of any cut, every side has its own links to the other
// sites, and some dial crosses the cut as soon as it heals.
const (
	// maintenanceInterval is the least time between two runs of maintainTopology.
	maintenanceInterval = 25 * time.Millisecond
	// redialInterval is the time from the start of a dial to the next one. It does not grow.
	redialInterval = 800 * time.Millisecond
	// handshakeRedialInterval applies instead after a dial that was accepted and then failed.
	handshakeRedialInterval = 3 * time.Second
	// hedgeDelay is when a walk continues past a dial that is still in progress.
	hedgeDelay = 250 * time.Millisecond
	// priorityRankCount is the number of members at the start of a walk that are
	// dialed whatever the scan rate.
	priorityRankCount = 2
	// The scan rate, in dials per second, grows with the number of silent
	// members in the host's own site. The smaller side of a cut thus does the
	// searching, and a healthy site probes an unreachable one slowly.
	minScanRate       = 32
	scanRatePerMember = 8
	maxScanRate       = 512
	// The limit on scan dials in progress halves with each slow handshake. A dial
	// across a cut costs one packet, but one that is accepted costs both hosts a
	// handshake, so an overloaded fleet must not answer timeouts with more dials.
	minScanConcurrency = 4
	maxScanConcurrency = 512
	// scanBurst is the time for which an unused scan rate accumulates.
	scanBurst = 250 * time.Millisecond
	// surplusLinkDelay is how long a link outlives the need for it, so that its
	// replacement is synchronized and replies on their reverse path get through.
	surplusLinkDelay = 2 * time.Second
)

type topology struct {
	// plan is nil after the epochs have changed.
	plan *plan
	// contacts has an entry for each member that the last maintenance visited.
	contacts     map[hostid.Node]*contact
	task         *env.Task
	maintainedAt time.Duration
	// scanCredit is the number of scan dials that may start now.
	scanCredit float64
}

// contact is the dial state of one member.
type contact struct {
	member *epoch.Member
	// rank is the member's least index in any walk.
	rank int
	// dial is the dial in progress, or nil.
	dial    *link
	retryAt time.Duration
	// failure is why the last dial or link failed. It is nil while a link is open.
	failure error
	// wasAccepted means that failure is of a dial that the member's machine accepted.
	wasAccepted bool
}

// isSilent reports whether the machine of an unresponsive member accepts no connection.
func (c *contact) isSilent() bool { return !c.wasAccepted && (c.dial == nil || !c.dial.isAccepted) }

// survey is the working state of one maintenance.
type survey struct {
	now time.Duration
	// elapsed is the time since the previous maintenance.
	elapsed  time.Duration
	contacts map[hostid.Node]*contact
	// due holds the contacts to dial.
	due []*contact
	// required holds the links that must stay open.
	required []*link
	// hasUnreachableSite means that a walk has met failures and found no link.
	hasUnreachableSite bool
}

// walkResult describes how far a walk went.
type walkResult struct {
	isConnected bool
	silentCount int
	// hasFailure means that the link or a dial to a silent member has failed.
	hasFailure bool
	// distance is the length of the arc, from the start, that has no responsive member.
	distance uint64
}

func (o *Overlay) scheduleMaintenance() { o.scheduleMaintenanceAt(longAgo) }

func (o *Overlay) scheduleMaintenanceAt(deadline time.Duration) {
	if o.self.Node != 0 {
		deadline = max(deadline, o.topology.maintainedAt+maintenanceInterval)
		o.topology.task.ScheduleWithin(max(0, deadline-o.environment.Now()))
	}
}

// maintainTopology opens the gossip links that the host needs and closes the
// others. It schedules itself again only while a link is missing or surplus.
func (o *Overlay) maintainTopology() {
	t := &o.topology
	if t.plan == nil {
		t.plan = buildPlan(o.state.Epochs(), o.self)
	}
	now := o.environment.Now()
	current := &survey{now: now, elapsed: now - t.maintainedAt, contacts: make(map[hostid.Node]*contact, len(t.contacts))}
	t.maintainedAt = now
	silentCount := o.followWalks(current)
	// Peers cannot dial a host whose row is missing or has an old endpoint.
	isDialable := t.plan.member != nil && t.plan.member.Endpoint == o.self.Endpoint
	if !isDialable || len(current.required) == 0 {
		o.maintainSeedLinks(current)
	}
	// During a split, a site may have replaced every member that this host knows.
	// A link to one of its seeds lasts long enough to learn the new ones.
	if current.hasUnreachableSite {
		o.dialSeeds(current, seedLinkCount, seedRecheckInterval)
	}
	if len(o.links.gossip) == 0 && silentCount >= sweepSilentCount && o.countSlowHandshakes() == 0 {
		o.sweepContacts(current)
	}
	o.dialContacts(current, min(maxScanRate, minScanRate+scanRatePerMember*float64(silentCount)))
	o.releaseSurplusLinks(current)
	o.cancelSurplusDials(current)
	t.contacts = current.contacts
}

// followWalks returns the number of silent members on the local walks.
func (o *Overlay) followWalks(current *survey) (silentCount int) {
	walks := o.topology.plan
	var results [cycleCount]walkResult
	hasSuccessor, hasLostAllLinks := false, len(o.links.gossip) == 0 && walks.member != nil
	for index, local := range walks.local {
		results[index] = o.followWalk(current, local, false)
		silentCount += results[index].silentCount
		hasSuccessor = hasSuccessor || results[index].isConnected
		hasLostAllLinks = hasLostAllLinks && results[index].hasFailure
	}
	// An isolated host tries the other sites before it has scanned all of its own.
	isIsolated := hasLostAllLinks || !hasSuccessor && (silentCount > priorityRankCount*len(walks.local) || results[0].distance == math.MaxUint64)
	for _, remote := range walks.remote {
		index := remote.cycleIndex
		if isIsolated || walks.member != nil && remote.start-walks.local[index].start <= results[index].distance {
			o.followWalk(current, remote, hasLostAllLinks)
		}
	}
	return silentCount
}

// followWalk visits members up to the first that has a link. Ahead of n silent
// members it tries n² others at once, so one failure costs one dial, and a long
// gap is crossed in a few steps. Until a silent member's link or dial has
// failed, the walk passes at most priorityRankCount dials in progress. hasFailure
// makes such a failure on another walk count.
func (o *Overlay) followWalk(current *survey, path *walk, hasFailure bool) walkResult {
	result := walkResult{distance: math.MaxUint64}
	untriedCount, slowCount := 0, 0
	for rank, next := range path.iterateSuccessors() {
		visited := o.visitMember(current, next.Member, rank)
		l := o.links.findGossipLink(next.ID.Node)
		if l != nil {
			visited.failure, visited.wasAccepted, result.isConnected = nil, false, true
			current.required = append(current.required, l)
		}
		isLast := l != nil || errors.Is(visited.failure, errPeerFull)
		switch {
		case isLast:
		case visited.failure != nil || visited.dial != nil && current.now >= visited.dial.openedAt+hedgeDelay:
			if visited.isSilent() {
				result.silentCount++
				hasFailure = hasFailure || visited.failure != nil
			}
			if visited.failure == nil {
				slowCount++
				isLast = !hasFailure && slowCount > priorityRankCount
			}
		default:
			result.distance = min(result.distance, next.distance)
			untriedCount++
			isLast = !hasFailure || untriedCount >= result.silentCount*result.silentCount
		}
		if isLast {
			result.distance = min(result.distance, next.distance)
			break
		}
	}
	current.hasUnreachableSite = current.hasUnreachableSite || hasFailure && !result.isConnected &&
		(result.silentCount > priorityRankCount || result.distance == math.MaxUint64)
	result.hasFailure = hasFailure
	return result
}

// visitMember returns the contact of member, and marks it as due if it needs a dial.
func (o *Overlay) visitMember(current *survey, member *epoch.Member, rank int) *contact {
	node := member.ID.Node
	if visited := current.contacts[node]; visited != nil {
		visited.rank = min(visited.rank, rank)
		return visited
	}
	visited := o.topology.contacts[node]
	if visited == nil || visited.member.Endpoint != member.Endpoint {
		visited = &contact{retryAt: longAgo}
	}
	visited.member, visited.rank = member, rank
	current.contacts[node] = visited
	switch {
	case o.links.findGossipLink(node) != nil:
	case visited.dial != nil:
		if hedgeAt := visited.dial.openedAt + hedgeDelay; current.now < hedgeAt {
			o.scheduleMaintenanceAt(hedgeAt)
		}
	case current.now < visited.retryAt:
		o.scheduleMaintenanceAt(visited.retryAt)
	default:
		current.due = append(current.due, visited)
	}
	return visited
}

// dialContacts dials the due contacts, longest overdue first, within scanRate.
func (o *Overlay) dialContacts(current *survey, scanRate float64) {
	t := &o.topology
	t.scanCredit = min(t.scanCredit+scanRate*current.elapsed.Seconds(), scanRate*scanBurst.Seconds())
	slices.SortStableFunc(current.due, func(a, b *contact) int {
		return cmp.Or(cmp.Compare(a.retryAt, b.retryAt), cmp.Compare(a.rank, b.rank))
	})
	slotCount := max(minScanConcurrency, maxScanConcurrency>>o.countSlowHandshakes())
	for _, visited := range current.contacts {
		if visited.dial != nil && visited.rank >= priorityRankCount {
			slotCount--
		}
	}
	for _, due := range current.due {
		switch {
		case due.rank < priorityRankCount:
			o.dialContact(due)
		case t.scanCredit >= 1 && slotCount > 0:
			slotCount--
			t.scanCredit--
			o.countEvent("overlay.scan_dials")
			o.dialContact(due)
		}
	}
	if len(current.due) > 0 {
		o.scheduleMaintenanceAt(current.now + hedgeDelay)
	}
}

func (o *Overlay) dialContact(target *contact) {
	reason := purposeMember
	if o.topology.plan.member == nil {
		reason = purposeJoiner
	}
	node := target.member.ID.Node
	target.retryAt = o.environment.Now() + o.environment.AddJitter(redialInterval)
	target.dial = o.dialLink(target.member.Endpoint, node, reason, func(_ *hello, err error) {
		if errors.Is(err, errDialCanceled) {
			err = nil
		}
		if target.wasAccepted = err != nil && target.dial.isAccepted; target.wasAccepted {
			target.retryAt = target.dial.openedAt + o.environment.AddJitter(handshakeRedialInterval)
		}
		target.dial, target.failure = nil, err
		o.scheduleMaintenance()
		if err != nil && !errors.Is(err, errPeerFull) {
			o.reportUnreachable(node)
		}
	})
}

// releaseSurplusLinks closes the outbound links that have not been required for
// surplusLinkDelay. A peer that relied on such a link dials its own.
func (o *Overlay) releaseSurplusLinks(current *survey) {
	for _, l := range o.links.gossip {
		if l.isInbound || slices.Contains(current.required, l) {
			l.isSurplus = false
			continue
		}
		if !l.isSurplus {
			l.isSurplus, l.closeAt = true, current.now+surplusLinkDelay
		}
		if current.now < l.closeAt {
			o.scheduleMaintenanceAt(l.closeAt)
		} else {
			o.countEvent("overlay.surplus_links_closed")
			o.releaseLink(l)
		}
	}
}

// cancelSurplusDials ends the dials to members that no walk reaches any more.
func (o *Overlay) cancelSurplusDials(current *survey) {
	for _, l := range o.links.listAll() {
		if previous := o.topology.contacts[l.peer.Node]; previous != nil && previous.dial == l && current.contacts[l.peer.Node] != previous {
			o.releaseLink(l)
		}
	}
}

// handleNeighborLoss runs when a gossip link has ended. cause is nil if it ended on purpose.
func (o *Overlay) handleNeighborLoss(node hostid.Node, cause error) {
	o.resumeHeldLinks(node)
	if cause != nil {
		o.countEvent("overlay.links_failed")
		if lost := o.topology.contacts[node]; lost != nil {
			lost.failure = cause
		}
	}
	o.scheduleMaintenance()
}

func (o *Overlay) reportUnreachable(node hostid.Node) {
	o.countEvent("overlay.dials_failed")
	o.watchUnreachableSeed(node)
	for _, observer := range o.observers {
		if observer.Unreachable != nil {
			observer.Unreachable(node)
		}
	}
}
