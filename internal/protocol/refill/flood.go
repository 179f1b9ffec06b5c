package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// floodInterval is how long a request waits before a query, and the least time between two queries.
	floodInterval = 250 * time.Millisecond
	// minOfferAge is how long a host must have had space to answer a query. Matchmaking
	// takes space sooner than that, so a query in a full block has no answers.
	minOfferAge = 800 * time.Millisecond
	// floodSuppression is how long another host's query replaces the own one. With
	// jitter it still exceeds floodInterval, so the same host sends the next query.
	floodSuppression = 420 * time.Millisecond
	// maxOfferListLength is also the number of offers that a sampled query aims at.
	maxOfferListLength = 64
)

// searchFlood asks the whole fleet for offers. One host per site floods queries. It
// floods the offers that it receives as well, so the others suppress their own.
type searchFlood struct {
	host       *transfer.Host
	self       hostid.Node
	local      *donor
	storeOffer func(offer)

	nextAt, sentAt, offeredAt time.Duration
	// waitedAt is when waiterCount requests were last seen waiting.
	waitedAt    time.Duration
	waiterCount int
	// isUnanswered means that no offer has followed the last query of this host.
	isUnanswered bool
	unpublished  []offer
	publishTask  *env.Task
}

func newSearchFlood(host *transfer.Host, self hostid.Node, local *donor, storeOffer func(offer)) *searchFlood {
	f := &searchFlood{host: host, self: self, local: local, storeOffer: storeOffer, sentAt: env.DistantPast, offeredAt: env.DistantPast, waitedAt: env.DistantPast}
	f.publishTask = env.NewTask(host, f.publishOffers)
	return f
}

// sendIfDue runs while a request has waited for longestWait. It returns the loop time of the next query.
func (f *searchFlood) sendIfDue(waiterCount int, longestWait time.Duration, broadcast func(samplingPeriod uint32)) time.Duration {
	now := f.host.Now()
	f.waitedAt, f.waiterCount = now, waiterCount
	if dueAt := max(f.nextAt, now-longestWait+floodInterval); now < dueAt {
		return dueAt
	}
	if delay := f.host.Network.DrawFloodDelay(); delay > 0 {
		f.nextAt = now + delay
		return f.nextAt
	}
	samplingPeriod := uint32(0)
	if !f.isUnanswered && f.local.demand.estimateMeanFree() >= 1 {
		samplingPeriod = uint32(f.host.CountMembers() / maxOfferListLength)
	}
	f.host.Counters.Increment("refill.queries_flooded")
	broadcast(samplingPeriod)
	f.sentAt, f.nextAt, f.isUnanswered = now, now+floodInterval, true
	return f.nextAt
}

func (f *searchFlood) handleQuery(from hostid.Node, body *query) error {
	if from == f.self {
		return nil
	}
	now := f.host.Now()
	// Of the hosts that have sent queries concurrently, the lowest node continues.
	// Another site's query replaces none, because a donor that cannot export does not answer it.
	if f.host.IsOwnDomain(body.Domain) && (now-f.sentAt > floodInterval || from < f.self) {
		f.nextAt = max(f.nextAt, now+f.host.AddJitter(floodSuppression))
	}
	if !f.local.isSampled(body.SamplingPeriod) || now-f.offeredAt < probeInterval {
		return nil
	}
	own := f.local.buildOffer(body.Domain, nil)
	if own.TotalCount > 0 && (f.local.buildInventory().AvailableCount == 0 || now-f.local.availableSince >= minOfferAge) {
		f.host.Counters.Increment("refill.offers_sent")
		f.offeredAt = now
		f.host.Network.Send(from, messaging.KindOffer, own)
	}
	return nil
}

func (f *searchFlood) handleOffer(from hostid.Node, received *offer) error {
	if err := transfer.CheckSender(from, received.Node); err != nil {
		return err
	}
	f.isUnanswered = f.isUnanswered && received.AvailableCount == 0
	f.storeOffer(*received)
	if len(f.unpublished) < maxOfferListLength {
		f.unpublished = append(f.unpublished, *received)
	}
	f.publishTask.ScheduleWithin(probeInterval)
	return nil
}

func (f *searchFlood) publishOffers() {
	if f.host.Network.DrawFloodDelay() == 0 {
		f.host.Counters.Increment("refill.offer_lists_sent")
		f.host.Network.Broadcast(messaging.Fleet, messaging.KindOfferList, offerList{f.unpublished})
	}
	f.unpublished = nil
}

func (f *searchFlood) handleOfferList(from hostid.Node, list *offerList) error {
	if err := transfer.CheckLength("offers", len(list.Offers), maxOfferListLength); err != nil || from == f.self {
		return err
	}
	// Every waiting host gets the same list. One that tried all of it would lose
	// race after race, and meanwhile send its matchmaker no order. So each takes
	// random offers for twice its waiters, as other hosts may take some first.
	for missingCount := 2*f.waiterCount - 1; missingCount > 0 && len(list.Offers) > 0 && f.host.Now()-f.waitedAt <= 2*probeInterval; {
		index := f.host.Random.IntN(len(list.Offers))
		missingCount -= int(list.Offers[index].TotalCount)
		f.storeOffer(list.Offers[index])
		list.Offers = slices.Delete(list.Offers, index, index+1)
	}
	return nil
}
