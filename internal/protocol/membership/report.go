package membership

import (
	"fmt"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// Requirement names what the reclaim of a host's space is waiting for.
type Requirement string

// The requirements.
const (
	NeedsNothing  Requirement = ""
	NeedsEvidence Requirement = "evidence"
	NeedsQuorum   Requirement = "quorum"
	NeedsBlockers Requirement = "blockers"
)

const stateRetired = "retired"

// HostReport describes the reclaim of one host's space.
type HostReport struct {
	ID                   hostid.ID
	Name, Site, Endpoint string
	// State is "active", "suspended", "fenced" or "retired".
	State string
	// OwnedCount is the number of addresses that the host owns.
	OwnedCount int
	Missing    Requirement
	// Blockers lists the unfenced members that may hold an unreported grant.
	Blockers []*epoch.Member
	// IsRefused means that Reclaim recorded no evidence for the host.
	IsRefused bool
	// Explanation states the situation, or the reason for a refusal, and the next step.
	Explanation string
}

// ListUnreachableHosts reports on every suspended, fenced or unreachable member
// of every domain. It sends nothing.
func (m *Membership) ListUnreachableHosts() []HostReport {
	var reports []HostReport
	for _, newest := range m.replica.Epochs() {
		isUnreachable := m.getDomain(newest.Domain).isUnreachable()
		blockers, hasQuorum := newest.FindBlockers(), !isUnreachable && m.estimateQuorum(newest)
		for _, member := range newest.Members {
			if member.State != epoch.Active || isUnreachable || m.isSuspected(member.ID.Node) {
				reports = append(reports, m.createReport(newest, member, blockers[member], hasQuorum))
			}
		}
	}
	return reports
}

// estimateQuorum is false if polls of newest keep failing, or if this host has
// failed to dial too many of its voters.
func (m *Membership) estimateQuorum(newest *epoch.Epoch) bool {
	unsuspected := paxos.NodeSet{}
	for _, node := range listRecentVoters(newest) {
		unsuspected[node] = !m.isSuspected(node)
	}
	rounds := m.getDomain(newest.Domain).scheduler
	isFailing := rounds.pollCount >= stalledAttemptCount && m.environment.Now() < rounds.roundExpiry+stallRetention
	return !isFailing && !m.isFrozen(newest) && newest.IsPollQuorum(unsuspected)
}

// createReport describes member, which is a row of newest unless it is retired.
func (m *Membership) createReport(newest *epoch.Epoch, member *epoch.Member, blockers []*epoch.Member, hasQuorum bool) HostReport {
	report := HostReport{
		ID: member.ID, Name: member.Name, Site: newest.Site, Endpoint: member.Endpoint,
		State: member.State.String(), OwnedCount: m.replica.Ring().CountOwned(member.ID), Blockers: blockers,
	}
	isRetired := newest.IsRetired(member.ID)
	if isRetired {
		report.State = stateRetired
	}
	switch {
	case isRetired && report.OwnedCount == 0:
		report.Explanation = "the host is retired and its space has been reclaimed"
	case !hasQuorum:
		report.Missing, report.Explanation = NeedsQuorum, m.explainMissingQuorum(newest)
	case !newest.IsFencedOrRetired(member.ID):
		report.Missing = NeedsEvidence
		report.Explanation = fmt.Sprintf("the host is unreachable, but there is no evidence that it is gone; "+
			"if its machine and containers are gone for good, run `ringlet reclaim %s --destroyed`", member.ID)
	case len(blockers) > 0:
		report.Missing = NeedsBlockers
		report.Explanation = fmt.Sprintf("the host is fenced, but these blockers may hold an unreported grant from it: %s; "+
			"start them, or declare them destroyed if they are gone for good", formatMembers(blockers))
	default:
		report.Explanation = "nothing is missing; the next rounds reclaim the host's space"
	}
	return report
}

func (m *Membership) explainMissingQuorum(newest *epoch.Epoch) string {
	if m.isFrozen(newest) {
		return fmt.Sprintf("site %q (domain %s) has no quorum until its recovery finishes; if none is running, run `ringlet recover` again",
			newest.Site, newest.Domain)
	}
	return fmt.Sprintf("no quorum (a majority of the %d voters) of site %q (domain %s) has answered this host; "+
		"retry if they are overloaded, restore connectivity to that site, or run `ringlet recover` if those voters are gone for good",
		len(newest.Voters), newest.Site, newest.Domain)
}
