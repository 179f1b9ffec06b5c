package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// probeInterval separates two rounds of probes.
	probeInterval = 100 * time.Millisecond
	// maxDialedProbeCount limits a round of probes that need a dial each.
	maxDialedProbeCount = 8
	// maxProbedSiteSize is the number of hosts that such rounds reach before a request's deadline.
	maxProbedSiteSize = 8 * maxDialedProbeCount
	// pinnedDelay is how long a request waits before it accepts a pinned address, or one that
	// its owner withholds. By then a query has asked every host for another.
	pinnedDelay = 2*floodInterval + probeInterval
	// maxPinnedDelay leaves the time for one grant inside the site.
	maxPinnedDelay = RequestTimeout - floodInterval
	// offerLifetime is how long an offer is used.
	offerLifetime = 2 * time.Second
	maxOfferCount = 128
	// ownDomainWeight favors a grant over an export, which costs a quorum write.
	ownDomainWeight = 64
)

// search finds the donors that no matchmaker of the host knows: those on a small
// side of a cut, those whose matchmakers are paused, and those with pinned addresses
// or with addresses of one subnet. It asks a few likely donors, then floods a query,
// and dials members if it hears from nobody.
type search struct {
	host     *transfer.Host
	self     hostid.Node
	calls    *callTable
	timeouts *Timeouts
	flood    *searchFlood
	// handleOffer runs after an offer has been stored.
	handleOffer func()

	filter addressFilter
	// offers holds at most one offer per node, oldest first.
	offers                          []storedOffer
	donorsProbedAt, membersProbedAt time.Duration
	// unprobed holds the members that the next rounds dial, in random order.
	unprobed []hostid.Node
}

type storedOffer struct {
	offer
	expiresAt time.Duration
}

func newSearch(host *transfer.Host, self hostid.Node, calls *callTable, timeouts *Timeouts, local *donor, handleOffer func()) *search {
	s := &search{host: host, self: self, calls: calls, timeouts: timeouts, handleOffer: handleOffer, donorsProbedAt: env.DistantPast, membersProbedAt: env.DistantPast}
	s.flood = newSearchFlood(host, self, local, s.storeOffer)
	return s
}

func (s *search) storeOffer(received offer) {
	s.offers = slices.DeleteFunc(s.offers, func(stored storedOffer) bool { return stored.Node == received.Node })
	if received.TotalCount > 0 && received.Node != s.self {
		s.offers = append(s.offers[max(0, len(s.offers)+1-maxOfferCount):], storedOffer{received, s.host.Now() + offerLifetime})
		s.handleOffer()
	}
}

func (o offer) computeWeight(isUrgent bool) int {
	if isUrgent {
		return int(o.SpareCount)*ownDomainWeight + int(o.AvailableCount)
	}
	return int(o.SpareCount)
}

// takeOffer removes an offer, drawn in proportion to what it could give. Pinned addresses come last.
func (s *search) takeOffer(requested order) (selected offer, found bool) {
	selected, found = s.drawOffer(requested.IsLocal, func(stored offer) int { return stored.computeWeight(requested.UrgentCount > 0) })
	if !found && s.filter.AcceptsPinned && !requested.IsLocal {
		selected, found = s.drawOffer(false, func(stored offer) int { return int(stored.TotalCount) })
	}
	s.storeOffer(offer{Node: selected.Node})
	return selected, found
}

func (s *search) drawOffer(isLocal bool, computeWeight func(offer) int) (selected offer, found bool) {
	totalWeight, now := 0, s.host.Now()
	for _, stored := range s.offers {
		weight := computeWeight(stored.offer)
		if s.host.IsOwnDomain(stored.Domain) {
			weight *= ownDomainWeight
		} else if isLocal {
			continue
		}
		if weight > 0 && now < stored.expiresAt {
			if totalWeight += weight; s.host.Random.IntN(totalWeight) < weight {
				selected, found = stored.offer, true
			}
		}
	}
	return selected, found
}

// sendOrder asks node directly. Its first reply settles all of requested.
func (s *search) sendOrder(node hostid.Node, requested order, handle func(result) error) {
	s.host.Counters.Increment("refill.direct_requests_sent")
	s.sendRequest(node, spaceRequest{Count: uint32(requested.Count), UrgentCount: uint32(requested.UrgentCount)}, func(answer result) error {
		answer.SettledCount = requested.Count
		return handle(answer)
	})
}

// sendProbe asks node for its offer. With node 0 it asks one in samplingPeriod hosts.
func (s *search) sendProbe(node hostid.Node, samplingPeriod uint32) {
	s.host.Counters.Increment("refill.probes_sent")
	s.sendRequest(node, spaceRequest{SamplingPeriod: samplingPeriod}, func(result) error { return nil })
}

// sendRequest completes request, and floods it if node is 0.
func (s *search) sendRequest(node hostid.Node, request spaceRequest, handle func(result) error) {
	request.Recipient, _ = s.host.Owner.DescribeSelf()
	request.Filter = s.filter
	request.ID = s.calls.registerCall(node, func(answer result) error {
		s.storeOffer(answer.remaining)
		return handle(answer)
	})
	if node == 0 {
		s.host.Network.Broadcast(messaging.Fleet, messaging.KindSpaceRequest, request)
	} else {
		s.host.Network.Send(node, messaging.KindSpaceRequest, request)
	}
}

// probeLikelyDonors asks the overlay neighbors, which needs no dial, or a few owners of the subnet.
func (s *search) probeLikelyDonors() {
	now := s.host.Now()
	if now-s.donorsProbedAt < probeInterval {
		return
	}
	s.donorsProbedAt = now
	if len(s.filter.Spans) > 0 {
		for _, node := range sampleOwners(s.host, block.NewSet(s.filter.Spans...)) {
			s.sendProbe(node, 0)
		}
		return
	}
	for _, peer := range s.host.Network.Neighbors() {
		s.sendProbe(peer.Node, 0)
	}
}

// searchFleet runs while waiterCount requests wait, one for longestWait. It returns the loop
// time at which it must run again.
func (s *search) searchFleet(waiterCount int, longestWait time.Duration, hasRecentTimeout bool) time.Duration {
	now := s.host.Now()
	// Just after a cut, the overlay has not yet found the hosts on this side of it.
	silence := min(longestWait, now-s.timeouts.contactAt-orderQueueTimeout)
	// A timeout suggests such a cut even if some peers answer, and a small site can be probed in time.
	mayHaveHiddenDonor := hasRecentTimeout && longestWait >= floodInterval && s.countSiteMembers() <= maxProbedSiteSize
	if s.timeouts.contactAt < now-longestWait || mayHaveHiddenDonor {
		silence = longestWait
	}
	if silence >= probeInterval && now-s.membersProbedAt >= probeInterval {
		s.membersProbedAt = now
		s.probeMembers(min(1<<min(silence/probeInterval-1, 8), maxDialedProbeCount))
	}
	nextAt := s.membersProbedAt + probeInterval
	if nextAt <= now {
		nextAt = now + probeInterval
	}
	return min(nextAt, s.flood.sendIfDue(waiterCount, longestWait, s.broadcastQuery))
}

// probeBeforeExhaustion runs while matchmaking fails and a request is about to wait. In a small site all
// matchmakers and neighbors can be paused while other members have space. It sends at most one
// round for the order that has timed out at timedOutAt.
func (s *search) probeBeforeExhaustion(timedOutAt time.Duration) {
	if timedOutAt-s.membersProbedAt >= probeInterval && s.countSiteMembers() <= maxProbedSiteSize {
		s.membersProbedAt = s.host.Now()
		s.probeMembers(maxDialedProbeCount)
	}
}

func (s *search) broadcastQuery(samplingPeriod uint32) {
	if len(s.filter.Spans) > 0 {
		// Other hosts could not share its offers, so it must not suppress their queries.
		s.sendProbe(0, samplingPeriod)
	} else {
		s.host.Network.Broadcast(messaging.Fleet, messaging.KindSearch, query{Domain: s.host.Member.Self().Domain, SamplingPeriod: samplingPeriod})
	}
}

func (s *search) countSiteMembers() int {
	return len(s.host.State.Epoch(s.host.Member.Self().Domain).Members)
}

func (s *search) probeMembers(count int) {
	if len(s.unprobed) == 0 {
		s.unprobed = slices.DeleteFunc(s.host.ListActiveNodes(s.host.Member.Self().Domain), func(node hostid.Node) bool { return node == s.self })
		s.host.Random.Shuffle(len(s.unprobed), func(i, j int) { s.unprobed[i], s.unprobed[j] = s.unprobed[j], s.unprobed[i] })
	}
	count = min(count, len(s.unprobed))
	for _, node := range s.unprobed[:count] {
		s.host.Network.ExpireRoute(node)
		s.sendProbe(node, 0)
	}
	s.unprobed = s.unprobed[count:]
}
