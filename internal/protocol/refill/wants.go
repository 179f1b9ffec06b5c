package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// One host at a time floods wants. It floods the offers that it receives as well,
// so every other host with waiters suppresses its own want and uses those.
const (
	// wantDelay is how long a waiter relies on hints while a request is in flight.
	wantDelay = 120 * time.Millisecond
	// wantInterval is the least time between two wants of one host.
	wantInterval = 250 * time.Millisecond
	// wantSuppression is how long another host's want replaces the own one. With
	// jitter it still exceeds wantInterval, so the same host sends the next want.
	wantSuppression = 420 * time.Millisecond
	// offerInterval is the least time between two offers of one host, and between two offer lists.
	offerInterval      = 100 * time.Millisecond
	maxOfferListLength = 64
	// offerListLifetime is how long an offer list shows that wants are being answered.
	offerListLifetime = 3 * wantInterval
	// sampledOfferCount is the number of offers that a sampled want aims at.
	sampledOfferCount = 64
)

type wantState struct {
	nextAt, sentAt, offeredAt time.Duration
	// listedAt and readyListedAt are the times of the last offerList, and of the last
	// with an address past its reuse delay.
	listedAt, readyListedAt time.Duration
	// isUnanswered means that the last own want has yielded no address past its reuse delay.
	isUnanswered bool
	// mustPublish means that no offerList has followed the last own want, and no lower
	// node's want either. Only such a list is sent while floods exceed their budget.
	mustPublish bool
	// unpublished is a uniform sample of the unpublishedCount offers since the last offerList.
	unpublished      []offer
	unpublishedCount int
	publishTask      *env.Task
}

// sendWantIfDue runs while there are waiters. It returns the loop time of the next want.
func (s *Supply) sendWantIfDue(hasAttempt bool) time.Duration {
	now, dueAt := s.environment.Now(), s.wants.nextAt
	if hasAttempt {
		dueAt = max(dueAt, s.waiters.queue[0].enqueuedAt+wantDelay)
	}
	if now < dueAt {
		return dueAt
	}
	if delay := s.network.DrawFloodDelay(); delay > 0 {
		s.wants.nextAt = now + delay
		return s.wants.nextAt
	}
	body := want{Domain: s.member.Self().Domain}
	if fleet := s.sumTotals(); !s.wants.isUnanswered && fleet.computeMeanFree() > 0 {
		body.SamplingPeriod = uint32(fleet.hostCount / sampledOfferCount)
	}
	s.countEvent("supply.wants_sent")
	s.network.Broadcast(messaging.Fleet, kindWant, body)
	s.wants.sentAt, s.wants.nextAt, s.wants.isUnanswered = now, now+wantInterval, true
	s.wants.mustPublish = true
	return s.wants.nextAt
}

func (s *Supply) handleWant(from hostid.Node, body *want) error {
	now := s.environment.Now()
	// Of the hosts that have sent wants concurrently, the lowest node continues.
	if now-s.wants.sentAt > wantInterval || from < s.self.Node {
		s.wants.nextAt = max(s.wants.nextAt, now+s.environment.AddJitter(wantSuppression))
		s.wants.mustPublish = s.wants.mustPublish && from >= s.self.Node
		if len(s.waiters.queue) > 0 {
			s.countEvent("supply.wants_suppressed")
		}
	}
	isSampled := body.SamplingPeriod <= 1 || s.environment.Random.Uint32N(body.SamplingPeriod) == 0
	if isSampled && now-s.wants.offeredAt >= offerInterval && s.local.Counts().Free > 0 && s.canDonateTo(body.Domain) {
		s.countEvent("supply.offers_sent")
		s.wants.offeredAt = now
		s.network.Send(from, kindOffer, s.buildOffer(s.local.CopySpace()))
	}
	return nil
}

func (s *Supply) handleOffer(from hostid.Node, received *offer) error {
	if err := checkSender(from, received.Node); err != nil {
		return err
	}
	s.offers.store(*received, fromDonor, s.environment.Now())
	s.wants.isUnanswered = s.wants.isUnanswered && received.ReadyCount == 0
	s.wants.unpublishedCount++
	if len(s.wants.unpublished) < maxOfferListLength {
		s.wants.unpublished = append(s.wants.unpublished, *received)
	} else if index := s.environment.Random.IntN(s.wants.unpublishedCount); index < maxOfferListLength {
		s.wants.unpublished[index] = *received
	}
	s.wants.publishTask.ScheduleWithin(offerInterval)
	s.postUpdate()
	return nil
}

func (s *Supply) publishOffers() {
	if s.wants.mustPublish || s.network.DrawFloodDelay() == 0 {
		s.countEvent("supply.offer_lists_sent")
		s.network.Broadcast(messaging.Fleet, kindOfferList, offerList{s.wants.unpublished})
		s.wants.mustPublish = false
	}
	s.recordOfferList(s.wants.unpublished)
	s.wants.unpublished, s.wants.unpublishedCount = nil, 0
}

func (s *Supply) recordOfferList(offers []offer) {
	s.wants.listedAt = s.environment.Now()
	if slices.ContainsFunc(offers, func(listed offer) bool { return listed.ReadyCount > 0 }) {
		s.wants.readyListedAt = s.wants.listedAt
	}
}

func (s *Supply) hasRecentOfferList() bool {
	return s.environment.Now()-s.wants.listedAt < offerListLifetime
}

// isFleetExhausted reports whether the recent wants have found only addresses in
// their reuse delay. Hints count those as free, so they are then misleading.
func (s *Supply) isFleetExhausted() bool {
	return s.hasRecentOfferList() && s.environment.Now()-s.wants.readyListedAt >= offerListLifetime
}

func (s *Supply) handleOfferList(_ hostid.Node, list *offerList) error {
	if err := checkLength("offers", len(list.Offers), maxOfferListLength); err != nil {
		return err
	}
	s.recordOfferList(list.Offers)
	for _, received := range list.Offers {
		s.offers.store(received, fromRelay, s.environment.Now())
	}
	if len(s.waiters.queue) > 0 {
		s.postUpdate()
	}
	return nil
}
