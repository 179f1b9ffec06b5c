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
func (m *Membership) recordPeerRequest(from hostid.Node, site string) {
	if from != m.self.Node && site == m.self.Site {
		expiries := &m.admission.suppressionExpiries
		expiries[0], expiries[1] = expiries[1], m.environment.Now()+suppressionInterval
		m.extendDeferral()
	}
}

func (m *Membership) extendDeferral() {
	m.admission.deferralExpiry = m.environment.Now() + deferralTimeout + m.drawDelay(2*deferralTimeout)
}

// isInMassJoin reports whether several or all of this host's neighbors are joining too.
// Unlike their requests, that is known at once, however slow floods are.
func (m *Membership) isInMassJoin() bool {
	return m.countJoiningNeighbors() >= 2 || m.hasOnlyJoiningNeighbors()
}

func (m *Membership) hasOnlyJoiningNeighbors() bool {
	count := m.countJoiningNeighbors()
	return count > 0 && count == len(m.network.Neighbors())
}

func (m *Membership) countJoiningNeighbors() int {
	isMember := func(peer messaging.Peer) bool { return m.replica.HasMember(peer.Node) }
	return len(slices.DeleteFunc(slices.Clone(m.network.Neighbors()), isMember))
}

func (m *Membership) getAdmissionRetryDelay() time.Duration {
	if m.isInMassJoin() {
		return massJoinRetryDelay
	}
	return admissionRetryDelay
}

// drawFirstRequestDelay spreads the connections that the voters have to accept.
func (m *Membership) drawFirstRequestDelay() time.Duration {
	switch newest := m.findOwnDomain(); {
	case newest == nil:
		return m.drawFloodDelay()
	case m.isInMassJoin():
		return m.drawDelay(massJoinWindow)
	default:
		return m.drawDelay(computeJitterWindow(newest))
	}
}

// drawFloodDelay returns the random delay before a flood. In a mass join,
// the first floods come early and alone at any fleet size.
func (m *Membership) drawFloodDelay() time.Duration {
	if m.isInMassJoin() {
		return time.Duration(float64(massJoinWindow) * math.Log1p(m.environment.Random.Float64()*math.Expm1(massJoinGrowth)) / massJoinGrowth)
	}
	if newest := m.findOwnDomain(); newest != nil {
		return m.drawDelay(computeJitterWindow(newest))
	}
	return m.drawDelay(domainRequestJitter)
}

// computePostponement returns how long to wait for a round to admit this host, or 0.
func (m *Membership) computePostponement() time.Duration {
	now, expiry := m.environment.Now(), m.admission.suppressionExpiries[0]
	if newest := m.findOwnDomain(); newest != nil && (now < expiry || m.isInMassJoin()) {
		expiry = max(expiry, m.getDomain(newest.Domain).scheduler.roundExpiry)
	}
	switch {
	case now < expiry:
		return expiry - now + m.drawDelay(suppressionInterval) + m.drawFloodDelay()
	case now < m.admission.deferralExpiry && m.hasOnlyJoiningNeighbors():
		return m.drawFloodDelay()
	default:
		return 0
	}
}
