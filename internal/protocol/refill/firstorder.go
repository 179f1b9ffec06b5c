package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

const (
	// probedMatchmakerCount is the number of matchmakers that one round of a matchmakerProbe asks.
	probedMatchmakerCount = 4
	// probeTimeout separates two rounds. After the first, the host also orders from matchmakers that have not answered.
	probeTimeout = exportTimeout
	// acceptedOrderTimeout is how long the host relies on an order that a responder has accepted.
	// Many hosts return together, and each of their orders costs a quorum write.
	acceptedOrderTimeout = RequestTimeout / 2
)

// matchmakerProbe selects the matchmaker of a host without a link to one that answers: it has just started or resumed, or
// its own have fallen silent. Others may have failed too, and a dial needs seconds to show that. So it sends several an order
// for no address, which needs no link, and orders from the first that answers. The real order would be filled several times.
type matchmakerProbe struct {
	*market
	// wasResuming is the result of Network.IsResuming at the last detectPause.
	wasResuming bool
	// probedCount counts the probes of the current pass. The next round is due at nextRoundAt.
	probedCount int
	nextRoundAt time.Duration
	// responders holds the matchmakers that have answered and have failed no order since, fastest first.
	responders []hostid.Node
	// unanswered holds the matchmakers whose probe has no answer yet.
	unanswered []hostid.Node
}

// detectPause returns true once for each pause.
func (p *matchmakerProbe) detectPause() bool {
	isResuming := p.host.Network.IsResuming()
	isNewPause := isResuming && !p.wasResuming
	if p.wasResuming = isResuming; isNewPause {
		p.probedCount, p.responders, p.unanswered = 0, nil, nil
	}
	return isNewPause
}

// isNeeded is false while the host's links show which matchmakers work. In a small site, its own search asks every host.
func (p *matchmakerProbe) isNeeded() bool {
	links := p.topology.matchmakerLinks
	return p.isReturning() || (!p.topology.isInSmallSite() && len(links.listHealthy()) == 0 && !links.awaitsFirstLink())
}

// isReturning reports whether the host has just started or resumed, and so probably needs exports.
func (p *matchmakerProbe) isReturning() bool {
	return p.wasResuming || (p.host.Now() < p.timeouts.startedAt+RequestTimeout && len(p.topology.matchmakerLinks.listHealthy()) == 0)
}

// findResponder returns the matchmaker for the next order, or 0.
func (p *matchmakerProbe) findResponder() hostid.Node {
	if len(p.responders) == 0 || !p.isNeeded() {
		return 0
	}
	return p.responders[0]
}

// isOvertaken reports whether another matchmaker has answered a returning host's probe, and node has not.
func (p *matchmakerProbe) isOvertaken(node hostid.Node) bool {
	return p.isReturning() && len(p.responders) > 0 && slices.Contains(p.unanswered, node)
}

// removeResponder follows an order that node has refused or let time out.
func (p *matchmakerProbe) removeResponder(node hostid.Node) {
	p.responders = slices.DeleteFunc(p.responders, func(responder hostid.Node) bool { return responder == node })
}

// computeMinTimeout returns the least timeout of pending.
func (p *matchmakerProbe) computeMinTimeout(pending *sentOrder) time.Duration {
	switch {
	case !pending.isToResponder || !p.isReturning():
		return 0
	case pending.isAnswered:
		return acceptedOrderTimeout
	default:
		return probeTimeout
	}
}

// computeSendTime returns the loop time from which the host may send sized. The orders of a returning host need exports
// until it is admitted again. So it postpones those that it can, which would delay the exports for other hosts' starts.
func (p *matchmakerProbe) computeSendTime(sized order, hasPendingOrder bool) time.Duration {
	switch {
	case p.wasResuming && hasPendingOrder && sized.UrgentCount < minRepeatCount && !sized.HasWaiters:
		// The result or the timeout of that order follows.
		return env.DistantFuture
	case sized.UrgentCount > 0:
		return env.DistantPast
	case p.wasResuming:
		// market.restoreOffers follows the end of that state.
		return env.DistantFuture
	case !p.host.IsEligible():
		return p.timeouts.startedAt + 2*RequestTimeout
	default:
		return env.DistantPast
	}
}

// sendProbes runs before each order. It returns whether that order must wait for an answer,
// and the loop time at which it must run again.
func (p *matchmakerProbe) sendProbes(isUrgent bool) (mustWait bool, nextAt time.Duration) {
	if !p.isNeeded() {
		p.probedCount, p.responders, p.unanswered = 0, nil, nil
		return false, env.DistantFuture
	}
	if !isUrgent || len(p.responders) > 0 {
		return false, env.DistantFuture
	}
	now, isReturning := p.host.Now(), p.isReturning()
	if p.probedCount > 0 && now < p.nextRoundAt {
		return isReturning && p.probedCount <= probedMatchmakerCount, p.nextRoundAt
	}
	if now >= p.nextRoundAt+RequestTimeout {
		p.probedCount = 0
	}
	candidates := slices.DeleteFunc(slices.Clone(p.topology.matchmakers), func(node hostid.Node) bool { return node == p.topology.self })
	if p.probedCount >= len(candidates) {
		return false, env.DistantFuture
	}
	recipient, _ := p.host.Owner.DescribeSelf()
	// The first candidates of a host that is not returning are those that have failed it.
	count, timeout := probedMatchmakerCount, probeTimeout
	if !isReturning {
		count, timeout = 2*probedMatchmakerCount, minOrderTimeout
	}
	for _, node := range candidates[p.probedCount:min(len(candidates), p.probedCount+count)] {
		p.host.Counters.Increment("refill.matchmakers_probed")
		p.unanswered = append(p.unanswered, node)
		p.calls.sendOrder(node, order{Recipient: recipient, Scope: scopeFleet}, func(result) error {
			p.responders = append(p.responders, node)
			p.unanswered = slices.DeleteFunc(p.unanswered, func(probed hostid.Node) bool { return probed == node })
			p.scheduleUpdate()
			return nil
		})
	}
	p.probedCount, p.nextRoundAt = p.probedCount+count, now+timeout
	return isReturning && p.probedCount == probedMatchmakerCount, p.nextRoundAt
}

// canAnswerProbe reports whether this matchmaker could collect and export for a suspended host. One that has just booted cannot.
func (m *market) canAnswerProbe() bool { return m.sender.CanCollect() && m.sender.CanExport() }
