package refill

import (
	"cmp"
	"slices"
	"time"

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
	// offerLifetime is how long an offer is used.
	offerLifetime = 2 * time.Second
	maxOfferCount = 128
	// ownDomainWeight favors a grant over an export, which costs a quorum write.
	ownDomainWeight = 64
)

// search finds the donors that no matchmaker of the host knows: those on a small
// side of a cut, and those whose matchmakers are paused. It asks the overlay
// neighbors, then floods a query, and dials members if it hears from nobody.
type search struct {
	host     *transfer.Host
	self     hostid.Node
	calls    *callTable
	timeouts *Timeouts
	flood    *searchFlood
	// handleOffer runs after an offer has been stored.
	handleOffer func()

	// offers holds at most one offer per node, oldest first.
	offers                             []storedOffer
	neighborsProbedAt, membersProbedAt time.Duration
	// unprobed holds the members that the next rounds dial, in random order.
	unprobed []hostid.Node
}

type storedOffer struct {
	offer
	expiresAt time.Duration
}

func newSearch(host *transfer.Host, self hostid.Node, calls *callTable, timeouts *Timeouts, local *donor, handleOffer func()) *search {
	s := &search{host: host, self: self, calls: calls, timeouts: timeouts, handleOffer: handleOffer, neighborsProbedAt: distantPast, membersProbedAt: distantPast}
	s.flood = newSearchFlood(host, self, local, s.storeOffer)
	return s
}

func (s *search) storeOffer(received offer) {
	s.offers = slices.DeleteFunc(s.offers, func(stored storedOffer) bool { return stored.Node == received.Node })
	if received.AvailableCount > 0 && received.Node != s.self {
		s.offers = append(s.offers[max(0, len(s.offers)+1-maxOfferCount):], storedOffer{received, s.host.Now() + offerLifetime})
		s.handleOffer()
	}
}

func (s *search) hasOffer(isUrgent bool) bool {
	return slices.ContainsFunc(s.offers, func(stored storedOffer) bool {
		return s.host.Now() < stored.expiresAt && (isUrgent || stored.SpareCount > 0)
	})
}

// takeOffer removes an offer, drawn in proportion to what it could give.
func (s *search) takeOffer(requested order) (selected offer, found bool) {
	totalWeight, now := 0, s.host.Now()
	for _, stored := range s.offers {
		weight := int(stored.SpareCount)
		if requested.UrgentCount > 0 {
			weight = weight*ownDomainWeight + int(stored.AvailableCount)
		}
		if s.host.IsOwnDomain(stored.Domain) {
			weight *= ownDomainWeight
		} else if requested.IsLocal {
			continue
		}
		if weight > 0 && now < stored.expiresAt {
			if totalWeight += weight; s.host.Random.IntN(totalWeight) < weight {
				selected, found = stored.offer, true
			}
		}
	}
	s.storeOffer(offer{Node: selected.Node})
	return selected, found
}

// sendRequest asks node directly. Its first reply settles all of requested.
func (s *search) sendRequest(node hostid.Node, requested order, handle func(result) error) {
	s.host.Counters.Increment("refill.direct_requests_sent")
	id := s.calls.register(node, func(answer result) error {
		answer.SettledCount = requested.Count
		return handle(answer)
	})
	s.host.Network.Send(node, messaging.KindSpaceRequest, spaceRequest{
		ID: id, Recipient: requested.Recipient, Count: uint32(requested.Count), UrgentCount: uint32(requested.UrgentCount),
	})
}

func (s *search) handleSpaceReply(from hostid.Node, reply *spaceReply) error {
	if err := cmp.Or(transfer.CheckSender(from, reply.Remaining.Node), reply.Records.Validate(s.host.State.Plan().Size())); err != nil {
		return err
	}
	// An empty reply must not end the search for the other hosts on this side of a cut.
	if len(reply.Records) > 0 || reply.Remaining.AvailableCount > 0 {
		s.timeouts.RecordContact()
	}
	s.storeOffer(reply.Remaining)
	return s.calls.handleResult(from, result{ID: reply.ID, Donor: from, Grant: transfer.Grant{Records: reply.Records, Delays: reply.Delays}})
}

// probeNeighbors asks the overlay neighbors for their offers, which needs no dial.
func (s *search) probeNeighbors() {
	if now := s.host.Now(); now-s.neighborsProbedAt >= probeInterval {
		s.neighborsProbedAt = now
		for _, peer := range s.host.Network.Neighbors() {
			s.sendProbe(peer.Node)
		}
	}
}

func (s *search) sendProbe(node hostid.Node) {
	s.host.Counters.Increment("refill.probes_sent")
	self, _ := s.host.Owner.DescribeSelf()
	s.host.Network.Send(node, messaging.KindSpaceRequest, spaceRequest{Recipient: self})
}

// searchFleet runs while a request has waited for longestWait. It returns the loop
// time at which it must run again.
func (s *search) searchFleet(longestWait time.Duration, hasRecentTimeout bool) time.Duration {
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
	return min(now+probeInterval, s.flood.sendIfDue(longestWait))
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
		s.sendProbe(node)
	}
	s.unprobed = s.unprobed[count:]
}
