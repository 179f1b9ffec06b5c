package epoch

import (
	"cmp"
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
)

// drainedKey is the extension that lists the nodes of the members whose last answer had Responder.IsDrained.
// A coordinator of commit 6a547762 leaves it unchanged, so no safety rule may depend on it.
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

// selectDrainedVoters returns the voters of e, the successor of polled, if every responder is drained or leaving. A drained
// host that has lost its vote may be terminated at any time, so it gets one again only if no drained voter has answered.
func (e *Epoch) selectDrainedVoters(polled *Epoch, poll *PollResult) Voters {
	isUnsuitable := func(id hostid.ID) bool {
		return !poll.Responders[id].IsDrained || e.hasEnded(id, poll) || (id.Domain == e.Domain && !e.Voters.Contains(id.Node) && polled.FindMember(id) == nil)
	}
	if retained := slices.DeleteFunc(slices.Clone(e.Voters), isUnsuitable); len(retained) > 0 {
		return retained[:min(len(retained), cmp.Or(poll.MaxVoterCount, MaxVoterCount))]
	}
	candidates := slices.DeleteFunc(poll.listResponders(), isUnsuitable)
	return candidates[:min(len(candidates), 1)]
}
