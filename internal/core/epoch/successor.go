package epoch

import (
	"cmp"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/ring"
)

// RecoveryGap is the number of epochs and generations that a recovery skips for
// each ballot. The lost voters, or an earlier recovery, may have decided epochs
// that no running host has. If a disk with those comes back, they lose the merge.
const RecoveryGap = 1 << 16

// ComputeNext returns the successor of e that a round proposes after poll.
func (e *Epoch) ComputeNext(poll *PollResult) *Epoch {
	next := e.computeTable(poll)
	next.removeRetired(e)
	next.replaceVoters(next.selectVoters(poll))
	next.NeedsFollowUp = next.NeedsFollowUp || !slices.Equal(e.Voters, next.Voters)
	next.Absence = next.computeAbsence(e, poll)
	next.recordClosures(e, poll)
	next.Records = next.computeRecords(e, poll)
	next.addPlan(poll)
	return next
}

// ComputeRecovered returns the successor of e that a recovery commits. It
// retires nobody and takes nothing over, and its poll needs only its own voters.
// absent is sorted, and holds the hosts that neither answered nor were destroyed.
func (e *Epoch) ComputeRecovered(poll *PollResult, ballot paxos.Ballot, absent []hostid.Node) *Epoch {
	merged, exports := applyExports(poll.Checkpoint, poll.Exports)
	extended := *poll
	extended.Admissions = slices.Concat(poll.Admissions, inferAdmissions(merged))
	next := e.computeTable(&extended)
	gap := RecoveryGap * uint32(ballot.Counter-e.Recovery.Ballot.Counter)
	next.Number, next.Generation = next.Number+gap, next.Generation+gap
	for index, member := range next.Members {
		next.Members[index] = next.assumeAdmission(member, next.Number-1)
	}
	next.Recovery = Recovery{Number: next.Number, Ballot: ballot}
	if len(absent) > 0 {
		next.Absence = Absence{next.Number, absent}
	}
	// Only a host that has answered can store the merged ring.
	next.Voters = slices.DeleteFunc(slices.Clone(e.Voters), func(id hostid.ID) bool {
		_, hasAnswered := poll.Responders[id]
		return !hasAnswered
	})
	next.Voters = next.selectVoters(poll)
	next.Records = exports
	next.NeedsFollowUp = true
	return next
}

// inferAdmissions returns a first admission, without a description, for each host
// that owns a range. The lost voters may have held the only record of the real
// one, and the host's containers may run while its daemon does not.
func inferAdmissions(merged *ring.Ring) []Admission {
	var admissions []Admission
	for _, owner := range merged.ListOwners() {
		if !owner.IsPool() {
			admissions = append(admissions, Admission{&Member{ID: owner}, owner.Epoch})
		}
	}
	return admissions
}

// assumeAdmission raises a row's LastEligible to number. The lost voters may
// have admitted any member under that epoch.
func (e *Epoch) assumeAdmission(member *Member, number uint32) *Member {
	interval := e.GetInterval(member)
	interval.LastEligible = max(interval.LastEligible, number)
	return member.copyWithState(member.State, interval)
}

// computeTable returns a successor of e with its generation and its members'
// states and intervals. It still has e's voters.
func (e *Epoch) computeTable(poll *PollResult) *Epoch {
	next := &Epoch{
		Domain: e.Domain, Site: e.Site, Number: e.Number + 1, Generation: e.computeNextGeneration(poll),
		Voters: e.Voters, Recovery: e.Recovery, Extensions: e.Extensions,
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
		next.Members[index] = cmp.Or(responder.Description, member).copyWithState(state, interval)
		if state != Active && state != member.State {
			next.NeedsFollowUp = true
		}
		if state == Active && poll.Evidence[member.ID] {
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
