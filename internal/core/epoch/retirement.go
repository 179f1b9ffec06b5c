package epoch

import (
	"cmp"
	"slices"
)

// listLinkedSets partitions members into the connected sets of the relation
// "their intervals overlap". An unreported grant may have passed between any two
// linked members, and so along any chain of them.
func (e *Epoch) listLinkedSets(members []*Member) [][]*Member {
	members = slices.Clone(members)
	slices.SortStableFunc(members, func(first, second *Member) int {
		return cmp.Compare(e.GetInterval(first).LastAnswered, e.GetInterval(second).LastAnswered)
	})
	var sets [][]*Member
	var union Interval
	for _, member := range members {
		interval := e.GetInterval(member)
		if len(sets) == 0 || !union.Overlaps(interval) {
			sets, union = append(sets, nil), interval
		}
		union.LastEligible = max(union.LastEligible, interval.LastEligible)
		sets[len(sets)-1] = append(sets[len(sets)-1], member)
	}
	return sets
}

// removeRetired deletes from e.Members every linked set that can retire.
func (e *Epoch) removeRetired(previous *Epoch) {
	isRetired := make(map[*Member]bool)
	for _, set := range e.listLinkedSets(e.Members) {
		if !e.isBlockedByGap(set) && canRetire(set, previous) {
			for _, member := range set {
				isRetired[member] = true
				e.recordRetirementInGap(member.ID)
			}
		}
	}
	e.Members = slices.DeleteFunc(e.Members, func(member *Member) bool { return isRetired[member] })
	e.InheritPeakMemberCount(previous)
}

// canRetire reports whether all of a linked set was already fenced in the polled
// epoch. Only then can none of its exports complete after the poll.
func canRetire(set []*Member, polled *Epoch) bool {
	return !slices.ContainsFunc(set, func(member *Member) bool { return !polled.HasState(member.ID, Fenced) })
}

func (e *Epoch) listInactiveMembers() (inactive []*Member) {
	for _, member := range e.Members {
		if member.State != Active {
			inactive = append(inactive, member)
		}
	}
	return inactive
}

// FindBlockers maps each fenced member to the suspended members that are linked
// with it. A fenced member without any retires in the next round that all active
// members answer, unless a Gap blocks it.
func (e *Epoch) FindBlockers() map[*Member][]*Member {
	result := make(map[*Member][]*Member)
	for _, set := range e.listLinkedSets(e.listInactiveMembers()) {
		blockers := slices.DeleteFunc(slices.Clone(set), func(member *Member) bool { return member.State == Fenced })
		for _, member := range set {
			if member.State == Fenced {
				result[member] = blockers
			}
		}
	}
	return result
}
