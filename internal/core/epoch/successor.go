package epoch

import (
	"cmp"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// ComputeNext returns the successor of e that a round proposes after poll.
func (e *Epoch) ComputeNext(poll *PollResult) *Epoch {
	next := e.computeTable(poll)
	next.recordGaps(e, poll)
	next.removeRetired(e)
	next.replaceVoters(next.selectVoters(e, poll))
	next.NeedsFollowUp = next.NeedsFollowUp || poll.HasOmittedExport || !slices.Equal(e.Voters, next.Voters)
	next.recordBoots(e, poll)
	next.recordClosures(e, poll)
	next.recordUnowned(poll)
	next.recordWithheldExports(poll)
	next.Records = next.computeRecords(e, poll)
	next.addPlan(poll)
	next.recordHookAnswers(e, poll)
	next.recordFormerMachines(e)
	next.AppendFormerMachines(poll.EarlierHolders)
	next.recordLeaves(e, poll)
	next.recordUninspected(poll)
	next.recordDrained(poll)
	next.recordSpareVoter(poll)
	return next
}

// computeTable returns a successor of e with its generation and its members'
// states and intervals. It still has e's voters.
func (e *Epoch) computeTable(poll *PollResult) *Epoch {
	next := &Epoch{
		Domain: e.Domain, Site: e.Site, Number: e.Number + 1, Generation: e.computeNextGeneration(poll),
		Voters: e.Voters, Recovery: e.Recovery, Absence: e.Absence, Extensions: e.Extensions,
	}
	added, admittedUnder := e.collectAdmissions(poll)
	next.Members = slices.Concat(e.Members, added)
	if len(added) > 0 {
		slices.SortFunc(next.Members, compareMembers)
		next.NeedsFollowUp = true
	}
	for index, member := range next.Members {
		responder, hasAnswered := poll.Responders[member.ID]
		state := computeNextState(member.State, hasAnswered, poll.Evidence[member.ID])
		interval := e.GetInterval(member)
		interval.LastEligible = max(interval.LastEligible, admittedUnder[member.ID])
		next.Members[index] = cmp.Or(responder.Description, member).copyWithState(state, interval).
			raiseChangeCount(poll.ChangeCounts[member.ID.Node])
		if state != Active && state != member.State {
			next.NeedsFollowUp = true
		}
		if (state == Active && poll.Evidence[member.ID]) || slices.Contains(poll.Running, member.ID) {
			next.Refuted = append(next.Refuted, member.ID)
		}
	}
	next.SharedMachineIDs = next.SelectMachineIDs(poll.SharedMachineIDs)
	return next
}

func computeNextState(state State, hasAnswered, hasEvidence bool) State {
	switch {
	case state == Fenced:
		return Fenced
	case hasAnswered:
		return Active
	case hasEvidence:
		return Fenced
	default:
		return Suspended
	}
}

// computeNextGeneration returns a generation above that of every record that a
// retired member may have written.
func (e *Epoch) computeNextGeneration(poll *PollResult) uint32 {
	highest := max(e.Generation, poll.Checkpoint.MaxGeneration())
	for _, export := range poll.Exports {
		highest = max(highest, export.Version.Generation)
	}
	return highest + 1
}

// collectAdmissions returns a suspended row for each admitted host that e lacks,
// and the highest epoch under which each host was admitted.
func (e *Epoch) collectAdmissions(poll *PollResult) (added []*Member, admittedUnder map[hostid.ID]uint32) {
	admissions := slices.Clone(poll.Admissions)
	for _, id := range poll.listResponders() {
		if description := poll.Responders[id].Description; description != nil {
			admissions = append(admissions, Admission{description, id.Epoch})
		}
	}
	admissions = append(admissions, e.inferAdmissions(poll.Checkpoint)...)
	admittedUnder = make(map[hostid.ID]uint32)
	for _, admission := range admissions {
		id := admission.Member.ID
		if id.Domain != e.Domain || admission.Epoch > e.Number || e.IsRetired(id) {
			continue
		}
		if _, isListed := admittedUnder[id]; !isListed && e.FindMember(id) == nil {
			added = append(added, admission.Member.copyWithState(Suspended, Interval{id.Epoch, id.Epoch}))
		}
		admittedUnder[id] = max(admittedUnder[id], admission.Epoch)
	}
	return added, admittedUnder
}

// inferAdmissions returns an admission for each owner in checkpoint that the successor of e would
// retire before it has had a row. Only an admitted host receives addresses, so a voter whose disk
// was restored has lost that admission. The row has no name or endpoint until the host answers.
func (e *Epoch) inferAdmissions(checkpoint *ring.Ring) (admissions []Admission) {
	for _, owner := range checkpoint.ListOwners() {
		if owner.Domain == e.Domain && owner.Epoch != FounderEpoch && owner.Epoch+1 == e.Number && e.FindMember(owner) == nil {
			admissions = append(admissions, Admission{&Member{ID: owner}, owner.Epoch})
		}
	}
	return admissions
}
