package reclaim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringlet/internal/advice"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/health"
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

// ListUnreachableHosts reports on every suspended, fenced or unreachable member of every domain. It sends nothing.
func (r *Reclaimer) ListUnreachableHosts() []HostReport {
	if r.health.IsOwnStorageFailed() {
		// No frame leaves this host, so its peers only seem silent.
		return nil
	}
	var reports []HostReport
	for _, newest := range r.replica.Epochs() {
		blockers, hasQuorum := newest.FindBlockers(), r.member.EstimateQuorum(newest)
		for _, member := range newest.Members {
			isSilent := r.health.HasMissedPoll(newest, member.ID.Node) || r.health.IsSuspected(member.ID.Node)
			if member.State != epoch.Active || isSilent || r.health.HasFailedStorage(member.ID.Node) {
				reports = append(reports, r.createReport(newest, member, blockers[member], hasQuorum))
			}
		}
	}
	return reports
}

// createReport describes member, which is a row of newest unless it is retired.
func (r *Reclaimer) createReport(newest *epoch.Epoch, member *epoch.Member, blockers []*epoch.Member, hasQuorum bool) HostReport {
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
	case r.health.HasFailedStorage(member.ID.Node) && !newest.IsFencedOrRetired(member.ID):
		report.Missing = NeedsStorage
		report.Explanation = fmt.Sprintf("storage failed: the host was alive within the last %s, but cannot write to its disk; "+
			"its containers keep their addresses, so repair the disk and do not declare it destroyed", health.StorageFailureRetention)
	case !hasQuorum:
		report.Missing, report.Explanation = NeedsQuorum, r.member.ExplainMissingQuorum(newest)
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

func (r *Reclaimer) findAllBlockers() map[*epoch.Member][]*epoch.Member {
	blockers := make(map[*epoch.Member][]*epoch.Member)
	for _, newest := range r.replica.Epochs() {
		maps.Copy(blockers, newest.FindBlockers())
	}
	return blockers
}

// ListMissingQuorums maps each site that seems to have no quorum to an explanation.
func (r *Reclaimer) ListMissingQuorums() map[string]string {
	explanations := make(map[string]string)
	for _, newest := range r.replica.Epochs() {
		if !r.member.EstimateQuorum(newest) && !r.health.IsOwnStorageFailed() && r.replica.NeedsQuorum(newest) {
			explanations[newest.Site] = r.member.ExplainMissingQuorum(newest)
			if newest.Domain == r.replica.Plan().Domain {
				explanations[newest.Site] += "; until then the address plan cannot change, because these voters decide it"
			}
		}
	}
	return explanations
}

// ListNotices describes shared machine IDs, gaps and an unfinished recovery.
func (r *Reclaimer) ListNotices() []string {
	notices := r.explainShared()
	if void := r.ListVoidMembers(); len(void) > 0 {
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

// ListVoidMembers returns the members that the fence hook has reported as destroyed while they ran.
func (r *Reclaimer) ListVoidMembers() (members []*epoch.Member) {
	for _, newest := range r.replica.Epochs() {
		for _, id := range newest.DecodeHookRecord().Void {
			if member := newest.FindMember(id); member != nil && member.State != epoch.Fenced {
				members = append(members, member)
			}
		}
	}
	return members
}

// explainIgnoredHook says why the fence hook is not asked whether member is destroyed, or returns "".
func (r *Reclaimer) explainIgnoredHook(newest *epoch.Epoch, member *epoch.Member) string {
	switch status := newest.DecodeHookRecord().GetStatus(member.ID); {
	case status == epoch.HookVoid:
		return "it has reported this host as destroyed while the host ran, or together with several running hosts"
	case r.member.GetSharedMachineIDs()[member.MachineID]:
		return fmt.Sprintf("another host has or had its machine ID %q", member.MachineID)
	case status == epoch.HookUnverified && r.member.HasFenceHook():
		return "it never said that this host exists while the host ran"
	default:
		return ""
	}
}

// explainGap names the voters that can close the oldest gap of newest.
func (r *Reclaimer) explainGap(newest *epoch.Epoch) string {
	var names []string
	for _, voter := range newest.Gaps[len(newest.Gaps)-1].SilentVoters {
		name := voter.String()
		if own := r.replica.Epoch(voter.Domain); own != nil && own.FindMember(voter) != nil {
			name = own.FindMember(voter).String()
		}
		names = append(names, name)
	}
	return advice.CauseVoterRebooted.Explainf("site %q cannot reclaim hosts that have not answered since a voter has rebooted, possibly from an old disk, "+
		"because only these silent voters can show what it had stored: %s", newest.Site, strings.Join(names, ", "))
}

// explainShared describes the machine IDs that several members have now.
func (r *Reclaimer) explainShared() []string {
	holders, isShared := make(map[string][]*epoch.Member), r.member.GetSharedMachineIDs()
	for _, newest := range r.replica.Epochs() {
		for _, member := range newest.Members {
			if isShared[member.MachineID] {
				holders[member.MachineID] = append(holders[member.MachineID], member)
			}
		}
	}
	var explanations []string
	for _, machineID := range slices.Sorted(maps.Keys(holders)) {
		if len(holders[machineID]) > 1 && len(explanations) < maxListedCount {
			explanations = append(explanations, fmt.Sprintf("the machine ID %q is shared by %s, so the fence hook is not asked about them; give each host its own --machine-id",
				machineID, FormatMembers(holders[machineID])))
		}
	}
	return explanations
}
