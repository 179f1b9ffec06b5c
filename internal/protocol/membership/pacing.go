package membership

import (
	"math"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
)

// Any admission causes a round, and that round admits every host that answers its poll.
// So hosts that join in a crowd spread their requests, and most need to send none.

const (
	admissionRetryDelay = 500 * time.Millisecond
	massJoinRetryDelay  = 4 * time.Second
	// Hosts whose neighbors are joining too spread their requests over massJoinWindow,
	// at a rate that grows by a factor of e^massJoinGrowth, so that the first come alone at any fleet size.
	massJoinWindow = 1500 * time.Millisecond
	massJoinGrowth = 6
)

// isInMassJoin reports whether several or all of this host's neighbors are joining too, and may outnumber the members.
func (a *admitter) isInMassJoin() bool {
	count := a.countJoiningNeighbors()
	hasJoiningNeighbors := count >= 2 || (count > 0 && count == len(a.network.Neighbors()))
	return hasJoiningNeighbors && isYoung(a.identity.findOwnDomain())
}

// isYoung reports whether newest is nil, lacks voters, or has gained a quarter of its members in its last rounds.
func isYoung(newest *epoch.Epoch) bool {
	const recentEpochCount, recentShareDivisor = 2, 4
	if newest == nil || len(newest.Voters) < epoch.MaxVoterCount {
		return true
	}
	recentCount := 0
	for _, member := range newest.Members {
		if member.ID.Epoch != epoch.FounderEpoch && member.ID.Epoch+recentEpochCount >= newest.Number {
			recentCount++
		}
	}
	return recentShareDivisor*recentCount > len(newest.Members)
}

func (a *admitter) countJoiningNeighbors() int {
	isMember := func(peer messaging.Peer) bool { return a.replica.HasMember(peer.Node) }
	return len(slices.DeleteFunc(slices.Clone(a.network.Neighbors()), isMember))
}

func (a *admitter) getAdmissionRetryDelay() time.Duration {
	if a.isInMassJoin() {
		return massJoinRetryDelay
	}
	return admissionRetryDelay
}

// drawFirstRequestDelay spreads the connections that the voters have to accept.
func (a *admitter) drawFirstRequestDelay() time.Duration {
	switch newest := a.identity.findOwnDomain(); {
	case a.isInMassJoin():
		share := math.Log1p(a.environment.Random.Float64()*math.Expm1(massJoinGrowth)) / massJoinGrowth
		if a.countJoiningNeighbors() == len(a.network.Neighbors()) {
			// The hosts that have a link to a member ask first.
			share++
		}
		return time.Duration(share * float64(massJoinWindow))
	case newest == nil:
		return a.environment.DrawDelay(domainRequestJitter)
	case a.identity.Phase == phaseNone && a.identity.mayJoinEarly:
		// No common event has caused this request, so the hosts' launches spread it.
		return 0
	case a.identity.Phase == phaseNone && a.fetchStartedAt != 0:
		// The ring of a large fleet takes about as long as the delay, so the two overlap.
		return max(0, a.fetchStartedAt+a.environment.DrawDelay(computeJitterWindow(newest))-a.environment.Now())
	default:
		return a.environment.DrawDelay(computeJitterWindow(newest))
	}
}

// computePostponement returns how long to wait for a running round to admit this host, or for the load after a boot to end, or 0.
func (a *admitter) computePostponement() time.Duration {
	newest := a.identity.findOwnDomain()
	if newest == nil || (!a.isInMassJoin() && a.identity.Phase != phaseAdmitted) {
		return 0
	}
	if delay := a.network.ComputeReadmissionDelay(); delay > 0 && a.identity.Phase == phaseAdmitted {
		return delay + a.drawFirstRequestDelay()
	}
	rounds, now := a.domains.getDomain(newest.Domain).scheduler, a.environment.Now()
	if now >= rounds.roundExpiry || rounds.pollCount > 1 {
		return 0
	}
	return rounds.roundExpiry - now + a.drawFirstRequestDelay()
}
