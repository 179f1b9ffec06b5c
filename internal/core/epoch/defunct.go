package epoch

import (
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/ring"
)

// IsKnownInactive reports whether epochs show id as suspended, fenced or retired,
// and no other identity of its node as active.
func IsKnownInactive(epochs []*Epoch, id hostid.ID) bool {
	isInactiveInOwnDomain := slices.ContainsFunc(epochs, func(newest *Epoch) bool {
		return newest.Domain == id.Domain && !newest.HasState(id, Active) && (newest.FindMember(id) != nil || newest.IsRetired(id))
	})
	return isInactiveInOwnDomain && !hasNodeRow(epochs, id.Node, func(member *Member) bool { return member.State == Active })
}

// CollectActiveVoters returns the recent voters of e that epochs do not show as inactive.
func (e *Epoch) CollectActiveVoters(epochs []*Epoch) paxos.NodeSet {
	active, isNewest := paxos.NodeSet{}, slices.Contains(epochs, e)
	for _, voter := range slices.Concat(e.Voters, e.PreviousVoters) {
		// The first test spares most voters a search of all domains.
		if (isNewest && e.HasState(voter, Active)) || !IsKnownInactive(epochs, voter) {
			active[voter.Node] = true
		}
	}
	return active
}

// IsDefunct reports whether the domain has neither members nor a quorum. A new host
// of its site then joins another domain, which a member founds if necessary.
func (e *Epoch) IsDefunct(epochs []*Epoch) bool {
	return !slices.ContainsFunc(e.Members, func(member *Member) bool { return member.State != Fenced }) &&
		!e.IsPollQuorum(e.CollectActiveVoters(epochs))
}

// IsSuperseded reports whether no host and no address needs the domain's quorum: it is defunct, owns
// no address of state, and its site has a domain that is not defunct.
func (e *Epoch) IsSuperseded(epochs []*Epoch, state *ring.Ring) bool {
	return e.IsDefunct(epochs) &&
		!state.HasOwner(func(owner hostid.ID) bool { return owner.Domain == e.Domain }) &&
		slices.ContainsFunc(epochs, func(other *Epoch) bool { return other.Site == e.Site && !other.IsDefunct(epochs) })
}

// IsObsolete reports whether the domain is superseded and has lost its quorum for
// good. Its remaining voters then neither run rounds nor wait to be replaced. running is
// the caller's node, which still votes after a leave has ended its identity.
func (e *Epoch) IsObsolete(epochs []*Epoch, state *ring.Ring, running hostid.Node) bool {
	if !e.IsSuperseded(epochs, state) {
		return false
	}
	remaining := paxos.NodeSet{}
	for _, voter := range slices.Concat(e.Voters, e.PreviousVoters) {
		remaining[voter.Node] = !IsKnownInactive(epochs, voter) || hasNodeRow(epochs, voter.Node, func(member *Member) bool { return member.State != Fenced })
	}
	remaining[running] = true
	return !e.IsPollQuorum(remaining)
}

func hasNodeRow(epochs []*Epoch, node hostid.Node, matches func(*Member) bool) bool {
	return slices.ContainsFunc(epochs, func(newest *Epoch) bool { return slices.ContainsFunc(newest.ListNodeMembers(node), matches) })
}
