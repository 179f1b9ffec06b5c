package refill

import (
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

// searchFlood asks the whole fleet for offers. One host at a time floods queries. It
// floods the offers that it receives as well, so the others suppress their own.
type searchFlood struct {
	host       *transfer.Host
	self       hostid.Node
	local      *donor
	storeOffer func(offer)

	nextAt, sentAt, offeredAt time.Duration
	// waitedAt is when a request was last seen waiting.
	waitedAt time.Duration
	// isUnanswered means that no offer has followed the last query of this host.
	isUnanswered bool
	unpublished  []offer
	publishTask  *env.Task
}

func newSearchFlood(host *transfer.Host, self hostid.Node, local *donor, storeOffer func(offer)) *searchFlood {
	w := &searchFlood{host: host, self: self, local: local, storeOffer: storeOffer, sentAt: distantPast, offeredAt: distantPast, waitedAt: distantPast}
	w.publishTask = env.NewTask(host, w.publishOffers)
	return w
}

// sendIfDue runs while a request has waited for longestWait. It returns the loop time of the next query.
func (w *searchFlood) sendIfDue(longestWait time.Duration) time.Duration {
	now := w.host.Now()
	w.waitedAt = now
	if dueAt := max(w.nextAt, now-longestWait+floodInterval); now < dueAt {
		return dueAt
	}
	if delay := w.host.Network.DrawFloodDelay(); delay > 0 {
		w.nextAt = now + delay
		return w.nextAt
	}
	body := query{Domain: w.host.Member.Self().Domain}
	if !w.isUnanswered && w.local.demand.estimateMeanFree() >= 1 {
		body.SamplingPeriod = uint32(w.host.CountMembers() / maxOfferListLength)
	}
	w.host.Counters.Increment("refill.queries_flooded")
	w.host.Network.Broadcast(messaging.Fleet, messaging.KindSearch, body)
	w.sentAt, w.nextAt, w.isUnanswered = now, now+floodInterval, true
	return w.nextAt
}

func (w *searchFlood) handleQuery(from hostid.Node, body *query) error {
	if from == w.self {
		return nil
	}
	now := w.host.Now()
	// Of the hosts that have sent queries concurrently, the lowest node continues.
	if now-w.sentAt > floodInterval || from < w.self {
		w.nextAt = max(w.nextAt, now+w.host.AddJitter(floodSuppression))
	}
	if body.SamplingPeriod > 1 && w.host.Random.Uint32N(body.SamplingPeriod) != 0 || now-w.offeredAt < probeInterval {
		return nil
	}
	if own := w.local.buildOffer(body.Domain); own.AvailableCount > 0 && now-w.local.availableSince >= minOfferAge {
		w.host.Counters.Increment("refill.offers_sent")
		w.offeredAt = now
		w.host.Network.Send(from, messaging.KindOffer, own)
	}
	return nil
}

func (w *searchFlood) handleOffer(from hostid.Node, received *offer) error {
	if err := transfer.CheckSender(from, received.Node); err != nil {
		return err
	}
	w.isUnanswered = false
	w.storeOffer(*received)
	if len(w.unpublished) < maxOfferListLength {
		w.unpublished = append(w.unpublished, *received)
	}
	w.publishTask.ScheduleWithin(probeInterval)
	return nil
}

func (w *searchFlood) publishOffers() {
	if w.host.Network.DrawFloodDelay() == 0 {
		w.host.Counters.Increment("refill.offer_lists_sent")
		w.host.Network.Broadcast(messaging.Fleet, messaging.KindOfferList, offerList{w.unpublished})
	}
	w.unpublished = nil
}

func (w *searchFlood) handleOfferList(from hostid.Node, list *offerList) error {
	if err := transfer.CheckLength("offers", len(list.Offers), maxOfferListLength); err != nil || from == w.self {
		return err
	}
	// Every waiting host gets the same list. One that tried all of it would lose
	// race after race, and meanwhile send its matchmaker no order.
	if len(list.Offers) > 0 && w.host.Now()-w.waitedAt <= 2*probeInterval {
		w.storeOffer(list.Offers[w.host.Random.IntN(len(list.Offers))])
	}
	return nil
}
