package membership

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const reasonPlan roundReason = "plan"

// SetPlanSource sets the function that returns the address plan that the next
// round of a domain proposes, or nil. Call SchedulePlanRound when it has one.
func (m *Membership) SetPlanSource(getProposal func(hostid.Domain) *block.Plan) {
	m.getProposedPlan = getProposal
}

// SchedulePlanRound starts a round of domain soon, if this host is one of its voters.
func (m *Membership) SchedulePlanRound(domain hostid.Domain) {
	if m.isRunning() && m.replica.Epoch(domain) != nil {
		m.domains.getDomain(domain).scheduler.scheduleRound()
	}
}

// needsPlanRound reports whether a change is proposed, or a block has no owners.
func (d domainScope) needsPlanRound() bool {
	return d.replica.Plan().Domain == d.id && !d.getNewestEpoch().AwaitsAbsentHosts() &&
		(d.findProposedPlan() != nil || d.replica.Ring().CountOwned(hostid.ID{}) > 0)
}

func (d domainScope) findProposedPlan() *block.Plan {
	if d.getProposedPlan == nil {
		return nil
	}
	return d.getProposedPlan(d.id)
}

func (d domainScope) addPlanToPoll(result *epoch.PollResult) {
	result.Plan, result.ProposedPlan = d.replica.Plan(), d.findProposedPlan()
}
