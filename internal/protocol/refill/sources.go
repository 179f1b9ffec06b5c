package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

// source is a matchmaker's soft state about one donor or one other matchmaker.
type source struct {
	inventory
	node  hostid.Node
	scope scope
	// orderedAt is the time of the oldest order that no message has followed, or env.DistantFuture.
	orderedAt time.Duration
}

// sourceTable holds the sources of one scope.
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

// storeInventory replaces node's inventory, which ends its debits and its silence.
func (t *sourceTable) storeInventory(node hostid.Node, current inventory) {
	if known := t.findSource(node); known != nil {
		known.inventory, known.orderedAt = current, env.DistantFuture
	} else {
		t.sources = append(t.sources, &source{current, node, t.scope, env.DistantFuture})
	}
}

func (t *sourceTable) removeSource(node hostid.Node) {
	t.sources = slices.DeleteFunc(t.sources, func(known *source) bool { return known.node == node })
}

// isSilent reports whether known has left an order unanswered for too long. It then has nothing to give.
func (t *sourceTable) isSilent(known *source, now time.Duration) bool {
	return now-known.orderedAt >= max(minOrderTimeout*4/5, 3*t.latency)
}

func (t *sourceTable) sumInventories() inventory {
	total, silent, now := inventory{Domain: t.host.Member.Self().Domain}, inventory{}, t.host.Now()
	for _, known := range t.sources {
		if t.isSilent(known, now) {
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
