package membership

import (
	"math"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// The first request under an epoch goes to one voter, and only retries are flooded.
// Any request causes a round, and that round admits every host that
// answers its poll. So when many hosts join at once, all but a few must not flood.

const (
	admissionRetryDelay = 500 * time.Millisecond
	massJoinRetryDelay  = 4 * time.Second
	// suppressionInterval is how long another host's request counts. Two of them postpone this host's.
	suppressionInterval = time.Second
	// Hosts that know of other joiners spread their requests over massJoinWindow,
	// at a rate that grows by a factor of e^massJoinGrowth from its start to its end.
	massJoinWindow = 1500 * time.Millisecond
	massJoinGrowth = 6
	// deferralTimeout is the least time until pacing.deferralExpiry, and a third of the most.
	deferralTimeout = 10 * time.Second
)

type pacing struct {
	// suppressionExpiries holds, oldest first, when the last two requests of other hosts stop counting.
	suppressionExpiries [2]time.Duration
	// deferralExpiry is when a host that has only joiners as neighbors stops
	// leaving the request to those that have a link to a member.
	deferralExpiry time.Duration
}

// recordPeerRequest notes another host's request for admission to site or for its domain.
func (a *admitter) recordPeerRequest(from hostid.Node, site string) {
	if from != a.self.Node && site == a.self.Site {
		expiries := &a.suppressionExpiries
		expiries[0], expiries[1] = expiries[1], a.environment.Now()+suppressionInterval
		a.extendDeferral()
	}
}

func (a *admitter) extendDeferral() {
	a.deferralExpiry = a.environment.Now() + deferralTimeout + a.environment.DrawDelay(2*deferralTimeout)
}

// isInMassJoin reports whether several or all of this host's neighbors are joining too.
// Unlike their requests, that is known at once, however slow floods are.
func (a *admitter) isInMassJoin() bool {
	return a.countJoiningNeighbors() >= 2 || a.hasOnlyJoiningNeighbors()
}

func (a *admitter) hasOnlyJoiningNeighbors() bool {
	count := a.countJoiningNeighbors()
	return count > 0 && count == len(a.network.Neighbors())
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
	case newest == nil:
		return a.drawFloodDelay()
	case a.isInMassJoin():
		return a.environment.DrawDelay(massJoinWindow)
	default:
		return a.environment.DrawDelay(computeJitterWindow(newest))
	}
}

// drawFloodDelay returns the random delay before a flood. In a mass join,
// the first floods come early and alone at any fleet size.
func (a *admitter) drawFloodDelay() time.Duration {
	if a.isInMassJoin() {
		return time.Duration(float64(massJoinWindow) * math.Log1p(a.environment.Random.Float64()*math.Expm1(massJoinGrowth)) / massJoinGrowth)
	}
	if newest := a.identity.findOwnDomain(); newest != nil {
		return a.environment.DrawDelay(computeJitterWindow(newest))
	}
	return a.environment.DrawDelay(domainRequestJitter)
}

// computePostponement returns how long to wait for a round to admit this host, or 0.
func (a *admitter) computePostponement() time.Duration {
	now, expiry := a.environment.Now(), a.suppressionExpiries[0]
	if newest := a.identity.findOwnDomain(); newest != nil && (now < expiry || a.isInMassJoin()) {
		expiry = max(expiry, a.domains.getDomain(newest.Domain).scheduler.roundExpiry)
	}
	switch {
	case now < expiry:
		return expiry - now + a.environment.DrawDelay(suppressionInterval) + a.drawFloodDelay()
	case now < a.deferralExpiry && a.hasOnlyJoiningNeighbors():
		return a.drawFloodDelay()
	default:
		return 0
	}
}
