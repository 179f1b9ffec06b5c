package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// maxCommandCount limits the operator commands that wait for peers at one time.
const maxCommandCount = 256

// CheckCommand returns an error if the host cannot run an operator command that involves peers.
func (m *Membership) CheckCommand() error {
	switch {
	case m.identity.StaleReason != "":
		return fmt.Errorf("the data directory is an old copy (%s); run the command on another host", m.identity.StaleReason)
	case m.replica.Genesis() == nil:
		return errors.New(m.ExplainNotReady())
	case m.health.CountProbes()+len(m.waitList.waiters) >= maxCommandCount:
		return fmt.Errorf("the limit of %d concurrent commands is reached; retry when one has finished", maxCommandCount)
	}
	return nil
}

// EstimateQuorum is false if newest is unreachable, if its polls keep failing, or if this host has
// failed to dial too many of the voters that are still active. It sends nothing.
func (m *Membership) EstimateQuorum(newest *epoch.Epoch) bool {
	unsuspected := newest.CollectActiveVoters(m.replica.Epochs())
	maps.DeleteFunc(unsuspected, func(node hostid.Node, _ bool) bool { return m.health.IsSuspected(node) })
	rounds := m.domains.getDomain(newest.Domain).scheduler
	isFailing := rounds.pollCount >= stalledPollCount && m.environment.Now() < rounds.roundExpiry+stallRetention
	return !isFailing && !m.health.IsDomainUnreachable(newest.Domain) && !m.freezer.isFrozen(newest) && newest.IsPollQuorum(unsuspected)
}

// IsStalled reports whether newest seems to have no quorum, or this process's first admission has timed out under it.
func (m *Membership) IsStalled(newest *epoch.Epoch) bool {
	return slices.Contains(m.identity.stalled, createHeader(newest)) || !m.EstimateQuorum(newest)
}

// ExplainMissingQuorum says why newest has no quorum, and the next step.
func (m *Membership) ExplainMissingQuorum(newest *epoch.Epoch) string {
	if m.freezer.isFrozen(newest) {
		return advice.CauseDomainFrozen.Explainf("site %q (domain %s) has no quorum, because a recovery of an earlier release did not finish",
			newest.Site, newest.Domain)
	}
	return advice.CauseVotersSilent.Explainf("no quorum (a majority of the %d voters) of site %q (domain %s) has answered this host",
		len(newest.Voters), newest.Site, newest.Domain)
}

// ExplainNotReady says why Self is zero, and the next step.
func (m *Membership) ExplainNotReady() string {
	if !m.identity.getAdmittedID().IsZero() {
		return ""
	}
	newest, limitErr := m.identity.findOwnDomain(), m.replica.CheckSiteLimit(m.self.Site)
	switch {
	case m.identity.hasLeft():
		return advice.CauseLeft.Explainf("the host has left the cluster")
	case m.replica.Genesis() == nil:
		return advice.CauseNoCluster.Explainf("the host belongs to no cluster yet")
	case newest == nil && limitErr != nil:
		return fmt.Sprintf("site %q cannot join: %v", m.self.Site, limitErr)
	case len(m.network.Neighbors()) == 0:
		return "the host is not admitted yet and reaches no peer; check the network and the --join seeds"
	case newest == nil:
		return fmt.Sprintf("site %q has no domain yet, and no member has answered the request to found one; check that a member is reachable", m.self.Site)
	case newest.IsFull():
		return fmt.Sprintf("the member table of site %q has reached its limit of %d rows or %d bytes; reclaim its destroyed hosts, or use another --site",
			m.self.Site, epoch.MaxMemberCount, epoch.MaxTableBytes)
	default:
		return "the host is not admitted yet: " + m.ExplainMissingQuorum(newest)
	}
}
