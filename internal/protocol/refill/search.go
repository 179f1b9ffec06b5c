package refill

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

const (
	// maxSmallHostCount is the number of hosts up to which one of them may send a message to each.
	maxSmallHostCount = 64
	// roundInterval separates two rounds of probes, and passInterval two probes of one host.
	roundInterval = 25 * time.Millisecond
	passInterval  = 500 * time.Millisecond
	// maxDialedProbeCount limits the probes of one round that need a dial.
	maxDialedProbeCount = 4
	// floodDelay is how long a search runs before its first flood, and floodInterval the time between two floods.
	floodDelay    = 200 * time.Millisecond
	floodInterval = 400 * time.Millisecond
	// auditInterval replaces floodInterval while every host reports. Such a flood finds only the space of a lost report.
	auditInterval = 10 * time.Second
	// sampledAnswerCount is the number of hosts that a first flood asks.
	sampledAnswerCount = 64
	// presumedOfferCount limits the first order to a host that has not answered a probe.
	presumedOfferCount = 64
)

// search finds the donors that report to no reachable matchmaker: those on a small side of a cut, those
// whose matchmakers are paused, and those with addresses of one subnet. It runs only on a matchmaker
// that has no source for an order. A donor that answers becomes a source, and so part of the matchmaker's sums.
type search struct {
	*matchmaker
	topology *topology
	task     *env.Task

	// startedAt is when the current run of rounds began.
	startedAt, roundAt, passAt, checkedAt time.Duration
	// unprobed holds the members that the next rounds dial.
	unprobed []hostid.Node
	// requestedAt is when this host last wanted a flood, floodedAt when it last sent
	// one, and observedAt when any host of its domain did.
	requestedAt, floodedAt, observedAt time.Duration
	// isUnanswered means that no donor has answered the last flood.
	isUnanswered bool
}

func newSearch(shared *topology, local *matchmaker) *search {
	const never = env.DistantPast
	s := &search{matchmaker: local, topology: shared, roundAt: never, passAt: never, checkedAt: never, requestedAt: never, floodedAt: never, observedAt: never}
	s.task = env.NewTask(local.host, s.continueSearch)
	return s
}

func (s *search) continueSearch() {
	queued, found := s.findQueuedOrder()
	if lateness := s.task.MeasureLateness(); found && lateness > maxTimerDelay {
		// The answers may wait for the processor as the timer has, and more probes would delay them.
		s.task.Reschedule(min(4*lateness, orderQueueTimeout))
	} else if found {
		s.runRound(queued)
	}
}

// runRound follows an order without a source, and is repeated while one is queued.
func (s *search) runRound(unfilled order) {
	now := s.host.Now()
	// A host that hears from no peer refuses 250 ms after its last resort begins, so that flood cannot await a round.
	needsAudit := unfilled.IsLastResort && now-s.observedAt >= auditInterval
	isAuditDue := needsAudit && now-s.requestedAt >= auditInterval && s.topology.role == roleRoot
	if (s.task.IsScheduled() && !isAuditDue) || unfilled.IsLocal {
		return
	}
	if now-s.roundAt > passInterval {
		s.startedAt = now
	}
	s.roundAt = now
	self, _ := s.host.Owner.DescribeSelf()
	probe := order{Recipient: self, Spans: unfilled.Spans, HasWaiters: unfilled.HasWaiters, IsLastResort: unfilled.IsLastResort}
	isComplete, delay := s.countMissingHosts() <= 0, floodDelay
	if !isComplete && (unfilled.UrgentCount > 0 || s.topology.role == roleNone) {
		s.probeHosts(probe, unfilled.UrgentCount > 0)
		if len(s.unprobed) > 0 {
			delay = roundInterval
		}
	}
	needsFlood := !isComplete || needsAudit
	isDue := now-s.startedAt >= floodDelay && now-s.requestedAt >= floodDelay
	if unfilled.HasWaiters && needsFlood && isDue && s.mayFlood(probe) {
		s.requestedAt = now
		s.requestFlood(probe)
	} else if lowest := s.findLowestRoot(); lowest != nil && !needsFlood && now-s.observedAt < RequestTimeout {
		// The reports of what that flood has found may be lost too. A result has the same sum.
		s.forwardOrder(lowest, order{Recipient: self}, func(result) error { return nil })
	}
	if unfilled.UrgentCount > 0 {
		s.task.Reschedule(delay)
	}
}

// checkSources follows a timeout of a waiting request's order. In a small site, one cut can silence
// nearly all sources, and the request has no time for a timeout of each. So all count as silent until
// they answer a probe, and the first that does gets the queued order.
func (s *search) checkSources() {
	now := s.host.Now()
	if !s.topology.isInSmallSite() || now-s.checkedAt < passInterval {
		return
	}
	s.checkedAt = now
	self, _ := s.host.Owner.DescribeSelf()
	for _, known := range slices.Concat(s.sources.hosts.sources, s.sources.groups.sources, s.sources.sites.sources) {
		if known.canGive() && known.orderedAt == env.DistantFuture {
			s.forwardOrder(known, order{Recipient: self}, func(result) error { return nil })
			known.orderedAt = env.DistantPast
		}
	}
}

func (s *search) countMissingHosts() int {
	if s.topology.base != nil {
		// A named pool's CoveredCount counts addresses, and each missing one may have another owner.
		counts, addressCount := s.topology.countAddressesByOwner(), 0
		for _, ownedCount := range counts {
			addressCount += ownedCount
		}
		return min(addressCount-s.sources.countCovered(), len(counts))
	}
	return s.topology.countAllActive() - s.sources.countCovered()
}

// probeHosts first asks the hosts that need no dial. In a small site, later rounds dial the other members.
func (s *search) probeHosts(probe order, mayDial bool) {
	now := s.host.Now()
	switch {
	case len(probe.Spans) > 0:
		for _, node := range sampleOwners(s.host, block.NewSet(probe.Spans...)) {
			s.sendProbe(node, probe)
		}
	case len(s.unprobed) > 0 && mayDial:
		count := min(len(s.unprobed), maxDialedProbeCount)
		for _, node := range s.unprobed[:count] {
			s.host.Network.ExpireRoute(node)
			s.sendProbe(node, probe)
		}
		s.unprobed = s.unprobed[count:]
	case now-s.passAt >= passInterval:
		s.passAt, s.unprobed = now, nil
		for _, node := range s.listCandidates() {
			if canMatchWith(s.host, s.topology.self, node) {
				s.sendProbe(node, probe)
			} else {
				s.unprobed = append(s.unprobed, node)
			}
		}
		s.host.Random.Shuffle(len(s.unprobed), func(i, j int) { s.unprobed[i], s.unprobed[j] = s.unprobed[j], s.unprobed[i] })
	}
}

// listCandidates returns the host's matchmakers and neighbors, and the members of a small site. It omits those that this host covers.
func (s *search) listCandidates() []hostid.Node {
	nodes := s.topology.matchmakerLinks.listLinked()
	for _, peer := range s.host.Network.Neighbors() {
		nodes = append(nodes, peer.Node)
	}
	if s.topology.isInSmallSite() {
		nodes = append(nodes, s.host.ListActiveNodes(s.topology.domain)...)
	}
	if s.topology.base != nil {
		// Most hosts own no address of a named pool.
		counts := s.topology.countAddressesByOwner()
		nodes = slices.DeleteFunc(nodes, func(node hostid.Node) bool { return counts[node] == 0 })
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node hostid.Node) bool {
		known := s.sources.hosts.findSource(node)
		return node == s.topology.self || (known != nil && known.CoveredCount > 0 && !s.sources.hosts.isSilent(known, s.host.Now()))
	})
}

// mayFlood is false while a higher matchmaker has a link, even a silent one, unless the whole fleet is small.
// So in a large fleet, no timeout causes a flood.
func (s *search) mayFlood(probe order) bool {
	switch {
	case len(probe.Spans) > 0 || s.topology.role == roleRoot || s.host.CountMembers() <= maxSmallHostCount:
		return true
	case s.topology.role == roleNone:
		return s.topology.matchmakerLinks.isCutOff() || (probe.IsLastResort && !s.topology.hasHierarchy)
	}
	return s.topology.parentLinks.isCutOff()
}

// findLowestRoot returns the lowest root in reach, or nil if that is this host.
func (s *search) findLowestRoot() (lowest *source) {
	for _, known := range s.sources.groups.sources {
		// A root that covers no host is resuming, or runs a daemon that does not search for others.
		isUsable := known.CoveredCount > 0 && !s.sources.groups.isSilent(known, s.host.Now())
		if isUsable && known.node < s.topology.self && (lowest == nil || known.node < lowest.node) {
			lowest = known
		}
	}
	return lowest
}

// requestFlood leaves the flood to the lowest root in reach, so that a site sends only one.
func (s *search) requestFlood(probe order) {
	if lowest := s.findLowestRoot(); lowest == nil {
		s.floodProbe(probe)
	} else {
		s.forwardOrder(lowest, probe, func(result) error { return nil })
	}
}

// floodProbe asks a sample of the missing hosts, or all hosts if the last flood had no answer.
func (s *search) floodProbe(requested order) {
	now := s.host.Now()
	if now-s.floodedAt < floodInterval || s.host.Network.DrawFloodDelay() > 0 {
		return
	}
	self, _ := s.host.Owner.DescribeSelf()
	probe := order{Recipient: self, Spans: requested.Spans, IsLastResort: requested.IsLastResort, SamplingPeriod: 1}
	if !s.isUnanswered || now-s.floodedAt > RequestTimeout {
		probe.SamplingPeriod = uint32(max(1, s.countMissingHosts()/sampledAnswerCount))
	}
	s.floodedAt, s.observedAt, s.isUnanswered = now, now, true
	s.host.Counters.Increment("refill.queries_flooded")
	s.sendProbe(0, probe)
}

// recordProbe follows each probe that the host receives.
func (s *search) recordProbe(probe order) {
	if probe.SamplingPeriod > 0 && len(probe.Spans) == 0 && s.host.IsOwnDomain(probe.Recipient.ID.Domain) {
		s.observedAt = s.host.Now()
	}
}

// presumeOffer makes node a source without a probe if it is in another domain, and the host's only neighbor. The earlier floods
// have reached no host, and after a distant handshake a waiting request has time for only one round trip. The result corrects the offer.
func (s *search) presumeOffer(node hostid.Node) {
	if neighbors := s.host.Network.Neighbors(); len(neighbors) != 1 || neighbors[0].Node != node {
		return
	}
	for _, newest := range s.host.State.Epochs() {
		if newest.FindActiveMember(node) != nil && !s.host.IsOwnDomain(newest.Domain) {
			offer := inventory{Domain: newest.Domain, AvailableCount: presumedOfferCount}
			s.sources.foreign.storeOffer(node, offer)
			s.handleChange(offer)
		}
	}
}

// sendProbe floods probe if node is 0.
func (s *search) sendProbe(node hostid.Node, probe order) {
	if probe.Recipient.ID.IsZero() {
		// The host has lost its identity, and its hosts will turn to other matchmakers.
		return
	}
	s.host.Counters.Increment("refill.probes_sent")
	s.calls.sendOrder(node, probe, func(answer result) error {
		offer, err := answer.decodeInventory()
		if err != nil {
			return err
		}
		s.isUnanswered = s.isUnanswered && !offer.canGive()
		table := &s.sources.foreign
		if s.host.IsOwnDomain(offer.Domain) {
			table = &s.sources.hosts
		}
		table.storeOffer(cmp.Or(node, answer.Donor), offer)
		s.handleChange(offer)
		return nil
	})
}
