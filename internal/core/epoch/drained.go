package epoch

import (
	"cmp"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// drainedKey is the extension that lists the nodes of the members whose last answer had Responder.IsDrained.
// A coordinator of commit 6a547762 leaves it unchanged, so no vote may depend on it.
const drainedKey = 60

// DrainedNodes is a sorted list of drained hosts.
type DrainedNodes []hostid.Node

// Contains reports whether node is in d.
func (d DrainedNodes) Contains(node hostid.Node) bool {
	_, found := slices.BinarySearch(d, node)
	return found
}

// ListDrainedNodes returns the drained members of e. Each call decodes the list.
func (e *Epoch) ListDrainedNodes() DrainedNodes {
	return decodeExtension[DrainedNodes](e.Extensions, drainedKey)
}

// CollectDrainedNodes returns the drained members of all epochs.
func CollectDrainedNodes(epochs []*Epoch) (nodes DrainedNodes) {
	for _, newest := range epochs {
		nodes = append(nodes, newest.ListDrainedNodes()...)
	}
	slices.Sort(nodes)
	return nodes
}

// ListUndrainedMembers returns the active members of e that are not drained.
func (e *Epoch) ListUndrainedMembers() (members []*Member) {
	drained := e.ListDrainedNodes()
	for _, member := range e.Members {
		if member.State == Active && !drained.Contains(member.ID.Node) {
			members = append(members, member)
		}
	}
	return members
}

// HasUndrainedMember reports whether any of epochs has an active member that is neither drained nor excluded.
func HasUndrainedMember(epochs []*Epoch, isExcluded func(hostid.Node) bool) bool {
	return slices.ContainsFunc(epochs, func(newest *Epoch) bool {
		drained := newest.ListDrainedNodes()
		return slices.ContainsFunc(newest.Members, func(member *Member) bool {
			return member.State == Active && !drained.Contains(member.ID.Node) && !isExcluded(member.ID.Node)
		})
	})
}

func (e *Epoch) recordDrained(poll *PollResult) {
	previous, next := e.ListDrainedNodes(), DrainedNodes{}
	for _, member := range e.Members {
		responder, hasAnswered := poll.Responders[member.ID]
		if member.State != Fenced && (responder.IsDrained || (!hasAnswered && previous.Contains(member.ID.Node))) {
			next = append(next, member.ID.Node)
		}
	}
	if next = slices.Compact(next); !slices.Equal(previous, next) {
		e.Extensions = e.Extensions.Merge(codec.Extensions{drainedKey: codec.Encode(next)})
	}
}

// ListNominalVoters returns the voters of e, and the drained members that would vote without their drains. A suspended
// one may be terminated, so it counts only if the list would otherwise have one host, which is a majority by itself.
func (e *Epoch) ListNominalVoters() Voters {
	voters := slices.Clip(e.Voters)
	if len(voters) == MaxVoterCount {
		return voters
	}
	drained := e.ListDrainedNodes()
	for _, state := range []State{Active, Suspended} {
		for _, node := range drained {
			for _, member := range e.ListNodeMembers(node) {
				if member.State == state && len(voters) < MaxVoterCount && !voters.Contains(node) {
					voters = append(voters, member.ID)
				}
			}
		}
		if len(voters) > 1 {
			break
		}
	}
	return voters
}

// IsNominalMajority reports whether the replicas of nodes stand for the domain when a rebooted host compares its state.
// A drained host still gets addresses, so the few voters that drains leave are not enough.
func (e *Epoch) IsNominalMajority(nodes paxos.NodeSet) bool {
	return e.Voters.IsMajority(nodes) && e.ListNominalVoters().IsMajority(nodes)
}

// isDrainedCandidate reports whether id has answered as a drained host, and can vote in e, the successor of polled.
func (e *Epoch) isDrainedCandidate(id hostid.ID, polled *Epoch, poll *PollResult) bool {
	return poll.Responders[id].IsDrained && !e.hasEnded(id, poll) && (id.Domain != e.Domain || e.Voters.Contains(id.Node) || polled.FindMember(id) != nil)
}

// selectDrainedVoters returns the voters of e, the successor of polled, if every responder is drained or leaving. A drained host
// that has no vote, or a spare one, may be terminated at any time. So it is selected only if no other voter has answered.
func (e *Epoch) selectDrainedVoters(polled *Epoch, poll *PollResult) Voters {
	isUnsuitable := func(id hostid.ID) bool { return !e.isDrainedCandidate(id, polled, poll) }
	answering := slices.DeleteFunc(slices.Clone(e.Voters), func(id hostid.ID) bool {
		return !poll.Responders[id].IsLeaving || e.hasEnded(id, poll) || polled.IsSpareVoter(id.Node)
	})
	if retained := slices.DeleteFunc(slices.Clone(answering), isUnsuitable); len(retained) > 0 {
		return retained[:min(len(retained), cmp.Or(poll.MaxVoterCount, MaxVoterCount))]
	}
	candidates := slices.DeleteFunc(poll.listResponders(), isUnsuitable)
	if len(candidates) > 0 && len(answering) > 0 {
		return answering[:1]
	}
	return candidates[:min(len(candidates), 1)]
}
