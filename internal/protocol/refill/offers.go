package refill

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
)

const (
	// offerLifetime is how long an offer overrides the hints. Gossip catches up within it.
	offerLifetime = 2 * time.Second
	// relayedOfferAge is the assumed age of an offer that another host has relayed.
	relayedOfferAge = 200 * time.Millisecond
	// maxOfferCount limits the stored offers.
	maxOfferCount = 1024
	// unresponsiveBackoff is how long a donor that did not answer is avoided.
	unresponsiveBackoff = 10 * time.Second
)

// offerSource says who has stated an offer.
type offerSource uint8

const (
	// fromHints is a third host's estimate.
	fromHints offerSource = iota
	// fromRelay is the donor's own statement, in an offerList.
	fromRelay
	// fromDonor is the donor's own statement to this host.
	fromDonor
)

type storedOffer struct {
	offer
	source     offerSource
	receivedAt time.Duration
}

// offerTable holds recent knowledge about single donors.
type offerTable struct {
	byNode     map[hostid.Node]storedOffer
	timedOutAt map[hostid.Node]time.Duration
	prunedAt   time.Duration
}

func (t *offerTable) store(received offer, source offerSource, now time.Duration) {
	t.prune(now)
	previous, found := t.find(received.Node, now)
	switch {
	case !found && len(t.byNode) >= maxOfferCount && source != fromDonor,
		found && source == fromHints,
		found && source == fromRelay && previous.source == fromDonor && now-previous.receivedAt < relayedOfferAge:
		return
	case !found && len(t.byNode) >= maxOfferCount:
		clear(t.byNode)
	}
	if source != fromHints {
		delete(t.timedOutAt, received.Node)
	}
	t.byNode[received.Node] = storedOffer{received, source, now}
}

func (t *offerTable) find(node hostid.Node, now time.Duration) (storedOffer, bool) {
	stored, found := t.byNode[node]
	return stored, found && now-stored.receivedAt < offerLifetime
}

// listUsable returns, sorted by node, the current offers of at least one address.
func (t *offerTable) listUsable(now time.Duration) []storedOffer {
	var usable []storedOffer
	for _, node := range slices.Sorted(maps.Keys(t.byNode)) {
		if stored, found := t.find(node, now); found && stored.FreeCount > 0 {
			usable = append(usable, stored)
		}
	}
	return usable
}

func (t *offerTable) markUnresponsive(node hostid.Node, now time.Duration) {
	t.prune(now)
	t.timedOutAt[node] = now
	delete(t.byNode, node)
}

// isUnresponsive reports whether node has failed to answer within the last period.
func (t *offerTable) isUnresponsive(node hostid.Node, now, period time.Duration) bool {
	since, found := t.timedOutAt[node]
	return found && now-since < period
}

func (t *offerTable) prune(now time.Duration) {
	if t.byNode == nil {
		*t = offerTable{make(map[hostid.Node]storedOffer), make(map[hostid.Node]time.Duration), now}
	}
	if now-t.prunedAt >= offerLifetime {
		t.prunedAt = now
		maps.DeleteFunc(t.byNode, func(_ hostid.Node, stored storedOffer) bool { return now-stored.receivedAt >= offerLifetime })
		maps.DeleteFunc(t.timedOutAt, func(_ hostid.Node, since time.Duration) bool { return now-since >= unresponsiveBackoff })
	}
}
