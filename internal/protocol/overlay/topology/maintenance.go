package topology

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// A host follows each walk up to the first member that it can reach, and keeps
// redialing the members before that one. The reachable hosts of a site therefore
// form a cycle on each side of any cut, every side has its own links to the other
// sites, and some dial crosses the cut as soon as it heals.
const (
	// maintenanceInterval is the least time between two runs of maintainTopology.
	// It is at least contactInterval for each contact, so a search takes a bounded share of a processor.
	maintenanceInterval = 25 * time.Millisecond
	contactInterval     = 10 * time.Microsecond
	// redialInterval is the time from the start of a dial to the next one. It does not grow.
	redialInterval = 800 * time.Millisecond
	// handshakeRedialInterval applies instead after a dial that was accepted and then failed.
	handshakeRedialInterval = 3 * time.Second
	// A host with up to maxSparseContactCount contacts has too few dials in progress
	// to notice a heal soon. It redials a silent member every overlapInterval, while
	// the earlier dials run on.
	maxSparseContactCount = 24
	overlapInterval       = 400 * time.Millisecond
	// PriorityRankCount is the number of members at the start of a walk that are
	// dialed whatever the scan rate.
	PriorityRankCount = 2
	// The scan rate, in dials per second, grows with the number of silent
	// members in the host's own site. The smaller side of a cut thus does the
	// searching, and a healthy site probes an unreachable one slowly.
	MinScanRate       = 32
	scanRatePerMember = 8
	MaxScanRate       = 512
	// The limit on scan dials in progress halves with each slow handshake, so
	// an overloaded fleet does not answer timeouts with more dials.
	minScanConcurrency = 4
	MaxScanConcurrency = 512
	// unreachableSiteDialCount is what each request for a substitute gateway takes from the
	// scan rate. It covers the dials of both hosts and a probe of a seed.
	unreachableSiteDialCount = 3
	// scanBurst is the time for which an unused scan rate accumulates.
	scanBurst = 250 * time.Millisecond
	// SurplusLinkDelay is how long a link outlives the need for it, so that its
	// replacement is synchronized and replies on their reverse path get through.
	SurplusLinkDelay = 2 * time.Second
	// A member turns to the seeds after a random delay of up to seedDelayPerMember for each
	// member, or maxSeedDelay. After a power loss, the member tables connect most hosts sooner.
	seedDelayPerMember = 10 * time.Millisecond
	maxSeedDelay       = 10 * time.Second
	// probeRankCount is the number of members of each hub that an uplink tries while another hub may answer.
	probeRankCount = 4
	allRanks       = math.MaxInt
)

// Topology dials the gossip links that the member tables prescribe.
type Topology struct {
	*link.Host
	links       *link.Table
	seeds       *seedLinks
	substitutes *substituteGateways
	observers   *link.ObserverList
	maintenance *maintenanceTimer
	isBusy      func(*link.Link) bool

	// plan is outdated after the epochs have changed.
	plan          *plan
	isPlanCurrent bool
	// contacts has an entry for each member that the last maintenance visited.
	contacts map[hostid.Node]*contact
	// runCount is the number of maintenances so far.
	runCount uint64
	// scanCredit is the number of scan dials that may start now.
	scanCredit float64
	// sweepDialCount is the number of sweep dials since the host had a gossip link.
	sweepDialCount int
	// needsSeeds means that the member tables did not connect the host at the last maintenance.
	needsSeeds bool
	seedsDueAt time.Duration
}

// maintenanceTimer schedules topology.maintainTopology.
type maintenanceTimer struct {
	*link.Host
	task      *env.Task
	lastRunAt time.Duration
	// contactCount is the number of members that the last run has visited.
	contactCount int
}

func (m *maintenanceTimer) scheduleRun() { m.scheduleRunAt(env.DistantPast) }

func (m *maintenanceTimer) scheduleRunAt(deadline time.Duration) {
	if m.Self.Node != 0 {
		deadline = max(deadline, m.lastRunAt+max(maintenanceInterval, time.Duration(m.contactCount)*contactInterval))
		m.task.ScheduleWithin(max(0, deadline-m.Environment.Now()))
	}
}

// contact is the dial state of one member.
type contact struct {
	member *epoch.Member
	// rank is the member's least index in any walk, and walk is that walk.
	rank int
	walk *walk
	// dial is the dial in progress, or nil.
	dial    *link.Link
	retryAt time.Duration
	// failure is why the last dial or link failed. It is noFailure while a link is open.
	failure contactFailure
	// wasAccepted means that failure is of a dial that the member's machine accepted.
	wasAccepted bool
	// runNumber is that of the last maintenance that visited the member.
	runNumber uint64
}

// contactFailure classifies an error. An isolated host has a contact for every member, and visits each in every maintenance.
type contactFailure uint8

const (
	noFailure contactFailure = iota
	failureFull
	// failureReplaced means that another host, or one that refuses links, has the member's endpoint.
	failureReplaced
	failureOther
)

func classifyFailure(err error) contactFailure {
	switch {
	case err == nil:
		return noFailure
	case errors.Is(err, link.ErrPeerFull):
		return failureFull
	case errors.Is(err, link.ErrOtherNode) || link.IsRefusal(err):
		return failureReplaced
	default:
		return failureOther
	}
}

func (c *contact) hasFailed() bool { return c.failure != noFailure }

// isSilent reports whether the machine of an unresponsive member accepts no connection.
func (c *contact) isSilent() bool { return !c.wasAccepted && (c.dial == nil || !c.dial.IsAccepted) }

func (c *contact) isReplaced() bool { return c.wasAccepted && c.failure == failureReplaced }

// maintenanceRun is the working state of one maintenance.
type maintenanceRun struct {
	now time.Duration
	// elapsed is the time since the previous maintenance.
	elapsed time.Duration
	// contacts is that of the topology. Those that this run has visited have its number.
	contacts map[hostid.Node]*contact
	number   uint64
	// isSparse means that the previous run has visited at most maxSparseContactCount members.
	isSparse bool
	// abandoned holds the dials to previous endpoints of members.
	abandoned []*link.Link
	// retryAt is the earliest time at which a visited contact needs another run.
	retryAt time.Duration
	// due holds the contacts to dial.
	due []*contact
	// required holds the links that must stay open.
	required []*link.Link
	// hasUnreachableSite means that a walk has met failures and found no link.
	hasUnreachableSite bool
	// unreachableSites lists the sites of such gateway walks and uplinks.
	unreachableSites []string
	// lostSpokes lists those of the downlinks. They need no substitute, because a spoke tries other hosts itself.
	lostSpokes []string
}

// findVisited returns the contact of node if this run has visited it, or else nil.
func (r *maintenanceRun) findVisited(node hostid.Node) *contact {
	if visited := r.contacts[node]; visited != nil && visited.runNumber == r.number {
		return visited
	}
	return nil
}

// walkResult describes how far a walk went.
type walkResult struct {
	isConnected bool
	silentCount int
	// hasFailure means that the link or a dial to a silent member has failed.
	hasFailure bool
	// isUnreachable means that the walk has met failures and found no link.
	isUnreachable bool
	// mayConnect means that the walk ends at a dial that has not failed.
	mayConnect bool
	// distance is the length of the arc, from the start, that has no responsive member.
	distance uint64
}

// HandleTableChange runs after a change of the epochs or the closures.
func (t *Topology) HandleTableChange(change replica.Change) {
	t.InvalidateLayout()
	t.isPlanCurrent = false
	if t.plan != nil {
		t.plan.handleTableChange(change)
	}
	t.seeds.scheduleSeedWatch()
	t.maintenance.scheduleRun()
}

// maintainTopology opens the gossip links that the host needs and closes the
// others. It schedules itself again only while a link is missing or surplus.
func (t *Topology) maintainTopology() {
	if !t.isPlanCurrent {
		t.plan, t.isPlanCurrent = t.buildPlan(t.plan), true
	}
	now := t.Environment.Now()
	t.runCount++
	current := &maintenanceRun{
		now: now, elapsed: now - t.maintenance.lastRunAt, contacts: t.contacts, number: t.runCount,
		isSparse: len(t.contacts) <= maxSparseContactCount, retryAt: env.DistantFuture,
	}
	t.maintenance.lastRunAt = now
	silentCount := t.followWalks(current)
	if current.retryAt != env.DistantFuture {
		t.maintenance.scheduleRunAt(current.retryAt)
	}
	t.seeds.recordOutage(current, silentCount)
	// Peers cannot dial a host whose row is missing or has an old endpoint.
	isDialable := t.plan.member != nil && t.plan.member.Endpoint == t.Self.Endpoint
	isUnconnected := len(current.required) == 0 && !t.IsResuming()
	if t.areSeedsDue(isUnconnected || current.hasUnreachableSite) || !isDialable {
		if !isDialable || isUnconnected {
			t.seeds.maintainSeedLinks(current)
		}
		// During a split, a site may have replaced every member that this host knows.
		// A link to one of its seeds lasts long enough to learn the new ones.
		if current.hasUnreachableSite {
			t.seeds.dialSeeds(current, SeedLinkCount, SeedRecheckInterval)
		}
	}
	if t.NeedsEverySite() {
		t.seeds.linkToUnlistedSeeds(current)
	}
	t.scanCredit -= float64(min(unreachableSiteDialCount*t.substitutes.maintainSubstitutes(current), MinScanRate))
	if len(t.links.Gossip) > 0 {
		t.sweepDialCount = 0
	} else if silentCount >= sweepSilentCount && t.links.CountSlowHandshakes() == 0 {
		t.sweepContacts(current)
	}
	t.dialContacts(current, min(MaxScanRate, MinScanRate+scanRatePerMember*float64(silentCount)))
	t.releaseSurplusLinks(current)
	t.cancelSurplusDials(current)
	t.maintenance.contactCount = len(t.contacts)
}

// areSeedsDue reports whether areNeeded has been true for this host's random delay.
func (t *Topology) areSeedsDue(areNeeded bool) bool {
	now := t.Environment.Now()
	if areNeeded && !t.needsSeeds {
		t.seedsDueAt = now + t.Environment.DrawDelay(min(seedDelayPerMember*time.Duration(t.State.CountMembers()), maxSeedDelay))
	}
	if t.needsSeeds = areNeeded; areNeeded && now < t.seedsDueAt {
		t.maintenance.scheduleRunAt(t.seedsDueAt)
	}
	return areNeeded && now >= t.seedsDueAt
}

// followWalks returns the number of silent members on the local walks.
func (t *Topology) followWalks(current *maintenanceRun) (silentCount int) {
	walks := t.plan
	var results [CycleCount]walkResult
	hasSuccessor, hasLostAllLinks := false, len(t.links.Gossip) == 0 && walks.member != nil
	for index, local := range walks.local {
		results[index] = t.followWalk(current, local, false, allRanks)
		silentCount += results[index].silentCount
		hasSuccessor = hasSuccessor || results[index].isConnected
		hasLostAllLinks = hasLostAllLinks && results[index].hasFailure
		current.hasUnreachableSite = current.hasUnreachableSite || results[index].isUnreachable
	}
	isGateway := func(path *walk) bool {
		return path.start-walks.local[path.cycleIndex].start <= results[path.cycleIndex].distance
	}
	for _, gateway := range walks.gateways {
		if isGateway(gateway) && t.followWalk(current, gateway, hasLostAllLinks, allRanks).isUnreachable {
			current.unreachableSites = append(current.unreachableSites, gateway.site)
		}
	}
	for _, downlink := range walks.downlinks {
		if isGateway(downlink) && t.followWalk(current, downlink, hasLostAllLinks, allRanks).isUnreachable {
			current.lostSpokes = append(current.lostSpokes, downlink.site)
		}
	}
	for _, candidates := range walks.uplinks {
		if isGateway(candidates[0]) {
			current.unreachableSites = append(current.unreachableSites, t.followUplink(current, candidates, hasLostAllLinks)...)
		}
	}
	slices.Sort(current.unreachableSites)
	current.unreachableSites = slices.Compact(current.unreachableSites)
	current.hasUnreachableSite = current.hasUnreachableSite || len(current.unreachableSites)+len(current.lostSpokes) > 0
	// An isolated host tries other hosts before it has scanned all of its own site.
	isIsolated := hasLostAllLinks || (!hasSuccessor && (silentCount > PriorityRankCount*len(walks.local) || results[0].distance == math.MaxUint64))
	t.followRemoteWalks(current, isIsolated, hasLostAllLinks)
	if !hasSuccessor && silentCount >= sweepSilentCount {
		t.followWalk(current, walks.nearby, true, allRanks)
	}
	return silentCount
}

// followRemoteWalks follows the walks from the host's own position through other sites, if it needs them.
// An isolated member of a spoke does not, because it is a gateway.
func (t *Topology) followRemoteWalks(current *maintenanceRun, isIsolated, hasFailure bool) {
	walks, isInHub := t.plan, t.GetLayout().IsHub(t.Self.Site)
	if isIsolated && !isInHub && walks.member == nil && !t.seeds.hasSpokeRedirect() {
		unreachableSites := t.followUplink(current, walks.remoteHubs, hasFailure)
		current.hasUnreachableSite = current.hasUnreachableSite || len(unreachableSites) > 0
	}
	if isIsolated = isIsolated && isInHub; !isIsolated && !t.NeedsEverySite() {
		return
	}
	mayConnect := false
	for _, remote := range slices.Concat(walks.remoteHubs, walks.remoteSpokes) {
		result := t.followWalk(current, remote, hasFailure, allRanks)
		mayConnect = mayConnect || result.isConnected || result.mayConnect
		isExpected := t.GetLayout().ExpectsPath(t.Self.Site, remote.site)
		current.hasUnreachableSite = current.hasUnreachableSite || (result.isUnreachable && isExpected)
	}
	if isIsolated && !mayConnect {
		t.followWalk(current, walks.spokeCycles[0], hasFailure, allRanks)
	}
}

// followUplink links to the first hub whose first members answer. Otherwise it scans all
// hubs, links to other spokes meanwhile, and returns the hubs that are unreachable.
func (t *Topology) followUplink(current *maintenanceRun, candidates uplink, hasFailure bool) (unreachableSites []string) {
	for _, path := range candidates {
		if result := t.followWalk(current, path, hasFailure, probeRankCount); result.isConnected || result.mayConnect {
			return nil
		}
	}
	for _, path := range candidates {
		result := t.followWalk(current, path, hasFailure, allRanks)
		if result.isConnected {
			return nil
		}
		if result.isUnreachable {
			unreachableSites = append(unreachableSites, path.site)
		}
	}
	for _, path := range t.plan.spokeCycles {
		t.followWalk(current, path, hasFailure, allRanks)
	}
	return unreachableSites
}

// followWalk visits members up to the first that has a link. Ahead of n silent
// members it tries n² others at once, so one failure costs one dial, and a long
// gap is crossed in a few steps. Until a silent member's link or dial has
// failed, the walk passes at most PriorityRankCount dials in progress. hasFailure
// makes such a failure on another walk count. The walk ends after rankCount members.
func (t *Topology) followWalk(current *maintenanceRun, path *walk, hasFailure bool, rankCount int) walkResult {
	result := walkResult{distance: math.MaxUint64}
	untriedCount, slowCount, replacedCount := 0, 0, 0
	for rank, next := range path.iterateSuccessors() {
		if rank == rankCount {
			break
		}
		visited := t.visitMember(current, next.Member, rank)
		if visited.rank == rank {
			visited.walk = path
		}
		l := t.links.FindGossipLink(next.ID.Node)
		if l != nil {
			visited.failure, visited.wasAccepted, result.isConnected = noFailure, false, true
			current.required = append(current.required, l)
		}
		// A joiner has its seeds. Passing every full member would let a large site scan a small one.
		isLast := l != nil || (visited.failure == failureFull && (t.plan.member == nil || rank >= PriorityRankCount))
		hasSlowDial := visited.dial != nil && current.now >= visited.dial.OpenedAt+link.HedgeDelay
		switch {
		case isLast:
			// A full hub is no reason for a joiner to turn to the spokes.
			result.mayConnect = t.plan.member == nil
		case visited.hasFailed() || hasSlowDial:
			if visited.isSilent() {
				result.silentCount++
				hasFailure = hasFailure || visited.hasFailed()
			}
			if visited.isReplaced() {
				replacedCount++
			}
			if !visited.hasFailed() {
				slowCount++
				result.mayConnect = result.mayConnect || !visited.isSilent()
				isLast = !hasFailure && slowCount > PriorityRankCount
			}
		default:
			result.distance = min(result.distance, next.distance)
			untriedCount++
			isLast = !hasFailure || untriedCount >= min(result.silentCount*result.silentCount, MaxScanConcurrency)
			result.mayConnect = result.mayConnect || result.silentCount <= PriorityRankCount
		}
		if isLast {
			result.distance = min(result.distance, next.distance)
			break
		}
	}
	isWalkExhausted := result.silentCount+replacedCount > PriorityRankCount || result.distance == math.MaxUint64
	result.isUnreachable = (hasFailure || replacedCount > 0) && !result.isConnected && isWalkExhausted
	result.hasFailure = hasFailure
	return result
}

// visitMember returns the contact of member, and marks it as due if it needs a dial.
func (t *Topology) visitMember(current *maintenanceRun, member *epoch.Member, rank int) *contact {
	node := member.ID.Node
	visited := t.contacts[node]
	if visited != nil && visited.runNumber == current.number {
		visited.rank = min(visited.rank, rank)
		return visited
	}
	if visited == nil || (visited.member != member && visited.member.Endpoint != member.Endpoint) {
		if visited != nil && visited.dial != nil {
			current.abandoned = append(current.abandoned, visited.dial)
		}
		visited = &contact{retryAt: env.DistantPast}
		t.contacts[node] = visited
	}
	visited.member, visited.rank, visited.runNumber = member, rank, current.number
	switch {
	case t.links.FindGossipLink(node) != nil:
	case visited.dial != nil && visited.hasFailed() && visited.isSilent() && current.isSparse:
		if overlapAt := visited.dial.OpenedAt + overlapInterval; current.now < overlapAt {
			current.retryAt = min(current.retryAt, overlapAt)
		} else {
			current.due = append(current.due, visited)
		}
	case visited.dial != nil:
		if hedgeAt := visited.dial.OpenedAt + link.HedgeDelay; current.now < hedgeAt {
			current.retryAt = min(current.retryAt, hedgeAt)
		}
	case current.now < visited.retryAt:
		current.retryAt = min(current.retryAt, visited.retryAt)
	default:
		current.due = append(current.due, visited)
	}
	return visited
}

// dialContacts dials the due contacts, longest overdue first, within scanRate.
func (t *Topology) dialContacts(current *maintenanceRun, scanRate float64) {
	t.scanCredit = min(t.scanCredit+scanRate*current.elapsed.Seconds(), scanRate*scanBurst.Seconds())
	if len(current.due) == 0 {
		return
	}
	slotCount := max(minScanConcurrency, MaxScanConcurrency>>t.links.CountSlowHandshakes())
	for _, l := range t.links.ByID {
		if visited := current.findVisited(l.Peer.Node); visited != nil && visited.dial == l && visited.rank >= PriorityRankCount {
			slotCount--
		}
	}
	for _, due := range selectDue(current.due, max(0, min(slotCount, int(t.scanCredit)))) {
		if due.rank >= PriorityRankCount {
			t.scanCredit--
			t.CountEvent("overlay.scan_dials")
		}
		t.dialContact(current, due)
	}
	t.maintenance.scheduleRunAt(current.now + link.HedgeDelay)
}

// selectDue returns the contacts of a priority rank and scanCount others, longest overdue first.
func selectDue(due []*contact, scanCount int) []*contact {
	compareContacts := func(a, b *contact) int { return cmp.Or(cmp.Compare(a.retryAt, b.retryAt), cmp.Compare(a.rank, b.rank)) }
	var priority, scanned []*contact
	for _, candidate := range due {
		switch {
		case candidate.rank < PriorityRankCount:
			priority = append(priority, candidate)
		case len(scanned) < scanCount || (scanCount > 0 && compareContacts(candidate, scanned[scanCount-1]) < 0):
			index := sort.Search(len(scanned), func(index int) bool { return compareContacts(candidate, scanned[index]) < 0 })
			scanned = slices.Insert(scanned[:min(len(scanned), scanCount-1)], index, candidate)
		}
	}
	return slices.SortedStableFunc(slices.Values(append(priority, scanned...)), compareContacts)
}

func (t *Topology) dialContact(current *maintenanceRun, target *contact) {
	reason := link.PurposeMember
	if t.plan.member == nil {
		reason = link.PurposeJoiner
	}
	node := target.member.ID.Node
	target.retryAt = t.Environment.Now() + t.Environment.AddJitter(redialInterval)
	var dial *link.Link
	dial = t.links.DialLink(target.member.Endpoint, node, reason, func(reply *link.Hello, err error) {
		if errors.Is(err, link.ErrDialCanceled) {
			err = nil
		}
		if reason == link.PurposeJoiner && errors.Is(err, link.ErrOtherNode) {
			// Such a dial costs both hosts a handshake, and joiners may have replaced a whole site.
			t.scanCredit -= MinScanRate / 2
		} else if errors.Is(err, link.ErrOtherNode) {
			t.seeds.linkToReplacement(reply)
		}
		if target.dial == dial {
			if target.wasAccepted = err != nil && dial.IsAccepted; target.wasAccepted {
				target.retryAt = dial.OpenedAt + t.Environment.AddJitter(handshakeRedialInterval)
			}
			target.dial, target.failure = nil, classifyFailure(err)
		}
		t.maintenance.scheduleRun()
		if err != nil && !errors.Is(err, link.ErrPeerFull) && t.ExpectsPath(target.member) {
			t.observers.ReportUnreachable(dial)
		}
	})
	target.dial = dial
	if !target.wasAccepted && (target.hasFailed() || target.rank >= PriorityRankCount) {
		dial.HandleAcceptance = func() { t.admitHandshake(target, dial) }
	}
	if target.hasFailed() && current.isSparse {
		t.maintenance.scheduleRunAt(dial.OpenedAt + overlapInterval)
	}
}

// admitHandshake lets a walk start one handshake at a time. A dial across a cut
// costs one packet, but after a heal all of them are accepted at once, and only one is needed.
func (t *Topology) admitHandshake(target *contact, dial *link.Link) {
	now, other := t.Environment.Now(), target.walk.handshake
	isBusy := other != nil && !other.IsClosed && now < other.AcceptedAt+link.SlowHandshakeTime+2*(other.AcceptedAt-other.OpenedAt)
	if !isBusy {
		target.walk.handshake = dial
		return
	}
	t.CountEvent("overlay.handshakes_avoided")
	t.links.ReleaseLink(dial)
	if target.dial == dial {
		target.dial = nil
	}
	t.maintenance.scheduleRun()
}

// releaseSurplusLinks closes the outbound links that have not been required for
// SurplusLinkDelay. A peer that relied on such a link dials its own.
func (t *Topology) releaseSurplusLinks(current *maintenanceRun) {
	for _, l := range t.links.Gossip {
		if l.IsInbound || slices.Contains(current.required, l) {
			l.IsSurplus = false
			continue
		}
		// A join makes three links between members surplus, of which about one is in the tree.
		isKept := l.Purpose == link.PurposeMember && l.Peer.Site == t.Self.Site && t.isBusy(l)
		if !l.IsSurplus || (isKept && current.now >= l.CloseAt) {
			l.IsSurplus, l.CloseAt = true, current.now+SurplusLinkDelay
		}
		if current.now < l.CloseAt {
			t.maintenance.scheduleRunAt(l.CloseAt)
		} else {
			t.CountEvent("overlay.surplus_links_closed")
			t.links.ReleaseLink(l)
		}
	}
}

// cancelSurplusDials forgets the members that no walk reaches any more, and ends their dials.
// It keeps a dial
// that has sent its hello, because the peer may already rely on that link instead of its own dial.
func (t *Topology) cancelSurplusDials(current *maintenanceRun) {
	surplus := current.abandoned
	for node, previous := range t.contacts {
		if previous.runNumber == current.number {
			continue
		}
		delete(t.contacts, node)
		if previous.dial != nil {
			surplus = append(surplus, previous.dial)
		}
	}
	surplus = slices.DeleteFunc(surplus, func(l *link.Link) bool { return l.IsUp })
	slices.SortFunc(surplus, link.CompareIDs)
	for _, l := range surplus {
		t.links.ReleaseLink(l)
	}
}

// HandleNeighborLoss runs when a gossip link has ended. cause is nil if it ended on purpose.
func (t *Topology) HandleNeighborLoss(node hostid.Node, cause error) {
	if cause != nil {
		t.CountEvent("overlay.links_failed")
		if lost := t.contacts[node]; lost != nil {
			lost.failure = classifyFailure(cause)
		}
	}
	t.maintenance.scheduleRun()
}
