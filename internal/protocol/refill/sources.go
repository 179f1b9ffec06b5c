package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// offerLifetime is how long the answer to a probe is used.
	offerLifetime = 5 * time.Second
	// maxAnswerDelay exceeds the longest supported round trip between sites, which is 2 s.
	maxAnswerDelay = 3 * time.Second
)

// source is a matchmaker's soft state about one donor or one other matchmaker.
type source struct {
	inventory
	node hostid.Node
	// scope is that of the orders to the source.
	scope scope
	table *sourceTable
	// expiresAt is env.DistantFuture for a source that reports, and else the end of its answer to a probe.
	expiresAt time.Duration
	// orderedAt is the time of the oldest order that no message has followed, or env.DistantFuture.
	orderedAt time.Duration
	// emptyOrderCount counts the balancer's orders since the source's last report or grant.
	emptyOrderCount int
}

// sourceTable holds the sources of one kind.
type sourceTable struct {
	host    *transfer.Host
	scope   scope
	sources []*source
	// latency is a moving average of the time from an order to its first result.
	latency time.Duration
}

func (t *sourceTable) findSource(node hostid.Node) *source {
	if index := slices.IndexFunc(t.sources, func(known *source) bool { return known.node == node }); index >= 0 {
		return t.sources[index]
	}
	return nil
}

// storeInventory replaces node's inventory with a reported one, which ends its debits and its silence.
func (t *sourceTable) storeInventory(node hostid.Node, current inventory) *source {
	known := t.findSource(node)
	if known == nil {
		known = &source{}
		t.sources = append(t.sources, known)
	}
	*known = source{current, node, t.scope, t, env.DistantFuture, env.DistantFuture, 0}
	return known
}

// storeOffer stores the answer of the donor node to a probe.
func (t *sourceTable) storeOffer(node hostid.Node, offer inventory) {
	now := t.host.Now()
	t.sources = slices.DeleteFunc(t.sources, func(known *source) bool { return known.expiresAt <= now })
	known := t.findSource(node)
	if known == nil && offer.canGive() {
		known = t.storeInventory(node, inventory{})
		known.scope, known.expiresAt = scopeHost, now
	}
	if known != nil && known.scope == scopeHost {
		known.storeAnswer(offer)
	}
}

// storeAnswer takes the inventory from a result. Only reports say where a host counts.
func (s *source) storeAnswer(current inventory) {
	current.CoveredCount = s.CoveredCount
	if !s.isReporting() {
		current.HostCount, current.HeldCount, current.FreeCount = 0, 0, 0
		s.expiresAt = s.table.host.Now() + offerLifetime
	}
	s.inventory, s.orderedAt = current, env.DistantFuture
}

func (s *source) isReporting() bool { return s.expiresAt == env.DistantFuture }

// isForeign reports whether the addresses of s come by export.
func (s *source) isForeign() bool { return !s.table.host.IsOwnDomain(s.Domain) }

// listReporting returns the nodes of the sources that report.
func (t *sourceTable) listReporting() (nodes []hostid.Node) {
	for _, known := range t.sources {
		if known.isReporting() {
			nodes = append(nodes, known.node)
		}
	}
	return nodes
}

func (t *sourceTable) removeSource(node hostid.Node) {
	t.sources = slices.DeleteFunc(t.sources, func(known *source) bool { return known.node == node })
}

// isSilent reports whether known has left an order unanswered for too long, or has expired. It then has nothing to give.
func (t *sourceTable) isSilent(known *source, now time.Duration) bool {
	return now >= known.expiresAt || now-known.orderedAt >= max(minHedgeTimeout*4/5, 3*t.latency)
}

// sumInventories omits the offers of the sources that have been silent for at least minSilence.
func (t *sourceTable) sumInventories(minSilence time.Duration) inventory {
	total, silent, now := inventory{Domain: t.host.Member.Self().Domain}, inventory{}, t.host.Now()
	for _, known := range t.sources {
		if now >= known.expiresAt || t.isSilent(known, now-minSilence) {
			silent.addInventory(&known.inventory)
		} else {
			total.addInventory(&known.inventory)
		}
	}
	silent = silent.stripOffer()
	total.addInventory(&silent)
	return total
}

// selectBest returns a source with about the highest positive score, or nil. Noise
// keeps two matchmakers from ordering from the same donor, and a source with an
// unanswered order comes last.
func (t *sourceTable) selectBest(excluded []*source, computeScore func(inventory) int) (selected *source) {
	bestScore, now := 0.0, t.host.Now()
	for _, known := range t.sources {
		score := float64(computeScore(known.inventory))
		if score <= 0 || slices.Contains(excluded, known) || t.isSilent(known, now) {
			continue
		}
		if score *= 1 + t.host.Random.Float64()/2; known.orderedAt < env.DistantFuture {
			score /= 1000
		}
		if score > bestScore {
			selected, bestScore = known, score
		}
	}
	return selected
}

// drawSource returns a source with a probability proportional to its weight, or nil.
func (t *sourceTable) drawSource(excluded []*source, computeWeight func(inventory) int) (selected *source) {
	totalWeight, now := 0, t.host.Now()
	for _, known := range t.sources {
		if weight := computeWeight(known.inventory); weight > 0 && !slices.Contains(excluded, known) && !t.isSilent(known, now) {
			if totalWeight += weight; t.host.Random.IntN(totalWeight) < weight {
				selected = known
			}
		}
	}
	return selected
}
