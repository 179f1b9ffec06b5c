package refill

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/hostid"
)

const (
	// maxParallelAttempts limits the requests in flight that are not overdue. A
	// shortage that one donor can cover has one.
	maxParallelAttempts = 24
	// maxCountPerRange limits spaceRequest.MinCountPerRange, which each failure halves.
	maxCountPerRange = 16
	// minHedgeDelay is about the round trip to a neighbor, with the donor's fsync.
	minHedgeDelay = 3 * time.Millisecond
	maxHedgeDelay = 125 * time.Millisecond
	// exportHedgeDelay covers an inter-site handshake and a quorum write.
	exportHedgeDelay = 350 * time.Millisecond
	// attemptLifetime is how long a reply can be matched with its request.
	attemptLifetime = 6 * time.Second
	// After probingTimeoutCount consecutive overdue requests the host only probes
	// donors, so that a backlog of late replies does not carry needless grants.
	probingTimeoutCount = 3
	maxParallelProbes   = 8
	// After maxFailureCount consecutive refusals and timeouts, a host whose shortage
	// is not imminent pauses for refillPause and then needs an event to try again.
	maxFailureCount = 12
	refillPause     = time.Second
	// reserveRefillDelay is how long a host that has given up its reserve waits for
	// hints to show whether any space is left to replace it.
	reserveRefillDelay = 10 * time.Second
	// urgentLeadTime is how long before exhaustion a host may take its peers' reserves.
	urgentLeadTime = 50 * time.Millisecond
	// redundancyInterval is how often the oldest waiter doubles the number of offers
	// that are taken up at once. Other hosts compete for the same offers, so asking
	// one donor after another can lose every race until the deadline.
	redundancyInterval = 250 * time.Millisecond
	// After lastResortWait the host uses hints and offers alike, and every request
	// takes any address, because slow disks may leave time for only one round trip.
	lastResortWait = 500 * time.Millisecond
)

// attempt is one spaceRequest without a reply.
type attempt struct {
	id     uint32
	donor  donor
	sentAt time.Duration
	// isOverdue means that the hedge delay has passed, so the host no longer relies on a reply.
	isOverdue bool
	isProbe   bool
}

type refillState struct {
	attempts      []attempt
	lastRequestID uint32
	hasShortage   bool
	// latency is a moving average of the time from a request to its grant.
	latency time.Duration
	// excessLatency averages the part of that time above exportHedgeDelay, which latency
	// excludes. It is 0 unless disks are slow or donors are overloaded.
	excessLatency time.Duration
	// timeoutCount counts overdue attempts since the last reply, and failureCount
	// overdue and refused attempts since the last grant.
	timeoutCount, failureCount int
	pausedUntil                time.Duration
}

// shortage describes what the host lacks at one instant.
type shortage struct {
	// missingCount is what the waiters and the low watermark need together.
	missingCount int
	// urgentCount is what the waiters and the next urgentLeadTime need.
	urgentCount int
	// isImminent means that the free addresses may run out within a second.
	isImminent     bool
	acceptsDelayed bool
}

// requestSpace sends the requests that the current shortage needs, if any. It
// returns the loop time at which it must run again.
func (s *Supply) requestSpace(counts allocator.Counts, lowWatermark int) time.Duration {
	now, waiterCount := s.environment.Now(), len(s.waiters.queue)
	s.expireAttempts()
	s.refill.hasShortage = counts.Free < lowWatermark+waiterCount
	if !s.refill.hasShortage || !s.canMoveSpace() {
		return distantFuture
	}
	s.markOverdueAttempts(counts.Free)
	isImminent := waiterCount > 0 || s.demand.predictCount(time.Second) > counts.Free
	if !isImminent && s.refill.failureCount >= maxFailureCount {
		s.countEvent("supply.refills_paused")
		s.refill.failureCount, s.refill.pausedUntil = 0, now+refillPause
	}
	if !isImminent && now < s.refill.pausedUntil {
		return distantFuture
	}
	s.startAttempts(shortage{
		missingCount:   lowWatermark + waiterCount - counts.Free,
		urgentCount:    waiterCount + max(0, min(s.demand.predictCount(urgentLeadTime), lowWatermark/2)-counts.Free),
		isImminent:     isImminent,
		acceptsDelayed: waiterCount > 0,
	})
	nextAt := distantFuture
	for _, sent := range s.refill.attempts {
		if !sent.isOverdue {
			nextAt = min(nextAt, sent.sentAt+s.computeHedgeDelay(sent, counts.Free))
		}
	}
	if waiterCount > 0 {
		nextAt = min(nextAt, s.sendWantIfDue(nextAt < distantFuture), now+offerInterval)
	}
	return nextAt
}

// startAttempts asks donors until the expected grants cover the shortage.
func (s *Supply) startAttempts(need shortage) {
	probeCount, minAttemptCount := 1, 1<<min(s.measureLongestWait()/redundancyInterval, 8)
	if need.isImminent {
		probeCount = min(s.refill.timeoutCount, maxParallelProbes)
	}
	for {
		attemptCount, expectedCount, expectedOwnDomainCount := s.sumAttempts()
		if minAttemptCount > 1 && attemptCount < minAttemptCount {
			expectedCount, expectedOwnDomainCount = 0, 0
		}
		// Urgent demand does not wait for an export while the own site has any address.
		if attemptCount >= maxParallelAttempts || expectedCount >= need.missingCount && expectedOwnDomainCount >= need.urgentCount {
			return
		}
		selected, found := s.selectDonor(need, expectedCount)
		isProbe := s.suspectsPartition() && !selected.isConfirmed
		if !found || isProbe && s.countProbes(s.isOwnDomain(selected.Domain)) >= probeCount {
			return
		}
		if isProbe {
			s.countEvent("supply.probes_sent")
			selected.expectedCount = 0
		}
		sent := attempt{donor: selected, isProbe: isProbe}
		s.sendSpaceRequest(sent, s.buildSpaceRequest(sent, need, max(0, need.urgentCount-expectedOwnDomainCount)))
	}
}

func (s *Supply) buildSpaceRequest(sent attempt, need shortage, urgentCount int) spaceRequest {
	request := spaceRequest{UrgentCount: uint32(urgentCount), AcceptsDelayed: true}
	if !sent.isProbe {
		request.Count = uint32(s.computeRequestCount(need, sent.donor.Domain))
	} else if s.isNearDeadline() {
		request.Count = uint32(urgentCount/maxParallelProbes + 1)
	}
	return request
}

func (s *Supply) isNearDeadline() bool { return s.measureLongestWait() >= lastResortWait }

// sumAttempts counts the attempts that are not overdue, and the addresses expected
// from all of them and from those in the own domain.
func (s *Supply) sumAttempts() (attemptCount, expectedCount, expectedOwnDomainCount int) {
	for _, sent := range s.refill.attempts {
		if !sent.isOverdue {
			attemptCount++
			expectedCount += sent.donor.expectedCount
			if s.isOwnDomain(sent.donor.Domain) {
				expectedOwnDomainCount += sent.donor.expectedCount
			}
		}
	}
	return attemptCount, expectedCount, expectedOwnDomainCount
}

// countProbes counts the probes in flight inside or outside the own domain. They
// are limited separately, because the latter take far longer.
func (s *Supply) countProbes(isInOwnDomain bool) (probeCount int) {
	for _, sent := range s.refill.attempts {
		if sent.isProbe && !sent.isOverdue && s.isOwnDomain(sent.donor.Domain) == isInOwnDomain {
			probeCount++
		}
	}
	return probeCount
}

func (s *Supply) suspectsPartition() bool { return s.refill.timeoutCount >= probingTimeoutCount }

func (s *Supply) computeRequestCount(need shortage, donorDomain hostid.Domain) int {
	return need.missingCount + s.computeRefillSize(s.getTotals(donorDomain).computeMeanFree())
}

func (s *Supply) sendSpaceRequest(sent attempt, request spaceRequest) {
	s.countEvent("supply.requests_sent")
	s.refill.lastRequestID++
	request.ID = s.refill.lastRequestID
	request.MinCountPerRange = min(request.Count/4, maxCountPerRange) >> s.refill.failureCount
	request.Recipient, _ = s.owner.DescribeSelf()
	sent.id, sent.sentAt = request.ID, s.environment.Now()
	s.refill.attempts = append(s.refill.attempts, sent)
	s.network.Send(sent.donor.Node, kindSpaceRequest, request)
}

// computeHedgeDelay returns how long the host relies on sent. It leaves time for
// several more donors before the free addresses run out.
func (s *Supply) computeHedgeDelay(sent attempt, freeCount int) time.Duration {
	exhaustionTime := time.Duration(float64(freeCount) / max(s.demand.burstRate, 1) * float64(time.Second))
	// On a slow disk, each redundant grant delays all of the donor's frames by an fsync.
	extension := min(2*s.refill.excessLatency, exhaustionTime/2)
	if !s.isOwnDomain(sent.donor.Domain) {
		return exportHedgeDelay + extension
	}
	return min(max(minHedgeDelay<<min(s.refill.timeoutCount, 8), exhaustionTime/8), maxHedgeDelay) + extension
}

func (s *Supply) expireAttempts() {
	s.refill.attempts = slices.DeleteFunc(s.refill.attempts, func(sent attempt) bool { return s.environment.Now()-sent.sentAt > attemptLifetime })
}

func (s *Supply) markOverdueAttempts(freeCount int) {
	for index := range s.refill.attempts {
		if sent := &s.refill.attempts[index]; !sent.isOverdue && s.environment.Now() >= sent.sentAt+s.computeHedgeDelay(*sent, freeCount) {
			s.countEvent("supply.requests_hedged")
			s.markOverdue(sent)
		}
	}
}

func (s *Supply) markOverdue(sent *attempt) {
	sent.isOverdue = true
	s.refill.timeoutCount++
	s.refill.failureCount++
	s.offers.markUnresponsive(sent.donor.Node, s.environment.Now())
}

func (s *Supply) handleUnreachable(node hostid.Node) {
	for index := range s.refill.attempts {
		if sent := &s.refill.attempts[index]; !sent.isOverdue && sent.donor.Node == node {
			s.countEvent("supply.donors_unreachable")
			s.markOverdue(sent)
			s.postUpdate()
		}
	}
}

func (s *Supply) isAwaitingReply(node hostid.Node) bool {
	return slices.ContainsFunc(s.refill.attempts, func(sent attempt) bool { return !sent.isOverdue && sent.donor.Node == node })
}

func (s *Supply) handleSpaceReply(from hostid.Node, reply *spaceReply) error {
	if err := cmp.Or(checkSender(from, reply.Remaining.Node), checkLength("referrals", len(reply.Referrals), maxOfferListLength)); err != nil {
		return err
	}
	if err := s.receiveGrant(from, reply.Records, reply.Delays); err != nil {
		return err
	}
	now := s.environment.Now()
	s.offers.store(reply.Remaining, fromDonor, now)
	for _, referral := range reply.Referrals {
		s.offers.store(referral, fromHints, now)
	}
	s.refill.timeoutCount = 0
	if index := slices.IndexFunc(s.refill.attempts, func(sent attempt) bool { return sent.id == reply.ID }); index >= 0 {
		answered := s.refill.attempts[index]
		s.refill.attempts = slices.Delete(s.refill.attempts, index, index+1)
		if len(reply.Records) > 0 {
			s.countEvent("supply.grants_received")
			s.refill.failureCount = 0
			if answered.donor.expectedCount > 0 {
				s.refill.excessLatency += (max(0, now-answered.sentAt-exportHedgeDelay) - s.refill.excessLatency) / 2
				s.refill.latency += (min(now-answered.sentAt, exportHedgeDelay) - s.refill.latency) / 4
			}
		} else if !answered.isProbe {
			s.countEvent("supply.refusals_received")
			s.refill.failureCount++
		}
	}
	s.updateSupply()
	return nil
}
