package membership

import (
	"fmt"
	"maps"

	"ringlet/internal/advice"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// Requirement names what the reclaim of a host's space is waiting for.
type Requirement string

// The requirements.
const (
	NeedsNothing  Requirement = ""
	NeedsEvidence Requirement = "evidence"
	NeedsQuorum   Requirement = "quorum"
	NeedsBlockers Requirement = "blockers"
	// NeedsStorage means that the host is alive, and that its disk has failed.
	NeedsStorage Requirement = "storage"
	// NeedsRecovery means that the host's space returns only through `ringlet recover`, or once a gap is closed.
	NeedsRecovery Requirement = "recovery"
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
	// IsUnidentifiable means that the fence hook is not asked about the host.
	IsUnidentifiable bool
	// IsRefused means that Reclaim recorded no evidence for the host.
	IsRefused bool
	// Explanation states the situation, or the reason for a refusal, and the next step.
	Explanation string
}

// reporter explains to the operator what the host is waiting for.
type reporter struct {
	*process
	storage    *storageWatch
	machineIDs *machineIDIndex
	domains    *domainTable
	health     *healthTracker
	freezer    *freezer
	identity   *identityKeeper
}

func (r *reporter) listUnreachableHosts() []HostReport {
	if r.storage.hasFailed {
		// No frame leaves this host, so its peers only seem silent.
		return nil
	}
	var reports []HostReport
	for _, newest := range r.replica.Epochs() {
		split := r.domains.getDomain(newest.Domain).split
		isUnreachable := split.isUnreachable()
		blockers, hasQuorum := newest.FindBlockers(), !isUnreachable && r.estimateQuorum(newest)
		for _, member := range newest.Members {
			isSilent := split.hasMissedPoll(member.ID.Node) || r.health.isSuspected(member.ID.Node)
			if member.State != epoch.Active || isSilent || r.storage.hasFailedStorage(member.ID.Node) {
				reports = append(reports, r.createReport(newest, member, blockers[member], hasQuorum))
			}
		}
	}
	return reports
}

// estimateQuorum is false if polls of newest keep failing, or if this host has
// failed to dial too many of the voters that are still active.
func (r *reporter) estimateQuorum(newest *epoch.Epoch) bool {
	unsuspected := newest.CollectActiveVoters(r.replica.Epochs())
	maps.DeleteFunc(unsuspected, func(node hostid.Node, _ bool) bool { return r.health.isSuspected(node) })
	rounds := r.domains.getDomain(newest.Domain).scheduler
	isFailing := rounds.pollCount >= stalledPollCount && r.environment.Now() < rounds.roundExpiry+stallRetention
	return !isFailing && !r.freezer.isFrozen(newest) && newest.IsPollQuorum(unsuspected)
}

// createReport describes member, which is a row of newest unless it is retired.
func (r *reporter) createReport(newest *epoch.Epoch, member *epoch.Member, blockers []*epoch.Member, hasQuorum bool) HostReport {
	ignoredHook := r.explainIgnoredHook(newest, member)
	report := HostReport{
		ID: member.ID, Name: member.Name, Site: newest.Site, Endpoint: member.Endpoint,
		State: member.State.String(), OwnedCount: r.replica.Ring().CountOwned(member.ID), Blockers: blockers,
		IsUnidentifiable: ignoredHook != "",
	}
	isRetired := newest.IsRetired(member.ID) || r.replica.IsClosed(newest.Domain)
	if isRetired {
		report.State = stateRetired
	}
	switch {
	case r.replica.IsClosed(newest.Domain) && report.OwnedCount > 0:
		report.Missing, report.Explanation = NeedsRecovery, unfinishedRecoveryNotice
	case isRetired && report.OwnedCount == 0 && member.Name == "":
		report.Explanation = "no member has this identity, and it owns no address: it was retired earlier, or has never existed"
	case isRetired && report.OwnedCount == 0:
		report.Explanation = "the host is retired and its space has been reclaimed"
	case r.storage.hasFailedStorage(member.ID.Node) && !newest.IsFencedOrRetired(member.ID):
		report.Missing = NeedsStorage
		report.Explanation = fmt.Sprintf("storage failed: the host was alive within the last %s, but cannot write to its disk; "+
			"its containers keep their addresses, so repair the disk and do not declare it destroyed", storageFailureRetention)
	case !hasQuorum:
		report.Missing, report.Explanation = NeedsQuorum, r.explainMissingQuorum(newest)
	case !newest.IsFencedOrRetired(member.ID):
		report.Missing = NeedsEvidence
		report.Explanation = "the host is unreachable, but there is no evidence that it is gone; " + advice.SuggestDeclaration(member.ID)
		if ignoredHook != "" {
			report.Explanation += "; the fence hook is not asked, because " + ignoredHook
		}
	case isRetired && newest.HasGap(), newest.FindMembersBlockedByGap()[member.ID]:
		report.Missing, report.Explanation = NeedsRecovery, r.explainGap(newest)
	case len(blockers) > 0:
		report.Missing = NeedsBlockers
		report.Explanation = fmt.Sprintf("the host is fenced, but these blockers may hold an unreported grant from it: %s; "+
			"start them, or declare them destroyed if they are gone for good", FormatMembers(blockers))
	case newest.IsTakeoverDeferred(member.ID):
		report.Missing, report.Explanation = NeedsRecovery, explainAbsence(newest)
	default:
		report.Explanation = "nothing is missing; the next rounds reclaim the host's space"
	}
	return report
}

func (r *reporter) explainMissingQuorum(newest *epoch.Epoch) string {
	if r.freezer.isFrozen(newest) {
		return advice.CauseDomainFrozen.Explainf("site %q (domain %s) has no quorum, because a recovery of an earlier release did not finish",
			newest.Site, newest.Domain)
	}
	return advice.CauseVotersSilent.Explainf("no quorum (a majority of the %d voters) of site %q (domain %s) has answered this host",
		len(newest.Voters), newest.Site, newest.Domain)
}

func (r *reporter) explainNotReady() string {
	newest := r.identity.findOwnDomain()
	switch {
	case !r.identity.getAdmittedID().IsZero():
		return ""
	case r.identity.hasLeft():
		return advice.CauseLeft.Explainf("the host has left the cluster")
	case r.replica.Genesis() == nil:
		return advice.CauseNoCluster.Explainf("the host belongs to no cluster yet")
	case len(r.network.Neighbors()) == 0:
		return "the host is not admitted yet and reaches no peer; check the network and the --join seeds"
	case newest == nil:
		return fmt.Sprintf("site %q has no domain yet, and no member has answered the request to found one; check that a member is reachable", r.self.Site)
	case newest.IsFull():
		return fmt.Sprintf("the member table of site %q has reached its limit of %d rows or %d bytes; reclaim its destroyed hosts, or use another --site",
			r.self.Site, epoch.MaxMemberCount, epoch.MaxTableBytes)
	default:
		return "the host is not admitted yet: " + r.explainMissingQuorum(newest)
	}
}

func (r *reporter) findAllBlockers() map[*epoch.Member][]*epoch.Member {
	blockers := make(map[*epoch.Member][]*epoch.Member)
	for _, newest := range r.replica.Epochs() {
		maps.Copy(blockers, newest.FindBlockers())
	}
	return blockers
}

// listMissingQuorums maps each site that seems to have no quorum to an explanation.
func (r *reporter) listMissingQuorums() map[string]string {
	explanations := make(map[string]string)
	for _, newest := range r.replica.Epochs() {
		isMissing := r.domains.getDomain(newest.Domain).split.isUnreachable() || !r.estimateQuorum(newest)
		if isMissing && !r.storage.hasFailed && r.replica.NeedsQuorum(newest) {
			explanations[newest.Site] = r.explainMissingQuorum(newest)
			if newest.Domain == r.replica.Plan().Domain {
				explanations[newest.Site] += "; until then the address plan cannot change, because these voters decide it"
			}
		}
	}
	return explanations
}

func (r *reporter) listNotices() []string {
	notices := r.machineIDs.explainShared()
	if void := r.listVoidMembers(); len(void) > 0 {
		notices = append(notices, fmt.Sprintf("the fence hook has reported running hosts as destroyed, so its reports about them are void: %s; "+
			"correct the inventory, and give each a new --machine-id", FormatMembers(void)))
	}
	for _, newest := range r.replica.Epochs() {
		if newest.HasGap() {
			notices = append(notices, r.explainGap(newest))
		}
		if newest.AwaitsAbsentHosts() {
			notices = append(notices, explainAbsence(newest))
		}
	}
	if r.replica.HasUnreleasedClosure() {
		notices = append(notices, unfinishedRecoveryNotice)
	}
	return notices
}

var unfinishedRecoveryNotice = advice.CauseDomainClosed.Explainf("a lost site has been closed")

func explainAbsence(recovered *epoch.Epoch) string {
	return advice.CauseAbsentAtRecovery.Explainf("an earlier release recovered site %q while hosts were absent", recovered.Site)
}

func (r *reporter) listVoidMembers() (members []*epoch.Member) {
	for _, newest := range r.replica.Epochs() {
		for _, id := range newest.DecodeHookRecord().Void {
			if isUnfencedMember(newest, id) {
				members = append(members, newest.FindMember(id))
			}
		}
	}
	return members
}

// explainIgnoredHook says why the fence hook is not asked whether member is destroyed, or returns "".
func (r *reporter) explainIgnoredHook(newest *epoch.Epoch, member *epoch.Member) string {
	switch status := newest.DecodeHookRecord().GetStatus(member.ID); {
	case status == epoch.HookVoid:
		return "it has reported this host as destroyed while the host ran"
	case r.machineIDs.getShared()[member.MachineID]:
		return fmt.Sprintf("another host has or had its machine ID %q", member.MachineID)
	case status == epoch.HookUnverified && *r.domains.getDomain(newest.Domain).hook.fenceHook != nil:
		return "it never said that this host exists while the host ran"
	default:
		return ""
	}
}
